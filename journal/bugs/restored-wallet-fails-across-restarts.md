# A restored wallet fails questions across restarts

**Found by** an independent test of the fixes to the ledger, by a model. **No fix has been tried.** `e2e/known/testdata/restored-wallet-fails-across-restarts` shows it.

**How it showed.** 8 of 100 questions failed, and none with `9d870d3`.

**Cause.** Renewal is limited to once a day, and the dead tokens counted as usable.

**What to try.** Run the script again. Refills now leave out doubted tokens, which may have ended this, but that was not tried.
