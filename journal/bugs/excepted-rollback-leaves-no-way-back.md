# A rollback that excepted every seat left no way back

**Found by** the planner's simulation, at seed 13650. Three of the schedules 10,001 to 15,000 failed.

**How it showed.** A rollback ended with every seat excepted, and its release was revoked. After the next rollout the controller named no way back.

**Cause.** The simulation was wrong. One check demanded the release that every seat ran, and another forbade it, since the operator had ordered the fleet back from it.

**Fix.** The second is a statement of the manual, and the safe one: the controller refuses, and says to name a release. The first check now leaves that case to it. The planner is unchanged.

**Test.** `plan.TestSimulation` always plays the seed. Its other seeds are fixed too, so it cannot fail by chance.
