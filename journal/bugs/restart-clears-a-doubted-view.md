# A restart made a phone with a slow clock trust a view that it had doubted

**Found by** an independent test of the client's fixes, by a model, as a lead from reading. A simulation then confirmed it. It has no script.

**How it showed.** A phone's clock is 110 s slow, and it has learnt that. One relay gives it a view from before a revocation, which it doubts and stores. If the app starts again within seconds, it seals to the revoked release.

**Cause.** A new client judged the stored view as it read its state, and read its clock's error only when the next view came. By the uncorrected clock the old view looked new.

**Fix.** The clock's error is read before the state's view is first judged.

**Test.** `TestARestartDoesNotClearAViewThatASlowClockDoubted`.

**Cost.** None: the same one read of the storage comes earlier.
