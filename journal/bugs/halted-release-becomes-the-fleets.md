# After a restore, a release whose rollout halted was the fleet's

**Found by** an independent test of the fixes to the log, by a model. It is the other side of [resumed-retreat-rolls-back-to-bad-release](resumed-retreat-rolls-back-to-bad-release.md). Script: `halted-release-becomes-the-fleets`.

**How it showed.** Four of six seats had moved from A to B at a restore. B then failed, and all went back. The rollback of a later rollout put all six on B.

**Cause.** A restored fleet's release was the one that most seats ran, although its rollout had not ended.

**Fix.** If the rollout goes to a later release, and seats have left its way back for that, the way back stays the fleet's release.

**Test.** `plan.TestAReleaseThatHaltsAfterARestoreIsNotTheFleets`.

**What is left.** For a rollout to an earlier release, most seats still decide, since it may be a flight from the later one: `plan.TestKnownIssueAnEarlierReleaseThatHaltsAfterARestoreIsTheFleets`.
