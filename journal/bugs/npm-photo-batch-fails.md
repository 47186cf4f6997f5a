# Under Node.js a batch of photos failed nearly whole

**Found by** an independent test, by a model. Script: `t2-npm-photo-batch-fails`.

**How it showed.** Of 60 simultaneous questions with 3 MB each, 1 and 0 were answered. Most got `storage-failed`.

**Cause.** All began at once on the worker's one thread, so all ran out their 30 s together.

**Fix.** Questions of over 64 KiB take turns, 12 MiB at a time, before their clocks start. A turn lasts until the response begins, so a slow model that is not streamed gets only four such photos at once.

**Test.** `interop.TestNPMUnderNode`: "large questions take turns, and one that is aborted gives up its own".
