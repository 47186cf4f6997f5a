# A rollback returned to a release that the fleet had been leaving by name

**Found by** an independent test of the log and the controller, by a model. Script: `overtaken-retreat-keeps-bad-release`.

**How it showed.** The fleet went from A to the bad B, and back by `release rollout A`. With five seats of six on A, a rollout of C took over. A later rollback put all six on B.

**Cause.** Only an overtaken `release rollback` made its release the fleet's. So C was noted as coming from B.

**Fix.** So does an overtaken rollout that has brought most seats to a release which the fleet came by. A trial of such a release does not.

**A first version** counted the seats that waited for that release too. It passed the 200 schedules of `make unit`, and failed 40 of about 8,000: an order that had moved no seat, or had halted twice, became the way back.
In eight of those most seats did serve the earlier release, and the simulation's check demanded this very bug. It now excepts that case.

**Test.** Four cases of `plan.TestARollbackPassesOverWithdrawnReleases`, and seed 368 of `TestSimulation`.

**What is left.** The controller knows only the steps that the fleet has taken since its upgrade from `04e153e`, or its last restore. By a reading of the code, an overtaken return to a release that was published later than the fleet's is not seen either.
