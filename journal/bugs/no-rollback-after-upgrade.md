# The last rollout before an upgrade could not be rolled back

**Found by** a review of the promises, by a model. It was a regression from the fix of [upgraded-rollback-repeated](upgraded-rollback-repeated.md). Script: `rollback-after-upgrade`.

**How it showed.** `release rollback` refused any rollout that an earlier release had stored.

**Cause.** The stored state cannot tell a rollout from a rollback.

**Fix.** The log can tell: a rollback returns seats to a release that they have left.
A new leader reads the manifests since the rollout's release was logged. If its seats came from the earlier release, and none had left the new one before, the rollout gets its way back.
Otherwise the command refuses as before: so it does for a second try at a release that seats had gone back from.

**Test.** `controller.TestTheLogShowsWhetherAnEarlierReleasesRolloutCanBeRolledBack` shows it, and the simulation checks that no rollback is taken for a rollout.
