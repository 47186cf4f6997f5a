# A chat in which the model spoke first drew again

**Found by** an independent test of the connectors, by a model.

**How it showed.** A chat that opened with only a system message changed seat at its second request. An agent with tool calls and no user message drew at each request, and so did an app that sent only the last answer and the new question.

**Cause.** Marks were made of user turns, and such a request had none.

**Fix.** If the assistant speaks first, the system messages stand in for the user in a first turn. They stay out of the digest once a user has spoken, so that changing them frees no retry.

A request with only the last answer is known by that answer, if it has 40 letters. But it looks exactly like the opening of a chat with the app's own greeting, and a seat that answered any other request
with that greeting would be sent the next chat. So the device remembers the last 16 greetings with which new chats have opened, and those match nothing. Marking each answer together with the system message
was dropped on paper: one such mark would have attracted every new chat for a day.

**Short and repeated answers** still drew again after that fix, and servers can make any answer short by cutting it. They are now marked together with the system messages.
That is the option above, but only the chat's newest answer has such a mark, it is looked up only before any user's message, and the greetings now include short ones.
So a seat must guess a greeting that the device has never opened a chat with, and can keep what it attracts only by answering with nothing else.

**A cut answer** freed a draw too, as an independent test by a model had suspected. Its mark replaced that of the answer before it, so an app that dropped it, and whose user reworded the question, matched nothing.
A chat now keeps the answer that last came back in a request, for as long as a turn is unanswered.
In one run, 50 chats made 150 free draws with short answers, 137 with cut ones and 232 with both. Each now makes 50.

**What is left.** Such an app draws again after a short or repeated answer if its system messages have changed, or if it has lately opened a chat with that very answer.
The request is then byte for byte what an app with that greeting sends for a new chat, and joining those would give one seat all of them.

**Tests.** `TestAChatInWhichTheModelSpeaksFirstIsOneDraw`, `TestAChatIsKnownByItsLastAnswerAlone`, `draw.TestAWindowOfOneAnswerKeepsItsSeat`, `draw.TestACutAnswerFreesNoRewordedTurn`, and three cases and the mixtures of `TestAVictimsHabitsGiveNoAttackAnEdge`.
For the guard, `TestAnAppsOwnGreetingJoinsNoChatsAndPartsNoRetries` and `draw.TestASeatAttractsNoOtherThread`. `TestKnownIssueAWindowWithAChangingSystemMessageDrawsAgain` is expected to fail.

**Costs.** The marks of those greetings do not expire. A chat has 8 more bytes of state.
