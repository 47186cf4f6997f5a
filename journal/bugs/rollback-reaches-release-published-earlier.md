# A rollback reached a release that the fleet had left, if that was published first

**Found by** an independent test of the operator's tools, by a model. Script: `rollback-reaches-release-published-earlier`. It is what [an earlier fix](rollback-reaches-abandoned-release.md) missed.

**How it showed.** B was published before C. The fleet ran C, then B, and went back to C by name, and on to D. With C revoked, a rollback put all six seats on B.

**Cause.** Any step to a later-published release was taken for a step forward, so the return to C made B its way back.

**Fix.** A step up leaves no note if the fleet has been that far before, and came down to its present release without having run it. The first rule was [too wide](rollback-skips-releases-after-a-retry.md).

**Test.** Four cases of `plan.TestARollbackPassesOverWithdrawnReleases`.

**Cost.** Where releases run out of their order, a rollback past a revoked one may refuse, and say to name a release.
