# A seat that was added during a rollout kept the old release

**Found by** an independent test of the log and the controller, by a model. Script: `seat-added-in-rollout`.

**How it showed.** A seat that was added during a rollout served the old release for good.

**Cause.** A new seat had no part in the rollout.

**Fix.** A new seat joins the queue.

**Test.** `plan.TestASeatThatIsAddedJoinsTheRollout`.
