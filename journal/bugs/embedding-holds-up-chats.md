# One small embedding made every new chat wait

**Found by** an independent test of [an earlier fix](embeddings-share-cache.md), by a model.

**How it showed.** One small embedding made every new chat wait for the end of a long answer: 19 s in place of 0.1.

**Cause.** The first guard of the cache served both kinds in order of arrival.

**Fix.** Chats come first, and wait for one piece of embeddings at most.

**Test.** `model.TestEmbeddingsRunAloneAndDelayAChatByOnePieceAtMost`.
