# Nothing watched a seat that caught up with a finished rollout

**Found by** an independent test of the fixes to rollouts, by a model, as a lead from reading the code. It was then shown in the planner's simulated world.

**How it showed.** A seat missed a rollout, was excepted from the next, and then got the release that it was owed.

If its node exited three seconds after each start, it stayed on that release, and out of service, for good.

**Cause.** The debt was cleared the moment that the seat was live, and only a seat with a debt could be sent back.

**Fix.** The debt lasts until the seat has served for the time of a proof.

**Tests.** `plan.TestASeatThatCatchesUpGoesBackUnlessItProvesTheRelease`.

**See also** [catching-up-seat-marked-restarting](catching-up-seat-marked-restarting.md).
