# A rollback that was repeated after an upgrade went to the bad release

**Found by** an independent test of the fixes to rollouts, by a model.

**How it showed.** `04e153e` began a rollback to a release that was logged later than the bad one. After the log was upgraded, the same command exited 0 with 5 of 5 seats on the bad release.

**Cause.** `04e153e` stores a rollback as any other rollout. [The first fix](rollback-repeated.md) guessed that a rollout to a later-logged release is no rollback.

**Fix.** The controller knows no way back from any rollout that an earlier release stored, nor from one that overtakes it. `release rollback` refuses, and asks for the name of the release.

**Test.** `plan.TestAStoredRolloutThatMayBeARollbackHasNoWayBack`. In `plan.TestSimulation`, a leader of an earlier release had only dropped new fields. It also stores a rollback in its own way. `controller.TestFinishesTheRolloutsOfEarlierReleases` had expected a way back, and expects none.

**Cost.** The last rollout before an upgrade could not be rolled back, until a later fix.

**See also** [no-rollback-after-upgrade](no-rollback-after-upgrade.md).
