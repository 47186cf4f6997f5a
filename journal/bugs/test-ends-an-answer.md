# The node's test ended a user's answer, overwrote a cache, and missed long prompts

**Found by** a model, reading the known issues and the journal.

**How it showed.** Of eight slow questions on a sound server of eight slots, seven were answered. A test on a full llama.cpp overwrote one chat's slot. A server that said 500 to every prompt over 2,000 bytes kept its seat.

**Cause.** The test got a slot by force: it ended the newest answer, or let the server pick a slot. And it was always short, since a user must not choose a size that evicts a seat.

**Fix.** A question gets the last slot only while some open answer keeps the release's rate ([the options](../judging-nodes.md#without-ending-an-answer)). On a full llama.cpp the test waits its turn, and the chat in its slot is saved.
A node starts only if its server reads 4 KiB. The first version also wanted a token for that, and SmolLM2 has nothing to say to padding. After a long question fails, the test is as long, up to a length that this server has answered before.

**Cost.** While no answer keeps the rate, one slot is idle, and a question waits for it. Each start reads up to about 800 more tokens. A server with one slot has none to keep, so an answer under the rate takes its seat out until it ends.

**What is left.** Questions that slow the whole server still take it out of the draw: nothing but ending them tells that from a sick one. With a projector llama.cpp cannot save a chat, so the test needs a slot as a chat does.

**Test.** In `model`: `TestSlowQuestionsInEverySlotTakeNoSoundSeatOut`, which now wants every begun answer whole, `TestATestOnAFullServerCostsNoChatItsCache` and `TestAServerThatNoLongerReadsLongPromptsIsGivenUpAndDoesNotStart`.
