# A restore of an app's own storage refilled the redraws

**Found by** a model, as what the fix of [restore-refills-budget](restore-refills-budget.md) had left.

**Cause.** Storage that the app supplies was left out of that fix, which asked whether the storage was a `Dir`. So it also missed a `DirStorage` inside a wrapper that encrypts, which is what the manual advises against [copies](state-confirms-guess.md).

**Fix.** The stamp is now a record of its own, which the state repeats, and the check is the same for every storage. `Dir` seals that record to its lock file, and a restored one reads as missing.
Any other storage notices a restore of the state alone, and one of everything else if it keeps `stamp` out of backups.

**Test.** `device.TestARestoreOfTheStateAloneRefillsNoRedraws`, for both kinds of storage.
