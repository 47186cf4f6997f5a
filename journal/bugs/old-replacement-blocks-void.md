# In an upgrade, a replica that `dd575e06` had replaced kept its shard from voiding

**Found by** an independent test, by a model. It was a regression, for shards that mix the two releases.

**How it showed.** One replica of three had been replaced under `dd575e06`, and still ran it. The other two were upgraded, and then lost their disks. After 120 s both still said "waiting for the log to list generation 1", and every new phone failed.

**Cause.** A replica voided only once the manifest listed every machine that it had copied. Each machine reports itself, and `dd575e06` reports nothing.

**Fix.** A peer whose machine has no ID may stay unlisted, if the listed ones are a quorum. Every quorum of older machines still includes one of those places, where spenders refuse an older machine and the present one has met the new runs.

**Weighed and dropped.** A replica could report its peers too. One hostile replica could then have the log shut out the others.

**Tests.** `ledger.TestAReplacementOfTheLastReleaseDoesNotHoldUpAVoid` and `TestAQuorumOfUnlistedReplacementsOfTheLastReleaseHoldsUpAVoid`.

**What is left.** If most of a shard's replicas are such replacements, an upgraded one that must void waits until they are upgraded too. Their predecessors could be a quorum that no spender refuses.
