# In Kotlin a timeout crashed the app

**Found by** an independent test of the phone's side, by a model. Script: `kotlin-timeout-crashes-app`.

**How it showed.** A timeout that ran out before the Go call began threw `IllegalStateException: the client is closed`.

**Cause.** Go said `canceled` for a deadline that had passed, which Kotlin takes for a closed client.

**Fix.** Such a deadline is `unavailable`.

**Tests.** `TestADeadlineThatHasPassedIsNoCancel`, and "timeouts" in `kotlin/src/test/kotlin/Tests.kt`.

**See also** [kotlin-timeout-waits-for-thread](kotlin-timeout-waits-for-thread.md).
