# A timeout in mid-answer could still crash a Kotlin app

**Found by** an independent test of the clients, by a model. Script: `kotlin-timeout-in-mid-answer-crashes-app`.

**How it showed.** Of 1,600 calls whose timeout passed while the answer streamed, 4 or 5 threw `IllegalStateException: the client is closed`. The manual's sample catches only `BlindlotException`.

**Cause.** Two watchers of one deadline raced. The binding closed the stream when the call's context ended, and the stream watches its own context, a child of that one.
If the binding ran before the deadline had reached the child, its `Close` cancelled the child. The error was then `canceled`, which Kotlin takes for a closed client.

**Fix.** The binding's watcher is gone. It was never needed.

**Test.** `mobile.TestATimeoutInMidAnswerIsNoCancellation` gives the call a context that tells its watchers in the bad order. The script needs thousands of calls, and a pass of it proves little.

**Cost.** None.
