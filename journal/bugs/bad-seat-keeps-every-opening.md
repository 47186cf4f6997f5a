# A bad seat kept every chat that opened with the same words

**Found by** an independent test of the phone's guards, by a model. Script: `bad-seat-keeps-every-opening`.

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
- A seat can still fail the opening in plain sight. Each different system message then waited twice as long as the last, from the fourth on, until [a later rule](seat-fails-button-and-reads-it.md).

**Options that were dropped,** on paper:

| Option | Why not |
|---|---|
| Hold back `[DONE]` in `RoundTrip` until the last chunk | It turns the quiet attack into a loud one, and the seat still keeps the words. `[DONE]` is sealed by the node, so no relay can forge it |
| End the tie once the app has any text | Servers cut honest answers after a word, and each retry is a free draw |
| Put the system message in the digest | An app that writes the time there gives a free draw with each retry |
| Pay to move after a few system messages | The attacker empties the budget first, as it would anyway |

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

Also `chat.TestWhatAnAppMayTakeForAnAnswersEnd`.

**See also** [failed-turn-attracts-threads](failed-turn-attracts-threads.md), [unfinished-answer-keeps-opening](unfinished-answer-keeps-opening.md), [false-wait-for-stopped-words](false-wait-for-stopped-words.md), [seat-fails-button-and-reads-it](seat-fails-button-and-reads-it.md).
