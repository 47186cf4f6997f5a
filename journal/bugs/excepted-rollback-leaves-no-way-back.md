# A rollback that excepted every seat left no way back

**Found by** the planner's simulation, at seed 13650. Three of the schedules 10,001 to 15,000 failed.

**How it showed.** A rollback ended with every seat excepted, and its release was revoked. After the next rollout the controller named no way back.

**Not fixed.** One of the simulation's checks demands the release that was given up there, and another forbids it. The controller refuses, and says to name a release.
