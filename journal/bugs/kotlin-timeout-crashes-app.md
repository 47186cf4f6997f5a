# In Kotlin a timeout crashed the app

**Found by** an independent test of the phone's side, by a model.

**How it showed.** A timeout that ran out before the Go call began threw `IllegalStateException: the client is closed`. With 64 calls open, a timeout of 1 s took 10.

**Cause.** Go said `canceled` for a deadline that had passed, which Kotlin takes for a closed client. Steps queued on `Dispatchers.IO`, while only Go knows the timeout.

**Fix.** Such a deadline is `unavailable`. Steps run on the library's own threads, with no queue.

**Tests.** `TestADeadlineThatHasPassedIsNoCancel`, and "timeouts" in `kotlin/src/test/kotlin/Tests.kt`.

**Cost.** One thread for each open call, with no bound but the app's.
