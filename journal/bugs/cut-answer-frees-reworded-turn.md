# A cut answer freed a draw for an app that sends only the last answer

**Found by** an independent test of [an earlier fix](chat-without-user-turn-draws-again.md), by a model, which suspected it.

**How it showed.** In one run, 50 chats made 137 free draws with cut answers, and 232 if they were also short. They now make 50.

**Cause.** A cut answer's mark replaced that of the answer before it, so an app that dropped it, and whose user reworded the question, matched nothing.

**Fix.** A chat now keeps the answer that last came back in a request, for as long as a turn is unanswered.

**Test.** `draw.TestACutAnswerFreesNoRewordedTurn`.
