# A restore froze a rollout in any pool but the last

**Found by** an independent test, by a model.

**How it showed.** With two pools, a rollback in the first was acknowledged and the log was restored. Four of six seats stayed on the bad release, `status` said `running`, and repeating the order changed nothing.

**Cause.** Recovery set each pool's clock to its own rollout's start, but the fleet stores one clock, and kept the last pool's. The other pools' turns then lay up to 57 years ahead. Our test of a restore rolled out only in the last pool.

**Fix.** Every recovered rollout counts its turns from the one clock.

**Test.** `plan.TestARestoredRolloutGoesOnWhateverTheOtherPoolsHaveDone`. The simulation of pools checks it at each restore.
