# Each level of `allOf` doubled a tool in the prompt

**Found by** an independent test of the clients and nodes, by a model. Script: `nested-allof-doubles-the-prompt`.

**How it showed.** Five levels, in 800 bytes, did not fit in the context. It was a regression from [the merge](allof-forces-the-answer.md).

**Cause.** The model was shown the original beside the merge, and the original's inner levels were merged again.

**Fix.** [Flattening](allof-makes-any-value-an-object.md) keeps every keyword in the merge, so no original is needed. A long part that is needed twice becomes a definition. The five levels take 659 tokens of one letter, as many as with no `allOf`.

**Test.** `chat.TestNestedMergesStaySmall`.
