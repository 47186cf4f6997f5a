# A paused process that shared the folder hung the others

**Found by** an independent test of the phone's side, by a model. Script: `frozen-neighbour-hangs-ask`.

**How it showed.** `Ask` with no deadline had not returned after 60 s, and `blindlot ask --timeout 3s` ignored its timeout and Ctrl-C.

**Cause.** The 30 s are kept by the question's machine, which does not run while the storage is awaited. `DirStorage` took the lock with no limit, only to sweep.

**Fix.** Each wait for the storage ends at the machine's limit. The sweep is skipped if the lock is held.

**Tests.** `TestALockThatIsHeldEndsACallWithNoDeadline` and `TestAFolderOpensWhileAnotherProcessHoldsItsLock`.

**Cost.** None.
