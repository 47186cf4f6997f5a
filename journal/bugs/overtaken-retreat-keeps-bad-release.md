# A rollback returned to a release that the fleet had been leaving by name

**Found by** an independent test of the log and the controller, by a model. Script: `overtaken-retreat-keeps-bad-release`.

**How it showed.** The fleet went from A to the bad B, and back by `release rollout A`. With five seats of six on A, a rollout of C took over. A later rollback put all six on B.

**Cause.** Only an overtaken `release rollback` made its release the fleet's. So C was noted as coming from B.

**Fix.** So does an overtaken rollout that takes most seats to a release which the fleet came by. A trial of such a release does not.

**Test.** Three cases of `plan.TestARollbackPassesOverWithdrawnReleases`.

**What is left.** The controller knows only the steps that the fleet has taken since its upgrade from `04e153e`, or its last restore.
