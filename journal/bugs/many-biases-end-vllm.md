# One request with 1,025 biases ended two vLLM nodes of three

**Found by** an independent test, by a model.

**How it showed.** So did 128 `stop_token_ids` beside `min_tokens`.

**Cause.** The allow-list took 2,048 biases. vLLM checks its own limits only inside its worker, which dies. [The node did not see that crash](vllm-crash-unseen.md), so the question went on.

**Fix.** `ranges.VLLM` allows 1,024 biases, and 96 stop tokens beside `min_tokens`, which leaves 32 for the model's own.

**Tests.** `ranges.TestAServerGetsOnlyValuesInItsRanges`, and the odd requests of `e2e.TestRealVLLM`.
