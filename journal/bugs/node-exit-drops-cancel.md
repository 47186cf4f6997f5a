# A Node.js script that left an answer and ended never freed the node

**Found by** an independent test, by a model.

**How it showed.** On a 60 ms link, a script broke out of its loop and ended by itself. The model wrote on for the whole `linger`, in 5 of 6 tries. On loopback no cancel was lost.

**Cause.** The worker keeps Node.js running only while the app has a call open there. The call that ends a request returned when the handler had, and the cancel had then only begun.

**Fix.** That call also waits for the cancel, which ends by itself within a few seconds. Later requests do not wait for it.

**Test.** "a script that leaves an answer and ends by itself frees the node", in `interop/npm/package.test.js`, over a delayed link.
