# A caller that has stopped reading keeps a proxy from exiting

**Open.** No fix was tried, for lack of time.

**Found by** an independent test of the fix for a stopped proxy's streams, by a model. `65a7568` does the same.

**How it shows.** A TCP caller leaves a few megabytes unread, and the proxy gets SIGTERM. It still ran 40 s later, where 12 s is the limit.

**Cause, by reading.** Closing a caller's connection first probes it with an empty write, which waits behind the handler's blocked one.

**To try.** End that write with a deadline first. That alone would turn the hang into [a cut that looks clean](stopped-proxy-cuts-slow-reader-cleanly.md).

**Test.** The script `stalled-caller-keeps-proxy-from-stopping`, which is expected to fail.
