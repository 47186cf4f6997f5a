# A shard broke while a replica with a seal was still stopped

**Found by** an independent test of shards, keys and witnesses, by a model.

**How it showed.** In a shard of three, one replica was killed and a second stopped by SIGTERM. The killed one was started first, and 0 of 40 tokens were good. In the other order all were.

**Cause.** Nobody told a planned stop from a crash, so a break waited 12 s for either.

**Fix.** A replica that leaves a seal tells its peers, and applicants tell the controller whom they expect. A break waits 8 s for such a replica. See [the design](../seals-across-lives.md).

**Test.** `ledger.TestAShardWaitsForAStoppedReplicaThoughACrashedOneReturnsFirst`, and the schedules `planned` and `dead-and-crashed` of `ledger/sim`.

**Costs, and what is left.** If the stopped replica never returns, its shard takes no token for those 8 s. One that starts later than that is too late. The wait was [five minutes at first](crash-beside-maintenance-stopped-a-shard.md). A silent peer adds half a second to a stop.
