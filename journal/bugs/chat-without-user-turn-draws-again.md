# A chat in which the model spoke first drew again

**Found by** an independent test of the connectors, by a model. Script: `chat-without-user-turn-draws-again`.

**How it showed.** A chat that opened with only a system message changed seat at its second request. An agent with tool calls and no user message drew at each request, and so did an app that sent only the last answer and the new question.

**Cause.** Marks were made of user turns, and such a request had none.

**Fix.** If the assistant speaks first, the system messages stand in for the user in a first turn. They stay out of the digest once a user has spoken, so that changing them frees no retry.

A request with only the last answer is known by that answer, if it has 40 letters. But it looks exactly like the opening of a chat with the app's own greeting, and a seat that answered any other request
with that greeting would be sent the next chat. So the device remembers the last 16 greetings with which new chats have opened, and those match nothing. Marking each answer together with the system message
was dropped on paper: one such mark would have attracted every new chat for a day.

**Tests.** `TestAChatInWhichTheModelSpeaksFirstIsOneDraw`, `TestAChatIsKnownByItsLastAnswerAlone`, and three cases and the mixtures of `TestAVictimsHabitsGiveNoAttackAnEdge`.
For the guard, `TestAnAppsOwnGreetingJoinsNoChatsAndPartsNoRetries` and `draw.TestASeatAttractsNoOtherThread`.

**Costs.** The marks of those greetings do not expire.

**See also** [cut-answer-frees-reworded-turn](cut-answer-frees-reworded-turn.md), [short-answer-draws-again](short-answer-draws-again.md).
