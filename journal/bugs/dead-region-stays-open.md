# A region that could take no token stayed open

**Found by** an independent test, by a model.

**How it showed.** A region's only shard in use stopped while a retiring one still voted: 0 of 8 phones that allowed a sound region were answered. In a fleet of one region, 5 of 12 questions then ended in `steering-suspected`. A region whose shard waited for a key after a break stayed open too.

**Cause.** A gateway had a ledger if any shard of its config voted. The check for room had a second test of its own, and the controller a third.

**Fix.** Package `spendable` counts only the shards that the key in use is mapped to, and whose life has its epoch. Reports, the check for room, readiness and the controller all ask it.

**Test.** `keystories.TestARetiringShardKeepsNoRegionOpenWhoseShardInUseHasStopped` and `keystories.TestACutOffRegionHoldsUpARotationAndIsLeftAfterAnotherRegionsBreak`.
