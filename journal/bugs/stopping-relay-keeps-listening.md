# A stopping relay could go on taking TCP connections

**Found by** a full run of CI, in which `transport.TestAStoppingRelayFinishesItsAnswers` failed once, after 30 s.

**Cause.** `serveTCP` closed its listener from `context.AfterFunc`, and cancelled that on return. With no TCP connection to drain, it could return between the context's end and the function's start.
The port then stayed open until QUIC's answers had drained, and the test, which waits for it to close before it answers, waited out the drain.

**Fix.** The goroutine that drains closes the listener first.

**Test.** The same one, under `-race`, 40 at once on a busy machine: it failed 23 of 669 runs before, and 0 of 790 after.

**Cost.** None.
