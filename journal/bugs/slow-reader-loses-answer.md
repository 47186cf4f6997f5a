# An app that read slowly lost its answer

**Found by** an independent test of the phone's side, by a model. Script: `slow-reader-loses-answer`.

**How it showed.** With no fault, an app that took 15 words a second of a model's 60 got 1,920 of 3,000 words, and then
`interrupted: not-held`.

**Cause.** A `Stream` held 128 chunks, whatever their size, and the rest was meant to wait in the network. It cannot: a relay
drops a phone whose window has been closed for 2 s, and the run, blocked on the app, could not resume. The node then stopped
the answer, or forgot it.

**Fix.** The backlog is bounded by bytes, at the 64 MiB that `Ask` holds, so a model's whole answer waits on the phone. Beyond
that the run waits up to 1 s for the app to read 4 MiB, which keeps a fast reader on its connection. A slower one's run lets the
connection go, and resumes after 3 s, which keeps the answer alive at its node.

Waiting only for the next piece's room was considered and dropped: a reader of some tens of kilobytes a second never blocks for long, and yet
keeps the socket's window closed.

**What is left.** A node forgets a finished answer after a minute. An answer that ends while the app is over 64 MiB behind must
have its rest fetched in that time. Memory is bounded at both ends, so some such limit must exist.

**Tests.** `TestAnAppThatReadsSlowlyGetsItsWholeAnswer` and `TestAnAnswerThatOutgrowsThePhoneWaitsAtItsNode`.

**Cost.** An unread `Stream` may hold 64 MiB. A model's answer of 4,096 tokens is about 1 MB.
