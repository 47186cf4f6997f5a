# A desk that was restored from the newest backup skipped three refusals

**Found by** an independent test, by a model.

**How it showed.** Its first `provision machines` replaced two running replicas of a shard, dropped two log replicas, or moved a replica by hand, each with exit 0. The first accepted 100 of 100 tokens twice, before the log listed replacements.

**Cause.** All three guards read files that the manual does not say to back up, and passed in silence without them.

**Fix.** `public/operator/replicas.json` records where each replica stood. The log is asked with the certificate in `secrets`.

**Tests.** `TestAQuorumIsNotReplacedWhileItRuns` and `TestAReplicaMovesOnlyWithANewGeneration` now also run on a restored desk.
