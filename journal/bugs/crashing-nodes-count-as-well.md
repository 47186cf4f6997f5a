# A rollout gave a false reason for three hours

**Found by** a review, by a model, which found that the simulation took "most of the fleet has just been down" for a final reason.

**How it showed.** Without that excuse, seed 638 gave that reason for three hours.

**Cause.** Nodes that exit every few seconds counted as well between exits.

**Fix.** They no longer do, and the rollout says how few are well.

**Test.** `plan.TestSimulation`.
