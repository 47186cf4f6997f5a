# A trial on one seat became the fleet's release

**Found by** an independent test of the log and the controller, by a model.

**How it showed.** B was rolled out to one seat of six, and revoked. That seat stayed out, and the next release silently took B's configuration.

**Cause.** Every rollout that ended made its target the fleet's release.

**Fix.** The target takes that place only if more seats in service run it. `release publish` says when it keeps the configuration of a revoked release. It does not refuse, since revoking the running release and publishing a fix is the usual emergency.

**Test.** `plan.TestATrialOnOneSeatIsNotTheFleetsRelease`.

## A trial that overtook a complete rollout

An independent test of this fix, by a model, left the lead, and the simulation showed it in 17 of 400 schedules. Every seat had B, and the rollout was not yet done, so the fleet's release was A. A trial of C on one seat then had more seats than A.

A release must now have more seats than any other. A trial that overtakes a rollout which has moved most seats makes that rollout's release the fleet's, and rolls back to it. The test is the third statement of `plan.TestSimulation`.
