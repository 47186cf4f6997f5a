# vLLM's parser dropped a mark that an answer quoted

**Found by** an independent test, by a model.

**How it showed.** Under `--reasoning-parser glm45`, 20 answers of 40 finished as `Close it with  and go on.`

**Cause.** That parser drops each `</think>`, and the manual told operators to give it. `qwen3` drops a quoted one if a pause merges it into one event with the real one.

**Fix.** The node does not start with any parser where it can part the reasoning itself.
A first fix had the model quote the mark at the start, and refused a parser that dropped it. `qwen3` passed that sample, since no start can force a merge.
Without a parser, a choice that begins with a line break was rejected: the grammar let the model skip the template's own line breaks, and the reader took the answer's for one of those. Under a pattern, grammar or choice they are now required.

**Tests.** `model.TestANodeStartsOnVLLMOnlyIfReasoningIsPartedAndTheAnswerKept` and `TestAQuotedMarkStaysInAMergedEvent`. The real vLLM's cases now run with no parser for reasoning.

**Cost.** A release with such a parser must drop that option, and vLLM then tokenizes each prompt twice. A template with several marks, or one that never shows reasoning, still needs a parser, which nothing checks.
