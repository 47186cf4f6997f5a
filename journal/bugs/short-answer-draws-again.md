# A short or repeated answer drew again, for an app that sends only the last answer

**Found by** a model, as what [an earlier fix](chat-without-user-turn-draws-again.md) had left.

**How it showed.** In one run, 50 chats with short answers made 150 free draws. They now make 50. Servers can make any answer short by cutting it.

**Cause.** An answer marked its chat only if it had 40 letters and was no greeting.

**Fix.** Such answers are marked together with the system messages. That option had been dropped, but only the chat's newest answer has such a mark, it is looked up only before any user's message, and the greetings now include short ones.
So a seat must guess a greeting that the device has never opened a chat with, and can keep what it attracts only by answering with nothing else.

**What is left.** Such an app draws again after a short or repeated answer if its system messages have changed, or if it has lately opened a chat with that very answer.
The request is then byte for byte what an app with that greeting sends for a new chat, and joining those would give one seat all of them.

**Test.** `draw.TestAWindowOfOneAnswerKeepsItsSeat`. `TestKnownIssueAWindowWithAChangingSystemMessageDrawsAgain` is expected to fail.

**Cost.** A chat has 8 more bytes of state.
