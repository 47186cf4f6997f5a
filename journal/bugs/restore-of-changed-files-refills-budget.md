# A restore of only the changed files refilled the redraws

**Found by** an independent test of the fix for [restored backups](restore-refills-budget.md), by a model.

**How it showed.** Before each question, the files whose size or time differed from the backup's were copied back, which is the rule of `rsync -a`. 7 questions made 35 draws, against a bound of 15.

**Cause.** A restore was known by the lock file's inode. That file never changed, so such a restore left it alone.

**Fix.** Each save that spends a redraw first adds a byte to the lock file and syncs it, and the state takes the new stamp.
A restore that copies the lock file changes its inode, and one that leaves it alone brings back a state with an older stamp. A state with no stamp counts as restored if the lock file is not empty.
The size is part of the stamp because two changes within one tick of the file system's clock have the same time.

Changing the lock file at every save was dropped, on paper. It costs each question a sync, and any kill between the two writes would empty the budget.
A state that is older than no redraw holds no more budget than the newest, so there is nothing to notice.

**Test.** `device.TestARestoreOfTheStateAloneRefillsNoRedraws`, and since the stamp became [a record](own-storage-hides-restore.md), `device.TestARestoreOfTheChangedFilesRefillsNoRedraws`.

**Costs.** One more sync and one byte for each paid move.

**See also** [crash-in-redraw-empties-budget](crash-in-redraw-empties-budget.md).
