# A forced tool gave a call of another

**Found by** an independent test that replayed public reports about model servers, by a model. Script: `forced-tool-ignored`.

**How it showed.** `tool_choice` named one tool, and the answer called another, with status 200.

**Cause.** llama.cpp reads the object form of that field as "auto".

**Fix.** The server gets that tool alone, and a call is required. The node enforces that on the answer.

**Test.** A case of `model.TestLlamaHeedsOrRefusesEveryField`, which came of trying [every field](fields-ignored.md).
