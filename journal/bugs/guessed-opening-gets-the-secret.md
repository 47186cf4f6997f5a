# A stranger at a shared proxy could confirm a guess at a chat's opening

**Found by** an independent test, by a model, with real llama.cpp, on the day that the prompt cache was built.

**How it showed.** One user opened with a short sentence. Another sent 60 second turns, each with a guess at that sentence. Only the right one had `cached_tokens` above 0.

**Cause.** The design gave a chat's secret to any request that begins with its last request, and took that to keep strangers out. But a guess is such a request.
A wrong guess at a later turn replaces the secret. A wrong guess at an opening is taken for another chat, and so costs nothing.

| Option | Against it |
|---|---|
| An unnamed opening never passes its secret on | Every second turn reads the system prompt again: about 1.5 times the tokens of our chat of 20 turns |
| Bind the secret to the request's `user` field | Safe only for apps that set it |
| **The second turn must repeat the whole first answer** | An app that edits answers misses the cache once. An answer that is short, or made at a temperature of 0, can be guessed too |

**Test.** `scenario.TestAGuessAtAnOpeningAloneGetsNoSecret`. A stranger gets one guess at the answer.

**That was not enough.** Wrong guesses were still free, and `user` counted for nothing. [A later entry](../who-gets-the-secret.md) has the present rule.
