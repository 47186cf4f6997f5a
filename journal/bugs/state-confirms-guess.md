# A copy of the device's state confirms a guess at a recent question (open)

**Found by** a model's review of the limits that the manual admitted, and then shown on the real programs: the folder confirmed "Am I pregnant?" after the app had closed. Script: `known-D3-state-confirms-guess`.

**Cause.** The key of the marks lies beside them.

**Why no format can end it.** After a restart, with only its storage, the client must send a retry or a later turn to its seat and any other question to a new one.
Whoever copies the storage can run the client on a guess and see which it does. A different hash would only defeat one script, so the marks were left as they are.
The second of these was built, and the others weighed on paper:

| Change | Why not |
|---|---|
| Keep answered chats in memory only | A chat draws again whenever the system ends the app, which phones do all the time |
| Mark only a question together with its answer | An answered question then confirms no guess. But [edited histories](edited-history-draws-again.md) need the words alone: 50 chats of an app that keeps one field made 150 free draws, and 88 in the mixtures. That gives servers a draw for each turn, to guard against a thief of the device's files. Every retry needs the words too |
| Erase ended marks when the client opens or closes | The first view does that a moment later. It cannot go by the phone's clock alone, since a jump would free draws, and an app that is not opened erases nothing |
| Short marks, so that wrong guesses match too | New chats would match as often, and join others |

What does end it is a secret that the copy lacks. An app can supply a `Storage` that encrypts under a key in the platform's keystore. The library has no portable way to reach one.
Such a wrapper used to cost the app `DirStorage`'s [notice of a restore](restore-refills-budget.md). It no longer does.

**What it exposes.** Chats of the last hour of use, and unanswered questions of the last day. A chat that is owed an answer is kept for that day too.

**Test.** `TestKnownIssueTheStateConfirmsAGuessAtARecentQuestion`, which is expected to fail.
