# Embeddings took many times a node's memory for answers

**Found by** an independent test, by a model.

**How it showed.** Eight requests of 10 KB grew a node of 8 slots by 762 MiB.

**Cause.** The node held each answer's JSON twice, in no budget. A chat held all its log probabilities, even if it was streamed.

**Fix.** The node keeps vectors as numbers, reserves their room in `upload_mib` at the first one, and spells them as it sends them. A streamed chat keeps no log probabilities, and a whole one counts them there too. The same eight requests grew the node by 329 MiB, of which 192 are its budgets and those vectors.
vLLM 0.36's words for `dimensions` that it cannot make have a capital, which the node now knows.

**Tests.** `model.TestVectorsAreReservedAtOnceAndSpelledAsTheyAreSent` and `TestVLLMsRefusalOfDimensionsNamesThem`.

**Cost.** A full node says `busy` to such requests. One merged event of a stream is still in no budget, since to refuse it would break an answer that was promised.
