# A second order for the same release lost its options

**Found by** an independent test of the log and the controller, by a model. Script: `rollout-options-ignored`.

**How it showed.** While `rollout B` ran, `rollout B --except 5` exited 0 and moved seat 5. The other way round, `rollout C` said "done" with half of the fleet on the old release.

**Cause.** Any order for the target that was under way counted as a repeat.

**Fix.** The rollout stores its options, and only an equal order is a repeat. Any other takes its place. Seats that are trying the same release keep their trial, since otherwise a bad release would never send them back. A command whose rollout is replaced by one that excepts more seats exits 1.

**Test.** `plan.TestASecondOrderForTheSameReleaseKeepsItsOptions`. `TestASecondOrderDoesNotEndTheFirstSeatsTrial` guards the fix itself.
