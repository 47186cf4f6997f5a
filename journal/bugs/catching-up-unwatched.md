# Nothing watched a seat that caught up with a finished rollout

**Found by** an independent test of the fixes to rollouts, by a model, as two leads from reading the code. Both were then shown in the planner's simulated world.

**How it showed.** A seat missed a rollout, was excepted from the next, and then got the release that it was owed.

- If its node exited three seconds after each start, it stayed on that release, and out of service, for good.
- If it was dead, died as it restarted, or its platform ignored the order, every manifest marked it as restarting. Each turn of its chats then waited up to two minutes before it moved.

**Cause.** The debt stood for two things that it does not say. It was cleared the moment that the seat was live, and only a seat with a debt could be sent back. And any seat that was out with its debt's release counted as on its way back.

**Fix.** The debt lasts until the seat has served for the time of a proof. The mark is a field of its own, set only when the seat leaves by a drain, and dropped when it is back, falls silent or has had the time of a restart.

**Tests.** `plan.TestASeatThatCatchesUpGoesBackUnlessItProvesTheRelease` and `TestASeatThatCatchesUpIsMarkedOnlyWhileItIsExpectedBack`.
