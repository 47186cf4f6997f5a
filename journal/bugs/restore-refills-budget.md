# A restored backup refilled the redraws

**Found by** a model's review of the limits that the manual admitted, and then shown on the real programs. Script: `known-D8-restore-refills-budget`.

**How it showed.** With the folder restored before each, 7 questions made 28 draws, against a bound of 15.

**Cause.** Nothing in the state said whether it was the device's latest.

**Fix.** `DirStorage` notes in the state when the inode of its lock file last changed. No copy can set that time. If it differs, the budget is emptied and all else is kept.
Comparing the state file's own times with the clock was dropped, since a network disk's clock may differ.
At first this missed [a restore of only the changed files](restore-of-changed-files-refills-budget.md).

**What is left.** If every byte that the client can read goes back together, it runs as it did then, and only a server could tell it otherwise. Servers are what the budget guards against.
That holds for a reinstall, a snapshot of the whole disk, every record of the app's own storage, and a whole folder of version 1 or 2.

**Tests.** `device.TestARestoredBackupKeepsAllButItsBudget` and `device.TestARestoreOfTheStateAloneRefillsNoRedraws`, each for two kinds of storage. `TestKnownIssueARestoreOfEveryRecordRefillsTheBudget` is expected to fail.

**Costs.** Moving the folder to another disk, or changing its files' owner or mode, also empties the budget. It comes back at one redraw for 32 chats.
Each update loads one more small record. Each paid move saves it, and the state once more.

**See also** [older-state-keeps-redraws-after-restore](older-state-keeps-redraws-after-restore.md), [own-storage-hides-restore](own-storage-hides-restore.md).
