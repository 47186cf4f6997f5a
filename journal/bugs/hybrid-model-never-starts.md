# The node's check of the cache crashed llama.cpp with a recurrent model

**Found by** an independent test, by a model. Script: `hybrid-model-never-starts`.

**How it showed.** Neither a tiny LFM2 nor a tiny Mamba model ever started. Both now start and hold a chat.

**Cause.** The check sent one prompt twice. llama.cpp must read one token of each prompt, so it took the last one back. A recurrent state cannot do that, and the server aborted.
Mending only the check would have handed the crash to users. On build 9222, so does a prefilled answer that equals what the slot holds, and one text that is embedded twice with `--pooling last`.

**Fix.** At its start the node sees whether the server takes tokens back, with prompts of which none begins another. If not, it has each turn's prompt counted, and allows reuse only if no slot or checkpoint of that chat can hold exactly so many tokens.
Lengths are enough, so the node keeps none of the words. The check's repeat is now a true later turn. Such a model that embeds by its last token is refused at the start, since no field stops the reuse there.

**Cost.** With such a model, two more requests to the server for each turn, and a repeated or shortened turn is read from its start. A sliding window longer than the probe's 1,280 tokens is taken for a recurrent state.

**Test.** `model.TestNoRepeatEndsALlamaWithARecurrentState` and `TestARecurrentModelEmbedsOnlyFromTheStartOfEachText`, on the real server.
