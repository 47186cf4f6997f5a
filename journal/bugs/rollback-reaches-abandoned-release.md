# A rollback reached a release that the fleet had gone back from

**Found by** an independent test of [an earlier fix](two-schedules-still-fail.md), by a model. It was a regression from that fix. Script: `rollback-reaches-abandoned-release`.

**How it showed.** The fleet went back from C by way of B to A, and on to C and D. With C revoked, a rollback then reached B.

**Cause.** A release kept the newest that it had ever replaced.

**Fix.** A step back now also takes the releases that it passes out of every note.

**Test.** A case of `plan.TestARollbackPassesOverWithdrawnReleases`.
