# The model never saw `functions`

**Found by** an independent test that replayed public reports about model servers, by a model. Script: `functions-unseen`.

**How it showed.** `functions` added no token to the prompt, where `tools` added 239.

**Cause.** The allow-list took OpenAI's older fields, and nothing translated them.

**Fix.** They become tools, and are answered in their own form.

**Test.** A case of `model.TestLlamaHeedsOrRefusesEveryField`, which came of trying [every field](fields-ignored.md).
