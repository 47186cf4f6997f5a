# An urgent rollback ran far over its time, and did not say so

**Found by** an independent test, by a model.

**How it showed.** 63 seats were ordered back over 84 s, which took 134 s. A revocation at 76 s took the fleet under its floor.

**Cause.** Each seat drains for 28 s, only those above the floor can do so together, and three prove the release first.

**Fix.** In part. The controller works out the least time that is left, and the command says at once if that misses `--over`. The rollback is no faster: a shorter drain takes out seats that phones still hold.

**Tests.** `plan.TestARolloutSaysAtOnceThatItWillMissItsTime`. `plan.TestKnownIssueAnUrgentRollbackRunsOverItsTime` shows what is left.
