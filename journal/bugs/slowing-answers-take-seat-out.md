# Answers that filled every slot and then slowed down took a sound seat out

**Found by** an independent test, by a model. The fix of [test-ends-an-answer](test-ends-an-answer.md) had caused it.

**How it showed.** Eight answers on eight slots began at the release's rate, and then took 3 s a token. The seat left the draw.

**Cause.** An answer that kept the rate let the last slot go for good. The test then had no slot, and a sound server looked just like one that crawls.

**Options.** Only a test beside the answers tells the two apart, so a slot must be free or be freed.

| Option | Verdict |
|---|---|
| End the newest answer, as `dd575e06` did | A sound user loses an answer |
| Excuse a test that has no slot | A full server that crawls keeps its seat for many minutes |
| Always keep a slot idle | Half of a server with two |
| **Lend the last slot, and withhold that answer's output** | No slot is idle. Nothing has reached the phone, so the question can begin again |

**Fix.** The borrower's output goes out once it is whole or another answer has ended. A test that has waited half of `first_token`, while no answer keeps the rate, takes the slot back.
The node also sends the server no more chats than it has slots, or one of those would take the freed slot.

**Cost.** On a full server, the last question's first words come only when some answer ends, its own included. A server with one slot more than the node never pays that.
A question whose slot was taken back loses its work, and waits until another answer ends or regains the rate.

**Tests.** In `model`: `TestQuestionsThatSlowDownTakeNoSoundSeatOut`, which wants all eight answers exact, `TestAFullServerThatSlowsDownOrHangsLeavesTheDraw` and `TestTheLastSlotIsLentOnlyUntilAnotherAnswerEnds`.
