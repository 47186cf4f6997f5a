# Valid requests were refused, and a deep schema panicked

**Found by** an independent test that replayed public reports about model servers, by a model; the panic by an independent test of the node and its connectors, by a model.

**How it showed.** A nullable number between 0 and 1 was an "empty range". A chat with tools and `logprobs` got 400. A tool nested exactly 9,997 deep panicked `RoundTrip`.

**Cause.** Every type but the string `number` was taken for an integer. The node always streamed, and llama.cpp refuses that pair in a stream. The Responses API encoded a schema one level deeper before any check.

**Fix.** Only integers get integer bounds. That pair is not streamed from llama.cpp. A schema's depth is bounded as it is read.

**Test.** `chat.TestOrdinarySchemasPass`, `model.TestLlamaHeedsOrRefusesEveryField`, `openai.TestNoSchemaIsTooDeepToRefuse`.
