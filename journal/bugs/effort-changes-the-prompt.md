# The node checked another prompt than the one that an effort gave

**Found by** an independent test, by a model.

**How it showed.** With `reasoning_effort: "high"` and reasoning off by default, the reasoning came as the answer. Under a template that skips system messages at the effort `low`, the model read 13 tokens of 219.

**Cause.** The node had vLLM render a chat without its effort, since vLLM refuses one that it does not know. It also asked again without a refused effort, and kept what it had learned of the first prompt.

**Fix.** An effort that vLLM does not know is dropped at once. Every rendering has the request's effort, and if the model refuses that, the whole try begins again.

**Tests.** `model.TestReasoningThatAnEffortTurnsOnIsPartedFromTheAnswer` and `TestAMessageThatIsLeftOutOnlyUnderAnEffortOfReasoningIsCaught`.
