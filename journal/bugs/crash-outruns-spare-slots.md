# An issuer's crash still cost failed batches on a slow disk

**Found by** an independent test, by a model.

**How it showed.** The ledger paused under 400 accounts' requests, and an issuer whose syncs took 10 ms was killed 4 s after they had failed. Accounts whose files were not yet written lost their batch.

**Cause.** [Spare slots](crash-costs-given-up-batch.md) were stored one account after another, with several syncs each.

**A first fix failed.** It stored 64 files at once. With syncs of 50 ms, 139 of 400 accounts still lost their batch in one run, since the window still grew with the number of accounts.

**Fix.** All the entries that one sweep changes share one new file, so a sweep costs two syncs however many requests failed. A file is removed once each of its entries is out of date.
The next run takes up every entry that it finds. One that is out of date lists slots that were won since, and the ledger refuses those. A file of one account is such a file with one line, and still opens.
A write that fails is now tried again at the next sweep. Before, the account's entry counted as stored.

**Weighed and dropped.** One file for the whole day. After a long outage it would be tens of megabytes, written twice a second.

**Tests.** `issuer.TestTheSpareSlotsOfManyAccountsShareOneFile` replaces a test of the 64 writers. `TestSpareSlotsThatCouldNotBeStoredAreTriedAgain` and `TestAFileWithOneAccountsSpareSlotsOpens`.
On real processes, with syncs of 100 ms and the requests 4 ms apart, 59 accounts lost their batch before the fix, and none after it.

**Costs.** A damaged file now costs all its accounts their spare slots. After a restart, an account whose entry was out of date makes a few needless calls of the ledger.
