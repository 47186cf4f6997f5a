# A seat that failed on any release was sent back

**Found by** `sick-machines.json`, which failed under the first fix of [returning-seat-left-crashing](returning-seat-left-crashing.md).

**How it showed.** A node that was killed every 4 s on any release was given the new one while it was up between two exits, and so went back.

**Cause.** Its old release counted as sound, since the node was up at that moment.

**Fix.** Its old release counts as failing then too.

**Test.** `plan.TestASeatWhoseNodeEndsOnAnyReleaseDoesNotGoBack`.
