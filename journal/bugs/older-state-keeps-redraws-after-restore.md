# A restored state of an older version kept its redraws

**Found by** an independent test of the phone, by a model, from reading the code. A test showed it.

**How it showed.** A folder of version 3 was no longer held to its own stamp, and any older state passed once a restore had removed `stamp`.

**Cause.** When the stamp [became a record](own-storage-hides-restore.md), two checks were dropped.

**Fix.** Such a state now keeps its redraws only if its old stamp fits the lock file or, having none, if that file is empty.

**Test.** `device.TestAnOlderVersionsFolderKeepsItsBudgetUnlessItIsRestored`.

**What is left.** A whole folder of version 1 or 2 is the same bytes when it is restored as when it is upgraded, and emptying every upgraded device's budget would fail more questions than it guards.
