# A word of 40,000 letters crashed llama.cpp

**Found by** an independent test, by a model.

**How it showed.** A gene's sequence ended a node whose model cuts words as Mistral's do. About 26,000 letters, spaces or Chinese characters suffice.

**Cause.** The tokenizer overflows its stack on a long match, before any check of length.

**Fix.** The node rejects over 8,000 characters of one class in a row: in messages, also where they may be joined, in calls, results and tools, also with JSON's escapes undone, and in texts to embed. To break such a run would have changed the user's text unseen.
A second test ended a node with U+2EBF0 between the rows, which is a letter in llama.cpp's Unicode 15.1 and unassigned in Go's 15.0. An unassigned character now counts in every class.

**Tests.** `model.TestNoLongWordOrDeadEndAbortsLlama` and `TestRunsAreFoundWhereverTheyBecomeThePrompt`.

**Cost.** The server does not say which rule its model uses, so this holds for models such as Qwen too, which bore such words.
