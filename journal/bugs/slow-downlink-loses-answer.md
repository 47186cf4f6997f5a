# A slow downlink was taken for silence

**Found by** an independent test of the phone's side, by a model. Script: `slow-downlink-loses-answer`.

**How it showed.** At 64 kbit/s an answer of 360 KB ended in `interrupted: not-held`, after twice its bytes had been fetched.

**Cause.** A sign of life was a byte read from TLS, and a backlog comes in records of 16 KiB, which take 2 s each. The live stream was doubted, and up to six copies shared the link.

**Fix.** The transport counts bytes as they reach the socket. The run reads that count before it doubts, so it costs no wake-up. Each byte also adds
to the time that a relay has for the next chunk, up to 64 KiB. An app's own transport cannot be watched so, and gets the second rule: a gap that proved to be slowness sets the patience, up to 3 s.

**Tests.** `TestAnAnswerOnASlowDownlinkIsFetchedOnce` and `transport.TestARequestIsToldOfItsOwnBytesBelowTLS`.

**Cost.** A relay that drips bytes can hold an answer for up to 45 s before another is asked. After a long gap, a dead relay is left after up to 3 s in place of 1.
