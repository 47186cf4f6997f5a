# One more message in each request gave every turn a new seat, or all chats one

**Found by** an independent test, by a model.

**How it showed.** An app ended each request with an empty message for the answer, and opened its unnamed chats with a button's words. One seat read 30 chats of 30.
Another app put a reminder after each question, or a record before it. Each turn drew again, and a chat of 12 turns met up to 9 seats.

**Cause.** Any message after the user's counted as a reply to it. So an opening passed for a later turn of the last chat with those words.
And the "newest answer" was that to the last message but one, even if that had none, so the true one was never looked up.

**Fix.** A system message or a blank answer is no reply. The newest answer is the last that has any letters. The phone makes no new guess: it matches each request as it would without the extra message.

**What is left.** A prefill with words still does both, and a call and result that the app writes itself still join chats that open alike. The phone cannot tell those from an answer that the app wants continued, or from the model's own call, which must keep their seat.
With a reminder or a record, a chat is known only by its latest answer, of 40 letters, since the extra message still passes for the newest earlier turn.
A second independent test showed the cost: with answers kept as summaries, or a regenerated turn, 12 requests met 8 seats. Nothing was tried. `TestKnownIssueAnExtraMessageOfTheUsersPartsAChatWhoseLastAnswerDoesNotComeBack` shows it. Named chats have none of these faults.

**Tests.** `scenario.TestMessagesAroundAQuestionNeitherPartNorJoinChats` and `TestKnownIssueMessagesThatTheAppWritesForTheAssistantPartOrJoinChats`.
