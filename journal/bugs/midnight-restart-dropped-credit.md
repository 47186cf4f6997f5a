# An issuer's restart over midnight dropped yesterday's credit

**Found by** an independent test, by a model.

**How it showed.** Ten accounts left 14 of 16 tokens. After a planned restart over 00:00 UTC each got a reserve of 0, in place of 14.

**Cause.** The next run took any bequest of an earlier day for expired, though yesterday's quota pays for reserves and its epoch is still open.

**Fix.** A bequest is claimed in its own day's epoch.

**Test.** `issuer.TestARestartOverMidnightKeepsYesterdaysCredit`.
