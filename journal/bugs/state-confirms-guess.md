# A copy of the device's state confirms a guess at a recent question (open)

**Found by** a model's review of the limits that the manual admitted, and then shown on the real programs: the folder confirmed "Am I pregnant?" after the app had closed.

**Cause.** The key of the marks lies beside them.

**Why no format can end it.** After a restart, with only its storage, the client must send a retry or a later turn to its seat and any other question to a new one.
Whoever copies the storage can run the client on a guess and see which it does. A different hash would only defeat one script, so the marks were left as they are.
These were weighed on paper, and none was built:

| Change | Why not |
|---|---|
| Keep answered chats in memory only | A chat draws again whenever the system ends the app, which phones do all the time |
| Mark only a question together with its answer | [Edited histories](edited-history-draws-again.md) need the words alone, and so does every retry |
| Erase ended marks when the client opens or closes | The first view does that a moment later. It cannot go by the phone's clock alone, since a jump would free draws, and an app that is not opened erases nothing |
| Short marks, so that wrong guesses match too | New chats would match as often, and join others |

What does end it is a secret that the copy lacks. An app can supply a `Storage` that encrypts under a key in the platform's keystore. The library has no portable way to reach one.

**What it exposes.** Chats of the last hour of use, and unanswered questions of the last day. A chat that is owed an answer is kept for that day too.

**Test.** `TestKnownIssueTheStateConfirmsAGuessAtARecentQuestion`, which is expected to fail.
