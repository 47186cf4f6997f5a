# A trial that overtook a complete rollout became the fleet's release

**Found by** an independent test of [an earlier fix](canary-becomes-current.md), by a model, as a lead. The simulation showed it in 17 of 400 schedules.

**How it showed.** Every seat had B, and the rollout was not yet done, so the fleet's release was A.

**Cause.** A trial of C on one seat then had more seats than A.

**Fix.** A release must now have more seats than any other. A trial that overtakes a rollout which has moved most seats makes that rollout's release the fleet's, and rolls back to it.

**Test.** The third statement of `plan.TestSimulation`.
