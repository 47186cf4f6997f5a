# After a release was tried again, a rollback skipped two good ones

**Found by** an independent test of [the fix that caused it](rollback-reaches-release-published-earlier.md), by a model. Script: `rollback-skips-releases-after-a-retry`.

**How it showed.** The fleet ran A, B and D, was rolled back, and went on to C, D and E. With D revoked, a rollback went to A in place of C.

**Cause.** Every step up to where the fleet had been was taken for a flight.

**Fix.** It is one only from a release that the fleet came down to without having run it. A step down no longer names such a release in any note, which had let B pass for a way back after A, C, D, B and D.

**Test.** Two cases of `plan.TestARollbackPassesOverWithdrawnReleases`.
