# `dimensions` was ignored

**Found by** an independent test that replayed public reports about model servers, by a model. Script: `embedding-dimensions`.

**How it showed.** A request for 16 dimensions got 64. A server that ignored base64 gave the Node SDK vectors of zeros.

**Cause.** The node counted the vectors and passed the server's bytes on.

**Fix.** It reads the numbers, checks their count, and does the encoding itself. Another size is `rejected`. Cutting the vectors would suit only models that were trained for it, and silently spoil the rest.

Writing each number with the digits of a 32-bit float also brings 2,048 vectors of 1,536 under the limit on an answer. An independent test, by a model, had seen them rejected.

**Test.** `model.TestVectorsHaveTheSizeAndEncodingThatWereAskedFor`.
