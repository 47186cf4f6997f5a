# A restored wallet fails questions across restarts

**Found by** an independent test of the fixes to the ledger, by a model. Script: `restored-wallet-fails-across-restarts`.

**How it showed.** 8 of 100 questions failed, and none with `9d870d3`.

**Cause.** Renewal is limited to once a day, and the dead tokens counted as usable.

**Fix.** It is the fault of [an earlier find](restored-wallet-fails-later.md), whose fix landed after the finder's run: the wallet stores which tokens it doubts, and refills as if it lacked them.
The finder's script now has 0 of 100 questions fail, in two runs.

**Test.** `TestARestoreOfMoreThanABatchFailsNoQuestion`, which gained a case in which the app restarts every ten questions.
