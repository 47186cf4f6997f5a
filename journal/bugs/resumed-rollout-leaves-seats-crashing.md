# A resumed rollout ignored the seats that had moved before the restore

**Found by** an independent test of the fixes to the log, by a model. It came with [two-log-disks-lose-rollout](two-log-disks-lose-rollout.md), and was found before any release had it. Script: `resumed-rollout-leaves-seats-crashing`.

**How it showed.** Three of nine seats had moved. After a restore their nodes ended 45 times in two minutes, and the rollout neither halted nor sent them back.

**Cause.** The rollout was planned again as a new order is. That excuses a seat which already has the release, and knows no other for it.

**Fix.** The rebuild notes from the manifests which release each seat left under this rollout. Such a seat counts as moved, and goes back to that one.

**Test.** `plan.TestSeatsThatMovedBeforeARestoreStillHaltTheRolloutAndGoBack`.
