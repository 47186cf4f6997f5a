# A bad seat kept every chat that opened with the same words

**Found by** an independent test of the phone's guards, by a model.

**How it showed.** An app on OpenAI's Go SDK opened each chat with a button's words, and put the patient's results in the system message. One seat of 12 sent a whole stream,
`[DONE]` included, and never its last chunk. The next 40 of 40 chats opened at that seat, and the app saw no error.

**Cause.** The app and the client disagreed on how the question had ended. The SDK closed at `[DONE]` and reported success. The client had no last chunk, so it kept the words tied to the seat for a day.
A second turn would have ended the tie, but the seat spread its events over two lines, which the SDK joined and the client did not, so the turn was not recognised.

## One design for the ties

This fault pulls against [late answers](late-answer-frees-retry.md) and [edited histories](edited-history-draws-again.md): a longer tie lets a bad seat keep its victim, a shorter one gives a free draw,
and a looser match lets one chat capture another. The rule that serves all three is that **a tie follows what the app did and was told, and never what reached the phone.**

- A stream that the app leaves by itself counts as answered if what it has read may pass for a whole answer (`Transcript.MayHaveEnded`). The test is generous on purpose:
  anything that an honest node never writes counts as an end. Only the node writes those bytes, and a bad seat gains nothing by ending its own tie.
- A later turn is recognised by the user's words alone, so the seat has no say in it.
- A seat can still fail the opening in plain sight. Each different system message then waited twice as long as the last, from the fourth on, until the rule [below](#from-14-chats-to-3).
  At first that counted only failures. An independent test, by a model, found that a seat could say a good answer and never finish it, so that the user left. That counts too (`TestASeatThatIsStoppedReadsFewOfAButtonsChats`).

**Options that were dropped,** on paper:

| Option | Why not |
|---|---|
| Hold back `[DONE]` in `RoundTrip` until the last chunk | It turns the quiet attack into a loud one, and the seat still keeps the words. `[DONE]` is sealed by the node, so no relay can forge it |
| End the tie once the app has any text | Servers cut honest answers after a word, and each retry is a free draw |
| Put the system message in the digest | An app that writes the time there gives a free draw with each retry |
| Pay to move after a few system messages | The attacker empties the budget first, as it would anyway |

## From 14 chats to 3

The growing pauses still let a seat that fails a button's words read 14 system messages in the day that the tie lasts, and the button was dead for that day.
It could read more by failing them in overlapping batches, since requests in flight together counted as one.

The option of paying to move had been dropped because an attacker empties the budget first. That matters only if the request then goes to the old seat after all. Now it does not:
after three failures with different other messages, a further set moves for a redraw, or waits. It may overdraw after ten minutes, so that an empty budget does not kill a button for a day,
and it has only the chat's four moves, so that no chat meets more seats than before. Each failure counts, but only against the seat that it happened at.
In one run of 50 chats with half the seats bad, 4 draws of bad seats had read 34 chats. They can now read 12.

A lead from an independent test, by a model, had the same cause. A chat with a failed turn had the benefit of the doubt, so it took in any thread of one turn with the same opening words.
A seat that failed each of those read them all: 1,320 of 1,320 in a simulated day. Only a failed *second* turn earns that doubt now, and the requests that take its place share the count of three.

**Why not one.** Take a request with the words of a failed one and another system message. It is either a new chat or a retry from an app that writes the time there, and the phone sees the same bytes for both.
If it goes to the same seat, a bad seat has read two chats for one draw. If it draws for free, servers that fail honest seats have won a draw. So a rule that is exactly fair must pay for it or refuse it.
That would charge a redraw each time that a user of either app stops an answer and asks again, where a chat earns 1/32 of one. A user who does so once in ten chats would soon have none, and would then wait ten minutes each time.
At three in a row that user pays once in a thousand chats. The rest is left: a bad seat can read three of a button's chats for one draw, and any that are asked before the third has failed.

**Tests.** `TestAVictimsHabitsGiveNoAttackAnEdge` plays 50 chats of the real client under each attack, and under random mixtures, with 4 bad seats of 40. It wants exactly one free draw a chat.
One run of `04e153e` gave these, and all twelve cases now make 50:

| Attack or habit | Free draws | Most seats for a chat | Chats read (5 is fair) |
|---|---|---|---|
| The end is withheld, in chats of one turn | 4 | 1 | 47 |
| The same, with later turns | 18 | 2 | 33 |
| Late answers | 180 | 4 | 12 |
| Empty answers | 95 | 2 | 11 |
| Each of four edits of the history | 150 | 3 | 9 to 19 |
| An hour's denial | 97 | 2 | 9 |
| Other requests pay for moves | 50 | 8 | 30 |
| Mixtures | 280 | 11 | 21 |

Also `TestAVictimsButtonGivesABadSeatThreeChatsForADraw`, which mixes that attack with the others, `draw.TestASeatThatFailsRequestsReadsFewThatLookLikeThem`, `draw.TestFailuresInFlightTogetherEachCountAgainstTheirSeat`,
`draw.TestASeatThatFailsALaterTurnAttractsNoThreadByItsOpening` and `chat.TestWhatAnAppMayTakeForAnAnswersEnd`. `TestKnownIssueASeatThatFailsAButtonReadsThreeChats` is expected to fail.

**Costs.** An app that changes its system message at each retry pays a redraw for its fourth, if the first three were sealed and failed. With no redraw it waits ten minutes.
After 15 such failures, or with the overdraft spent, those words are refused in any new setting until their day is over.

**That cost in plain use.** An independent test of the phone, by a model, stopped one button's answer 15 times under a system message with the time in it. It was told to wait ten minutes, and then a day.
The first figure was false, since no overdraft could help, and is mended (`draw.TestARequestThatMayNotGoToItsSeatIsToldItsTrueWait`). The day has [its own entry](stop-button-bans-words-for-a-day.md).
