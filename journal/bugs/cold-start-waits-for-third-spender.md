# A cold start waits for a third spender

**Found by** an independent test of the fixes to the ledger, by a model. **No fix has been tried.** `e2e/known/testdata/cold-start-waits-for-third-spender` shows it.

**How it showed.** With a gateway and an issuer of two zones up, 0 of 40 tokens were accepted, and the replicas said `ready` at first. `9d870d3` accepted 40.

**Cause.** The rule for [rolled-back disks](two-ledger-disks-rolled-back.md) counts spenders, and not zones.

**What to try.** Count zones.
