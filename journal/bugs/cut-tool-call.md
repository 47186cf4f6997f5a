# A cut tool call passed for a finished one

**Found by** an independent test that replayed public reports about model servers, by a model. Script: `cut-tool-call`.

**How it showed.** The limit of tokens cut `{"mg":100}` to `{"mg":10`, and the answer ended as finished in a chat, a stream and a Response.

**Cause.** The node trusted the server's finish reason. vLLM is reported to say `tool_calls` for any stream that has begun a call.

**Fix.** The node gathers every answer, streamed or not, and judges its end in one place. Calls at the limit of tokens end as `length`, even if they parse, since a second call may be missing. Arguments that are not JSON below the limit, as after a `stop` string, are `truncated`.

**Cost.** A call that ends exactly at the limit is reported as `length`. The node holds a copy of a streamed answer until it ends.

**Test.** `model.TestCallsAreWholeAndApartOrTheAnswerIsNotFinished`.
