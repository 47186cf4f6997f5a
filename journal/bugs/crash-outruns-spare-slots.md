# An issuer's crash still cost failed batches on a slow disk

**Found by** an independent test, by a model.

**How it showed.** The ledger paused under 400 accounts' requests, and an issuer whose syncs took 10 ms was killed 4 s after they had failed. Accounts whose files were not yet written lost their batch.

**Cause.** [Spare slots](crash-costs-given-up-batch.md) were stored one account after another, with several syncs each.

**Fix.** The issuer stores 64 files at once. Thousands of failures together can still outrun a slow disk.

**Test.** `issuer.TestTheSpareSlotsOfManyAccountsReachASlowDiskWithinASweep`.
