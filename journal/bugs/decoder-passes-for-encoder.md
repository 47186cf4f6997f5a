# A decoder that sampled a stray byte passed for an encoder

**Found by** an independent test, by a model.

**How it showed.** With a scripted model that writes byte 0x80 after ".", `--pooling mean` and four slots, 10 of 10 batched vectors were wrong. Under `--pooling last` the same byte turned off the guard against reusing another question's prompt.

**Cause.** The node took any error of a trial completion to mean an encoder, in three places: keeping texts apart, the guard, and the test for taking tokens back. llama.cpp samples one token even with `n_predict: 0`, and answers 500 if that is not UTF-8.

**Fix.** Only llama.cpp's own words for an encoder count as one. After any other error, texts are kept apart, and a node that may need the guard or a cache does not start. Prompts that are only to be read carry a grammar of one letter, so a stray byte fails neither the start nor a later overwriting of a slot.

**Tests.** `model.TestOnlyAnEncodersOwnWordsSpareItTheGuard`, `TestLlamaIsGuardedThoughItsModelWantsToWriteAStrayByte` and `TestADecoderThatMayPoolAWholeTextGetsOneAtATime`.
