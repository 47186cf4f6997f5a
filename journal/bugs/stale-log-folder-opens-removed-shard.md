# A log replica with an old folder opens epochs on a removed shard

**Found by** an independent test of the operator's tools, by a model. Script: `stale-log-folder-opens-removed-shard`.

**How it showed.** One log replica was off while a shard of three was retired and removed. It came back and led, and gave the next token epochs to that shard. Then every question failed, for two epochs.

**Cause.** A shard that no open epoch uses must wait until the gateways and issuers know it. That check left out fleets with no regions whose shards all have three replicas.
By reading there was a second way: a replica asked a server only until it had said yes once, so one that ran on with an old folder would go by a word from before the removal.

**Fix.** The exception is gone, and each replica asks every gateway and issuer again each tenth round, about every 10 s.

**Tests.** `TestAConfigFromBeforeAShardOfThreeWasRemovedGivesItNoEpoch` and `TestASpenderThatKnewEveryShardIsAskedAgain`.

**Costs, and what is left.** A new shard of three now waits for a gateway or an issuer that is down, as one of five does. Each log replica makes one call to each of them every 10 s.
The guard begins once one of them has the folder without the shard. The log does not record a retirement, so a stale leader can undo one before that.
