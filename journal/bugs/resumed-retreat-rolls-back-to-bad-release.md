# After a restore, a rollback went to the release that the fleet was fleeing

**Found by** an independent test of the fixes to the log, by a model. A regression from [two-log-disks-lose-rollout](two-log-disks-lose-rollout.md), found before any release had it. Script: `resumed-retreat-rolls-back-to-bad-release`.

**How it showed.** Four of six seats had been ordered back from B to A by name when the log was restored. A hotfix and its rollback then put all six on B.

**Cause.** The manifest's orders also named the fleet's release, which was still B. The planner tells a retreat by the order in which releases ran, and a restore forgets that.

**Fix.** That part is undone: a restored fleet's release is again the one that most seats run.

**Test.** `plan.TestARetreatThatIsRestoredStillLeavesTheBadRelease`.
