# A shard voided by a stale manifest, and accepted tokens twice

**Found by** an independent test of the stored core, by a model. Scripts: `void-by-stale-log-accepts-twice`, `void-after-restore-accepts-twice`, `void-by-stale-deputy-accepts-twice`.

**How it showed.** Two ledger disks were lost after a rotation. The shard voided only the epoch before it, and accepted up to 100 of 100 spent tokens again.

**Cause.** The replica took a refreshed mirror for proof that no later key was in use. A reclaiming log and a restored log each called an old checkpoint live, and a deputy's word could be 15 s old.
The simulation missed it because its replicas read the true epoch.

**Fix.** A doubt is settled only by a [fresh checkpoint](../fresh-checkpoints.md), and only if the runs that the doubt rests on are those that the replica knew when it asked. Each script now gives 0 of 100.

**Tests.** `ledger.TestAShardVoidsByNoManifestFromBeforeARotation`, `log.TestCosignaturesThatWereAskedForEarlierAreNotFresh`, `log.TestALaggingDeputyCatchesUpBeforeItCallsACheckpointFresh`, `mirror.TestAReplicaThatIsMerelyLiveGivesNothingFresh`.
`sim.TestSchedulesWithStaleManifests` runs the real replicas against a model of lagging sources, and `TestAVoidByAnUnwitnessedManifestIsCaught` finds the double accept when those answer as they used to.

**Costs.** A void, and a new shard's first vote, wait for a quorum of witnesses.
