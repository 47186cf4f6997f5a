# vLLM's parser dropped a mark that an answer quoted

**Found by** an independent test, by a model.

**How it showed.** Under `--reasoning-parser glm45`, 20 answers of 40 finished as `Close it with  and go on.`

**Cause.** That parser drops each `</think>`, and the manual told operators to give it.

**Fix.** At its start the node has the model quote the mark, and refuses a parser that drops it three times in a row. The manual now says to give no parser where the node can part the reasoning.
A first sample had reasoning turned off, and passed: the parser is then not in the way.

**Tests.** `model.TestANodeStartsOnVLLMOnlyIfReasoningIsPartedAndTheAnswerKept`. `TestKnownIssueAParserDropsAQuotedMarkFromAMergedEvent` is expected to fail.

**Cost.** A release with such a parser must drop that option. `qwen3` still starts, though it drops a quoted mark if vLLM merges it into one event with the real one.
