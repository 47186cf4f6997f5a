# Through the proxy, a retry after a time-out won a draw

**Found by** an independent test of the phone's guards, by a model. Script: `timed-out-retry-wins-draw`.

**How it showed.** Through the proxy, servers that aimed at the last milliseconds before the caller's time-out freed half of the retries.

**Cause.** The proxy cannot know that its caller has read an answer. The tie ended [when the last chunk came](late-answer-frees-retry.md).

**Fix.** The kernel resets a connection that is closed with bytes unread, and one that was closed before they came. On a reset the very same request keeps its seat for ten minutes.
It is no longer and no wider than that, because a bad seat can cause a reset too, by padding its answer.

**Options that were dropped** for the proxy, on paper:

| Option | Why not |
|---|---|
| Keep every answered request's seat for a minute | A loop of identical requests stays on one node for good |
| The same, only for slow answers | A bad seat answers slowly, and keeps the loop |
| Send the last byte after a random pause | It thins the race and does not end it, and every answer pays |

**What is left.** A caller whose HTTP library has read the answer, and whose own timer then throws it away, leaves no trace. On macOS a Unix socket gives no reset.

**Test.** `proxy.TestAnAnswerThatIsLeftUnreadKeepsItsSeat`.
