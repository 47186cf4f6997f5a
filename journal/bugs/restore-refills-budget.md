# A restored backup refilled the redraws

**Found by** a model's review of the limits that the manual admitted, and then shown on the real programs.

**How it showed.** With the folder restored before each, 7 questions made 28 draws, against a bound of 15.

**Cause.** Nothing in the state said whether it was the device's latest.

**Fix.** `DirStorage` notes in the state when the inode of its lock file last changed. No copy can set that time. If it differs, the budget is emptied and all else is kept.
Comparing the state file's own times with the clock was dropped, since a network disk's clock may differ.
At first this missed [a restore of only the changed files](restore-of-changed-files-refills-budget.md).

**What is left.** A reinstall is a new device, and no phone can know otherwise without a server's word. The same holds for a snapshot of the whole disk, for storage that the app supplies, and for a whole folder that `04e153e` backed up.

**Test.** `device.TestARestoredBackupKeepsAllButItsBudget`.

**Costs.** Moving the folder to another disk, or changing its files' owner or mode, also empties the budget. It comes back at one redraw for 32 chats.
