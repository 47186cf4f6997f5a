# After a rollback that halted, the next rollback went to the bad release

**Found by** an independent test of the fixes to rollouts, by a model.

**How it showed.** A rollback from B to A halts, a hotfix follows, and `release rollback` goes to B. The planner's simulation showed it in 4 of 400 schedules, once it played that.

**Cause.** B was still the fleet's release, and only a rollback that was under way remembered why.

**Fix.** A rollback that covers most seats marks the release that it leaves as given up, until an order names it again. No rollback goes to such a release. The command refuses, and asks for a name.

**Rejected.** Going to A, which has just failed.

**Test.** The fifth statement of `plan.TestSimulation`, and `controller.TestOpensStateWithDebtsAndAReleaseThatWasGivenUp`. The state gains a field and keeps version 1, so that older replicas can still lead. They drop it.
