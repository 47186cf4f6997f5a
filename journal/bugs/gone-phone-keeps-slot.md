# A phone that has gone keeps its slot

**Found by** an independent test of the fixes to nodes, by a model. **No fix has been tried.** `e2e/known/testdata/gone-phone-keeps-slot` shows it.

**How it showed.** With `--embeddings`, after a chat with tools and `logprobs` was abandoned, another waited 28.8 s in place of 0.3.

**Cause.** The cache guard gives a chat up only after its first event, which for such a chat is its last.

**What to try.** Free the slot, and keep only the guard.
