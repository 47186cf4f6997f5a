# A crash while a redraw was saved cost the others

**Found by** a model, in the first fix of [restore-of-changed-files-refills-budget](restore-of-changed-files-refills-budget.md).

**How it showed.** A process that died as it saved a redraw lost its other redraws, which broke the promise of an atomic save.

**Cause.** The lock file and the state were two writes, and a state with an older stamp counted as restored.

**Fix.** The state is saved first, with a mark that its stamp is due.

**Test.** `device.TestACrashWhileARedrawIsSavedCostsNoOther`.

**What is left.** A backup that is made in that moment passes for current.
