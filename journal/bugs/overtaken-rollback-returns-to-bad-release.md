# A rollback after two failed hotfixes went to the bad release

**Found by** an independent test of the fixes to rollouts, by a model.

**How it showed.** A rollback from B to A was overtaken by a hotfix, which halted, and so did a second. `release rollback` then exited 0 with 5 of 5 seats on B.

**Cause.** The fleet's release changed only when a rollout was done, so it stayed B. The first hotfix took its way back from the rollback, but the second took the fleet's release.

**Fix.** A rollback that is overtaken makes its target the fleet's release, by the count that a finished rollout uses. New seats get that release too.

**Test.** `plan.TestAnOvertakenRollbackOutlastsHotfixesThatFail`. `plan.TestSimulation` had checked a rollback's target only when every seat ran one release. It also follows overtaken rollbacks, and plays such runs of orders on purpose.

**Rejected.** Changing the fleet's release when a rollback starts would leave it wrong if the rollback halts. Handing the way back from each halted rollout to the next would still give B to new seats.
