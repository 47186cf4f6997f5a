# A new fleet voided its first epoch if a ledger replica started late

**Found by** an independent test of the ledger, by a model. Script: `first-release-before-the-ledger`.

**How it showed.** By the deployment guide, with one replica started after `release publish`: 60 of 60 tokens got `token-expired`, for an hour at least.

**Cause.** A shard that has never voted cannot tell a new fleet from a lost one, and goes by whether the log has a release. Only `blindlot up` held the first release back.

**Fix.** `release publish` and `approval publish` wait for every replica to vote while the log has neither. After a minute they fail, name the replica, and have logged nothing.
Loosening the shard's rule was no option: it is what keeps a shard that was created again from accepting tokens twice.

**Test.** `e2e.TestTheFirstReleaseWaitsForALateLedgerReplica`.
