# A repeated rollback went forward again

**Found by** an independent test of the log and the controller, by a model, and again by an independent test of the operator's tools, by a model. Script: `rollback-repeated`.

**How it showed.** An interrupted `release rollback` said that the same command follows it again. That command ordered a rollout of the bad release, and exited 0 with 6 of 6 seats on it.

**Cause.** The command took the latest rollout's `From` as its target, and a rollback was stored as any other rollout, from the bad release.

**Fix.** The order says that it is a rollback, and the controller refuses it unless its release is the one that the controller would go back to. A rollback stores its own target as `From`, so a second one goes to the same place, also if an older leader drops the new fields. A rollout that overtakes a rollback comes from the rollback's target, and not from the bad release.

**Test.** `plan.TestARepeatedRollbackGoesNoFurther`, `TestARolloutThatOvertakesARollbackIsNotRolledBackToTheBadRelease`, `TestAStoredRolloutThatMayBeARollbackHasNoWayBack`.

**Rejected.** Taking any rollout to an earlier-logged release for a rollback needs no stored mark. But after `rollout C` and `rollout B`, a rollback would then exit 0 on B.

**Cost.** A rollout that `04e153e` stored may or may not be a rollback, so `release rollback` refuses it and asks for the release's name.
The stored state gains fields and keeps version 1, since a higher one would stop older replicas from leading during an upgrade. `state-v1-terms.json` is their fixture.
