# A dead seat that was owed a release was marked as restarting for good

**Found by** an independent test of the fixes to rollouts, by a model, as a lead from reading the code. It was then shown in the planner's simulated world.

**How it showed.** A seat missed a rollout, and later got the release that it was owed. If it was dead, died as it restarted, or its platform ignored the order, every manifest marked it as restarting. Each turn of its chats then waited up to two minutes before it moved.

**Cause.** Any seat that was out with its debt's release counted as on its way back.

**Fix.** The mark is a field of its own, set only when the seat leaves by a drain, and dropped when it is back, falls silent or has had the time of a restart.

**Test.** `plan.TestASeatThatCatchesUpIsMarkedOnlyWhileItIsExpectedBack`.
