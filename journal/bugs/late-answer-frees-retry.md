# An answer that came just before the app's limit freed its retry

**Found by** an independent test of the phone's guards, by a model.

**How it showed.** Servers held each honest seat's answer until 0.7 s before the app's limit. The app, which showed answers slowly, got `interrupted` and asked again. Eight questions met 53 seats, with no redraw spent and no alarm.
Through the proxy, servers that aimed at the last milliseconds before the caller's time-out freed half of the retries.

**Cause.** The tie ended when the last chunk reached the client, whatever the app was then told.

**Fix.** A question is answered only when the app has been handed the end: see [the design](bad-seat-keeps-every-opening.md). An error that a stream returns later puts the tie back,
and so does a context that ends while the answer is being recorded.

The proxy cannot know that its caller has read an answer. But the kernel resets a connection that is closed with bytes unread, and one that was closed before they came. On a reset the very same request keeps its seat for ten minutes.
It is no longer and no wider than that, because a bad seat can cause a reset too, by padding its answer.

**Options that were dropped** for the proxy, on paper:

| Option | Why not |
|---|---|
| Keep every answered request's seat for a minute | A loop of identical requests stays on one node for good |
| The same, only for slow answers | A bad seat answers slowly, and keeps the loop |
| Send the last byte after a random pause | It thins the race and does not end it, and every answer pays |

**What is left.** A caller whose HTTP library has read the answer, and whose own timer then throws it away, leaves no trace. On macOS a Unix socket gives no reset.

**Tests.** `TestAVictimsHabitsGiveNoAttackAnEdge`, `TestAnErrorAfterTheLastEventKeepsTheTie` and `proxy.TestAnAnswerThatIsLeftUnreadKeepsItsSeat`.

**Costs.** An app that leaves a stream early keeps those words on their seat, even if the rest had arrived.
