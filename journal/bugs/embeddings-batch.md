# One batch of embeddings ended two nodes

**Found by** an independent test of the node and its connectors, by a model. Script: `embeddings-batch-ends-nodes`.

**How it showed.** 1,000 texts took longer than `stall`. The request was given up, the test question waited behind it, and the node ended. The phone took it to a second.

**Cause.** Embeddings show no progress until all are done, and llama.cpp does not drop a batch whose connection has closed.

**Fix.** Texts go 32 or 4 KiB at a time, and each reply is progress. A cancel frees the server after one piece.

**Cost.** A GPU gets smaller batches from one request.

**Test.** `model.TestALargeBatchOfEmbeddingsIsNoStall`.
