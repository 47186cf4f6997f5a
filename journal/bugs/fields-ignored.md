# Fields were accepted and then ignored

**Found by** an independent test that replayed public reports about model servers, by a model. The rest came from running the whole allow-list against llama.cpp while fixing those. Script: `constraint-ignored`.

**How it showed.** JSON mode and `structured_outputs` gave free text. Also without effect: `repetition_penalty`, `reasoning_effort`, `verbosity`, `min_tokens`, `stop_token_ids`, `parallel_tool_calls`, an empty schema, a second constraint, tools beside a schema, tools under a template with no place for them, and biases on missing tokens. `max_tokens` 0 meant no limit, and `max_completion_tokens` -1 overrode it.

**Cause.** The allow-list is the union of three APIs, and the node passed it on unchanged. Servers skip what they do not know.

**Fix.** The node translates each request for its server (`model/dialect.go`, `model/llama.go`), and rejects what has no form there. What a chat template shows is learnt at the start, by rendering pairs of chats. A required call, and a single one, are enforced on the answer: with `parallel_tool_calls` false, llama.cpp still wrote a second.

**Cost.** Requests that were answered without their meaning are `rejected`. The few rules for vLLM follow its documented API, and have not been run against it.

**Test.** `model.TestLlamaHeedsOrRefusesEveryField`, which also fails for any field of `chat.Request` that it has not tried.

**See also** [forced-tool-ignored](forced-tool-ignored.md), [functions-unseen](functions-unseen.md).
