# A seat 8 to 10 ms away ended its answers a stride after the others

**Found by** one failure of `gateway.TestFirstOutputsAndEndsHideTheDistanceToTheirSeats`. Repeating the test over 150 times did not bring it back. Counting each seat's ends by their instants showed a fault in every run.

**How it showed.** Three seats' answers ended at the same five instants. The fourth's, with a round trip of 8.8 ms, ended 30 ms later, so a fifth of them had an instant to themselves.
The test judged only each seat's mean place in the order. By our estimate that was about 0.62 for this seat, with a limit of 0.67.

**Cause.** An answer's end is a paced chunk, though the manual gave it a lead. A gateway hides round trips of up to 10 ms, but its grid lay only 4 ms behind the nodes'. A chunk that took between 4 and 5 ms missed the step that all others made.

**Fix.** The grid lies 5 ms behind, and the longest hidden round trip is defined as twice that. **Each paced chunk waits 1 ms longer.**

**Test.** The same one now wants every seat at each instant, and fails without the fix.

**What is left,** by reasoning. A question reaches a far node up to 5 ms after a near one, and a node's tick can fall in between. A node whose clock is behind, or that is slow to tick, is like a farther one.
