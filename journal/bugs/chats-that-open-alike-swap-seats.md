# Chats that opened alike went on at each other's seats

**Found by** an independent test of the fix for [edited histories](edited-history-draws-again.md), by a model.

**How it showed.** Ten chats opened with a button's words, each under its own system message, and the app kept one field of each JSON answer.
All ten second turns went to another chat's seat, so each chat was read by two. No fault was needed.

**Cause.** That fix lets the user's words alone find a chat. All ten chats knew those words equally well, and the newest won.
It had also loosened `draw.TestChatsThatOpenAlikeKeepTheirOwnSeats`: a thread of one turn, with an answer that the device never saw, joined any chat with its opening.

**Fix.** A chat marks two more things.

- The system messages with which it opened. They rank chats that match anyway, and neither make nor break a match, so changing them wins no draw.
  They count for less than a whole answer, or an app that writes the time there would send a turn to the chat that opened in that minute.
  They count for more than an answer's start, which a seat can guess from the app's disclaimer.
- Its first turn as the app kept it, once the second has come. From then on the opening words with any other answer are another thread's.
  A chat whose second turn has no answer is exempt, so that failing it frees no reworded question. The test has its old last line back.

**What is left.** Chats with the same opening and the same system messages, all waiting for their second turns, still swap seats if the app edits the answers beyond recognition.
So do those whose system messages change with each request. A thread from elsewhere joins such a waiting chat too.
The request then holds nothing that the device has seen in one chat and not in the others. These ways out were dropped, on paper:

| Option | Why not |
|---|---|
| Draw afresh when several chats match equally | The chat still meets a second seat, and the draw is free, as it was for every edited history |
| Give all such chats one seat | A bad seat that is drawn once keeps [every opening](bad-seat-keeps-every-opening.md) |
| Mark each field or line of an answer | A seat writes its answer, so it could fill it with guesses at what other chats will hold |

No rule can do better. The app's edit may be any function of the answer, so the same second request can follow either of two such chats, and one of those histories is sent to the wrong seat.
Of the wrong seats, a waiting chat's is the safest. It was fairly drawn, and takes one chat. If the system messages are the same, the seat that was left has read only what all those chats share,
so what tells them apart still meets one seat. If they differ, the first one meets two.

**Tests.** `TestChatsThatOpenAlikeAreKnownByTheirSystemMessages`, `draw.TestSystemMessagesTellApartChatsThatOpenAlike` and `draw.TestChatsThatOpenAlikeKeepTheirOwnSeats`.
`draw.TestASecondTurnMayBeRewordedThoughTheAppEditsAnswers` guards the exemptions. `TestKnownIssueChatsThatAreAlikeInAllButAnEditedAnswerSwapSeats` shows what is left, and is expected to fail.

**Costs.** 8 bytes of state for a chat, and 16 more from its second turn. The format is unchanged. A copy of the state can confirm a guess at a recent chat's system messages, as at its questions.
An app that renders an old answer differently in each request draws again if the user rewrites an answered second turn.
