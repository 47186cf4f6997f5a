# Another local user takes the proxy's port while it is down

**Found by** an independent review of the manual's limits, by a model. **It is not fixed, and no fix keeps a stock SDK working.** Script: `known-d2-port-taken`.

**How it showed.** The proxy stopped, user 65534 listened at 127.0.0.1:8080, and the owner's program sent it a question and `proxy.key`.
`e2e/known/testdata/port-taken` shows it. With `--listen unix:PATH` the other user cannot listen.

**Cause.** An SDK with default settings and an `http://127.0.0.1` base URL sends its key and its question in its first bytes, to whoever accepts.
Any user may bind a free port over 1023. So either the port is never free, or the SDK checks who listens.

**Keeping the port with no process**, tried on Linux in a network namespace:

| Attempt | Result |
|---|---|
| Listen without `SO_REUSEADDR`, and leave a connection in `TIME_WAIT` | It kept the other user out for 62 s, and the proxy's own restart too |
| Leave the listening socket in flight over a Unix socket | The kernel collected it, and the other user listened within a second |

**Considered, and not built.**

- A second process that holds the port would outlive a stop that the user asked for. It covers neither its own death nor the time after a boot.
- TLS would let the SDK check, but each SDK must first be told of the certificate. They are promised to work with default settings.
- A socket file as the default would pass the script and make things worse. Programs that use the old default would go on sending to port 8080, which would then always be free.
- A new `proxy.key` at each start would make a stolen one worthless. The thief replays the very bytes that an admitted program sends, so nothing less tells them apart.
  But every program that was given the key would be refused after each restart, which off Linux is all of them, mostly on machines with one user.
  And the thief would still have the questions.

**What is left.** On a shared machine, use a socket file, or a port under 1024. On Linux the owner's programs need not send the key. To replace it, delete the file and restart the proxy.
