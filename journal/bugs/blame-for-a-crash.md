# A crash was blamed on innocent questions, and a photo that took all the memory on none

**Found by** an independent test of the node and its connectors, by a model; the first half was a known limit.

**How it showed.** Three waiting photos were told that they had crashed the server, when a text had. And a photo of 200 megapixels ended four nodes in turn.

**Cause.** Every waiting question with media or a schema was blamed. But SIGKILL, which is also the answer to too much memory, counted as from outside, and the node was ended before it could blame any.

**Fix.** One question at most is blamed: one with over 32 megapixels, or else the newest. After a kill the platform tells the node, which then blames only such a photo. The kernel's count of kills was not used, since killers in user space do not raise it.

**What is left.** It is still a guess. If a question crashes the server slowly and another arrives meanwhile, the newer is blamed and the cause goes on to a second node. Certainty needs one question at a time before its first token, which would let any slow prompt hold up a whole node. That was not built. `model.TestKnownIssueASlowCrashIsBlamedOnALaterQuestion` shows it.

**Cost.** One more message from platform to node. A node says that it knows it, and an older one is ended at once, as before.

**Test.** `model.TestACrashIsBlamedOnOneQuestionAtMost`.
