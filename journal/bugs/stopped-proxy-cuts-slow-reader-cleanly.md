# A stopped proxy cuts a slow reader's answer with no error

**Open** on a socket file, where no fix was tried. Over TCP the caller [now gets a reset](stalled-caller-keeps-proxy-from-stopping.md).

**Found by** an independent test of the fix for a stopped proxy's streams, by a model. `65a7568` does the same.

**How it shows.** The proxy gets SIGTERM while its caller is a socket's buffer behind. The caller had 839 of 3,000 words, no error event and no `[DONE]`. Over HTTP/1.0 the end is clean.

**Cause.** The handler is still blocked in a write when the server closes its connections.

**To try.** A larger send buffer, since a socket file has no way to send a reset.

**Test.** The script `stopped-proxy-cuts-slow-reader-cleanly`, which is expected to fail.
