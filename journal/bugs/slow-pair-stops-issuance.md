# Two slow disks beside a dead replica stop issuance

**Found by** an independent test of the fixes to the ledger, by a model. **No fix has been tried.** `e2e/known/testdata/slow-pair-stops-issuance` shows it.

**How it showed.** At 0.8 s a sync, 8 to 10 of 10 requests for tokens got 503, against 0 or 1 with `9d870d3`. Phones' retries succeeded.

**Cause.** Two live replicas are now asked in turn, and the issuer still gives up at 2 s.

**What to try.** Have the issuer wait as long as a spend may.
