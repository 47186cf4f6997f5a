# The relay's check of a new path was never full-sized

**Found by** an independent test, by a model.

**How it showed.** After a change of port with a small request, the only challenge had 36 bytes, and the relay moved to a path that might not carry its datagrams.

**Cause.** The allowance for an unproved address was too small for 1,200 bytes, and the first response ended the check.

**Fix.** A short challenge proves only the address. Full ones follow beside the answer, and the connection ends if four go unanswered. Pausing the answer for that second check was dropped on paper, since nearly every rebinding shows itself by a small acknowledgement, and would then cost two round trips. Challenges and responses on a proved path are now padded too.

**Tests.** `quic.TestANewPathMustCarryAFullDatagram`.
