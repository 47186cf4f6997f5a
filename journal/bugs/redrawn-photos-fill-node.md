# A question of 1.4 MiB took 3.6 GB of its node

**Found by** an independent test of the clients and nodes, by a model. Script: `sideways-png-fills-node`.

**How it showed.** Four sideways PNGs that pack well only along their rows became 977 MiB for the server. The fix of [sideways photos](sideways-photo.md) had brought this in.

**Cause.** Only the decoding was bounded. What was encoded had no limit, and was charged to no budget.

**Fix.** The encoder stops once a question's photos have grown by 48 MiB, and the question is rejected. Less is charged to `upload_mib`, with its copy in base64, and the question is `busy` if that is full, or rejected if it could never fit.

**Cost.** An album of many large portraits that were packed hard must be stored upright.

**Test.** `model.TestRedrawingStopsAtItsLimitOfBytes`, `node.TestWhatAnEngineAddsToAQuestionCountsAgainstTheMemoryForAll`.
