# After a restore, a rollback went nowhere

**Found by** an independent test of the operator's tools, by a model. Script: `rollback-after-restore-does-nothing`.

**How it showed.** The log was restored when most seats had moved from A to B, and the rollout was ordered again. `release rollback` then said "done: 0 moved", and B answered 12 of 12 questions.

**Cause.** A restore makes the most served release the fleet's, so the second order stored B as both its target and its origin.

**Fix.** With no rollout on record, an order for the fleet's own release takes its origin from the seats that are left on an earlier one. Whenever the origin is unknown, or equals the target of a rollout that is no rollback, the command refuses.

**Test.** `plan.TestARollbackAfterARestoreLeavesTheBadRelease`.

**Why only earlier releases count.** A restore in the middle of a rollback leaves its stragglers on the bad, later release, which must not become the way back.

**See also** [departed-seats-pick-restored-release](departed-seats-pick-restored-release.md).
