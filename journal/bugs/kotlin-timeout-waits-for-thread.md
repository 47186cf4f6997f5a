# In Kotlin a timeout did not bound a call that waited for a thread

**Found by** an independent test of the phone's side, by a model.

**How it showed.** With 64 calls open, a timeout of 1 s took 10.

**Cause.** Steps queued on `Dispatchers.IO`, while only Go knows the timeout.

**Fix.** Steps run on the library's own threads, with no queue.

**Test.** "timeouts" in `kotlin/src/test/kotlin/Tests.kt`.

**Cost.** One thread for each open call, with no bound but the app's.
