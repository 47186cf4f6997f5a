# The mobile binding took a bare `[DONE]` for a finished chat

**Found by** a model, while it fixed [cut-answer-passes-for-whole](cut-answer-passes-for-whole.md).

**How it showed.** In the binding, and so in Kotlin, a chat ended as whole though no event had given a `finish_reason`.

**Cause.** It took `[DONE]` for the end.

**Fix.** Such a chat is `interrupted`.

**Test.** In `mobile`,
the table of a chat's endings expected success for a bare `[DONE]`, and expects `interrupted`.
