# A chat with tools and `logprobs` was refused

**Found by** an independent test that replayed public reports about model servers, by a model. Script: `whole-logprobs-with-tools`.

**How it showed.** Such a chat got status 400.

**Cause.** The node always streamed, and llama.cpp refuses that pair in a stream.

**Fix.** That pair is not streamed from llama.cpp.

**Test.** `model.TestLlamaHeedsOrRefusesEveryField`.
