# A restored backup refilled the redraws

**Found by** a model's review of the limits that the manual admitted, and then shown on the real programs.

**How it showed.** With the folder restored before each, 7 questions made 28 draws, against a bound of 15.

**Cause.** Nothing in the state said whether it was the device's latest.

**Fix.** `DirStorage` notes in the state when the inode of its lock file last changed. No copy can set that time. If it differs, the budget is emptied and all else is kept.
Comparing the state file's own times with the clock was dropped, since a network disk's clock may differ.
At first this missed [a restore of only the changed files](restore-of-changed-files-refills-budget.md).

**Storage that the app supplies** was left out of that fix, which asked whether the storage was a `Dir`. So it also missed a `DirStorage` inside a wrapper that encrypts, which is what the manual advises against [copies](state-confirms-guess.md).
The stamp is now a record of its own, which the state repeats, and the check is the same for every storage. `Dir` seals that record to its lock file, and a restored one reads as missing.
Any other storage notices a restore of the state alone, and one of everything else if it keeps `stamp` out of backups.

**States of older versions.** An independent test of the phone, by a model, read that the new record had dropped two checks. A folder of version 3 was no longer held to its own stamp, and any older state passed once a restore had removed `stamp`.
A test showed both. Such a state now keeps its redraws only if its old stamp fits the lock file or, having none, if that file is empty (`device.TestAnOlderVersionsFolderKeepsItsBudgetUnlessItIsRestored`).
A whole folder of version 1 or 2 is the same bytes when it is restored as when it is upgraded, and emptying every upgraded device's budget would fail more questions than it guards.

**What is left.** If every byte that the client can read goes back together, it runs as it did then, and only a server could tell it otherwise. Servers are what the budget guards against.
That holds for a reinstall, a snapshot of the whole disk, every record of the app's own storage, and a whole folder of version 1 or 2.

**Tests.** `device.TestARestoredBackupKeepsAllButItsBudget` and `device.TestARestoreOfTheStateAloneRefillsNoRedraws`, each for two kinds of storage. `TestKnownIssueARestoreOfEveryRecordRefillsTheBudget` is expected to fail.

**Costs.** Moving the folder to another disk, or changing its files' owner or mode, also empties the budget. It comes back at one redraw for 32 chats.
Each update loads one more small record. Each paid move saves it, and the state once more.
