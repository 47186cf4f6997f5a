# Kotlin, installing, and relays that only forward

**The Kotlin library pulls its text.** The first binding pushed raw event-stream bytes to a listener, and apps parsed error codes out of exception text.

| Option | Verdict |
|---|---|
| `callbackFlow` over the listener | Kotlin would need a JSON parser and Swift another. On iOS a callback's bytes are only lent |
| A client written in Kotlin | A second copy of the draw and of every check |
| **`Reply.Next` in Go, called from a flow** | Chosen. Go reads the events once for both platforms, a slow collector slows the reader, and the library needs only coroutines |

A chat that stops at its limit is `finish_reason: length` for an SDK, which has a field for it. A flow of text has none, so there it ends in `truncated`: half a dose must not look like a whole answer.

No NDK could be had, but gobind's JNI code is Android's only by two flags and its files' names. So the real binding runs on a JVM. That says nothing of Android's own runtime, or of a phone's radio.

**Advice is for patients.** "Correct the configuration" helps nobody who holds a phone. The same words end each error's text, except where its cause already tells a programmer what to correct.

**Images are written directly**: one layer, with the specification's types. go-containerregistry would bring a registry client for three small JSON files. An image needs public TLS roots for identity providers, and the
builder's own would make it differ between machines, so they come from a pinned Go module. Two clones at different paths, one with an empty build cache, gave the same three digests.

**A relay that only forwards** worked at the first try for questions. Two things around it did not, and only a run with stock servers showed them:

- Views said `no-store`, so 50 new phones made 50 misses in a plain cache. They may now be shared for a second.
- The monitor and `trust-root show` asked such a relay for the log, and failed. They now use the phone's rule for where views come from.

| Round trips to the first byte, on a busy machine | 60 ms link | 150 ms link |
|---|---|---|
| Prepared | 1.3 | 3.1 |
| A turn after 2 s | 1.3 | 1.1 |
| A new question, connected | 2.7 | 2.3 |
| A turn after 26 s more, when the cache's connection has closed | 4.7 | 4.2 |
| No connection | 4.9 | 4.3 |
| A restarted app | 4.8 | 6.3 |

We first blamed load for the 3.1. nginx's log showed a second connection: the handshake outlasted the 300 ms that the client gives a silent relay, and its hedge retired the good one.
Counting a TCP connection as a sign of life then made the 60 ms column far worse, with 3.5 trips prepared and 7 to 8 for a new question. The benchmark's link accepts a connection at once, as a VPN or a carrier's proxy does,
and the client took that for its round trip. It now measures from the connection to the handshake's end, which gave 1.3, 1.4, 2.6, 4.5, 4.5 and 5.5. The 150 ms column was not measured again.

**Alerts.** `CanaryRefused` watched a counter whose series began at 1, so it missed each code's first refusal. Comparing with the series two minutes before would page after every gap in scraping, so the canary exports a timestamp.
`IssuerFailing` now leaves strangers' requests out of both sides of its ratio: in the denominator they could hide real failures.

**One witness on other software cost a failure's slack.** The other six then have five peers each, and deposited with four, so with two of them down the log stopped although five witnesses were up.
A deposit and a start must share two peers, and five can be split as 4 and 3 either way. A start now takes the four: it is rarer, and can wait. A test with litewitness found this, and now also rotates the log's key past it.
