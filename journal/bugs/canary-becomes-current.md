# A trial on one seat became the fleet's release

**Found by** an independent test of the log and the controller, by a model. Script: `canary-becomes-current`.

**How it showed.** B was rolled out to one seat of six, and revoked. That seat stayed out, and the next release silently took B's configuration.

**Cause.** Every rollout that ended made its target the fleet's release.

**Fix.** The target takes that place only if more seats in service run it. `release publish` says when it keeps the configuration of a revoked release. It does not refuse, since revoking the running release and publishing a fix is the usual emergency.

**Test.** `plan.TestATrialOnOneSeatIsNotTheFleetsRelease`.

**See also** [trial-overtakes-complete-rollout](trial-overtakes-complete-rollout.md).
