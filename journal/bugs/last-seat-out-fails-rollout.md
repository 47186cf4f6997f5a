# `release rollout` gave up on a rollout that was done a second later

**Found by** an independent test of [an earlier fix](rollout-at-the-floor-waits.md), by a model. It was a regression from that fix. Script: `last-seat-out-fails-rollout`.

**How it showed.** The last seat was held out while it drained. The command exited 1, and the rollout was done a second later.

**Cause.** That seat counted as one that could not be spared.

**Fix.** A seat that is held out needs none to stand in for it, so a rollout is not cramped while one has yet to move.

**Test.** `plan.TestARolloutIsNotCrampedByASeatThatIsHeldOut`.
