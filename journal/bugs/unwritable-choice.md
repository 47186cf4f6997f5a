# A choice that the model could not write aborted llama.cpp

**Found by** an independent test, by a model.

**How it showed.** SmolLM2 has no token for U+0004, and `choice: ["yes\u0004"]` ended its node.

**Cause.** llama.cpp aborts when a grammar allows no token, and the node did not know the vocabulary.

**Fix.** At its start the node finds the bytes that do not survive the tokenizer. It rejects a grammar with a text that needs one, or a class whose characters all do.

**Tests.** `model.TestNoLongWordOrDeadEndAbortsLlama`.
