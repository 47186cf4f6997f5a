# Through the proxy, a quick retry overtook the record of its time-out

**Found by** a rerun of the script [`timed-out-retry-wins-draw`](timed-out-retry-wins-draw.md) on a busy machine: 1 of 110 retries went to another seat for free.

**How it showed.** 354 more retries with the script's pause of 0.3 s showed nothing. With no pause, 16 of 369 won a draw.

**Cause.** The answer is recorded first, and the tie comes back once the proxy has seen the reset. A retry between the two found no tie. A stall of 0.3 s would explain the first case, which left no trace.

**Fix.** A request first asks the kernel about each connection whose last request had the same bytes. If one has closed, the request waits until the proxy has dealt with that, for at most 3 s. With no pause, 0 of 348 retries now move.

**Dropped.** Keeping the tie until the answer is known to be read. An idle connection never says so, and every answer would cost another write.

**Test.** `proxy.TestARetryThatComesBeforeTheProxyHasSeenItsCallerGoKeepsItsSeat`. Its first form stalled the storage, and passed without the fix, since a draw takes the lock twice.
`TestAnsweredRequestsOnOpenConnectionsHoldUpNoOther` guards the other side.

**Cost.** A hash of each request, and one system call for each open connection that last sent the same. A retry to another proxy on the same folder does not wait.
