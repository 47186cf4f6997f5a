# With other servers, a template can drop a message, and text can be a control token

**Found by** a model, as what the fixes for [templates](template-drops-messages.md) and [control tokens](control-tokens-in-text.md) had left.

**Cause.** Both fixes use llama.cpp's own paths. Only spellings like `<|end|>` are escaped for every server.
vLLM gets no other escaping, and no check of its template. conda-forge had no build of it for a CPU, and code that was never run could keep every node from starting.

**Test.** `model.TestKnownIssueOtherServersGetControlTokensAsTheyAre` is expected to fail.
