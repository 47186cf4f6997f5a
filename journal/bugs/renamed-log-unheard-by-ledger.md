# The ledger and the renewals did not follow a log that was restored under new names

**Found by** an independent test, by a model.

**How it showed.** After a restore onto new names, 0 of 8 phones were answered from the next token key on, while every server was ready. `certificates renew` succeeded, and reached 0 of 15 servers.

**Cause.** Each role had to pass a changed config to each of its clients of the log. The ledger forgot the controller's client, so the leader never heard its shards and gave them no epoch. No role told the follower of renewals. [The first fix](restored-replicas-not-followed.md) had added the call in some places only.

**Fix.** A role's config must give its `LogServers`, or it does not compile as a daemon's. The mirror, the controller's client and the follower of renewals each follow that list from their constructors, so no role has anything to pass on.

**Test.** `keystories.TestEveryServerFollowsALogThatIsRestoredUnderNewNames`.
