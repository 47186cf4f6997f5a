# A seat that missed a rollout came back on the old release

**Found by** an independent test of the fixes to rollouts, by a model.

**How it showed.** A machine was off during a rollout, and for longer than `controller.restart` after it. It returned, served the old release, and moved later.

**Cause.** A seat whose download takes that long is put back on its old release meanwhile. The time counted from the order, so the absence was taken for a slow download.

**Fix.** The time counts from when the platform is heard again. A seat is put back only if its old node is ready, so none is started for it.

**Test.** `plan.TestASeatThatMissedARolloutNeverServesTheOldRelease`. `plan.TestSimulation` had checked only where such a seat ends up. It also checks the release that the seat is given as it returns.

**Rejected.** Asking only whether the old node is ready misses a machine that was cut off and kept running.

**Cost.** A machine that reboots and cannot download the new release serves nothing until it can. A new leader starts the wait of such seats again.
