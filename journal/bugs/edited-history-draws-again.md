# A chat whose history the app edited drew again at every turn

**Found by** an independent test of the phone's side, by a model. Script: `edited-history-draws-again`.

**How it showed.** With notes before the newest question only, a photo left out of the history, one field of a JSON answer kept, or a disclaimer before it, a chat of 20 turns met 9 or 10 seats of 12. No fault was needed.

**Cause.** Every mark covered the exact message together with a start of the exact answer, so an edit of either left nothing to find.

**Fix.** The user's words are also marked alone, with the pieces of a message that may be the user's own, and so is the newest answer.
Each looser mark is a way for a bad seat to attract chats that are not its own, and has a guard:

| A seat could | Guard |
|---|---|
| Prompt a "yes", which old threads hold too | A loose match needs the newest earlier turn, and also the first turn, a long message or the answer |
| Repeat the example that an app puts in each chat | An answer that its own request held is not marked, and each answer's mark replaces the last |
| Profit from the lines of the app's template | A piece is compared only with a whole message |
| Keep its chat from going idle, by failing it | An idle chat must know the newest earlier turn |

The test of the first guard also failed for the old marks: with an answer of under 8 letters, the message alone had counted as a pair.

**Dropped,** on paper: fingerprints of every few words. They cost several times the storage, and a model's stock phrases would match every chat.

**What is left.** An app that replaces both the user's words and the answer, as with a summary, leaves nothing to recognise.

**Tests.** `TestAVictimsHabitsGiveNoAttackAnEdge`, `draw.TestAChatIsKnownThoughTheAppEditsItsHistory` and `draw.TestASeatAttractsNoOtherThread`.

**Costs.** A turn stores 6 to 16 marks of 8 bytes, in place of 4.

**See also** [words-inside-a-template-draw-again](words-inside-a-template-draw-again.md), [disclaimer-attracts-chats](disclaimer-attracts-chats.md).
