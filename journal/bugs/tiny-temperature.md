# A temperature near 0 gave the unlikely answer, or ended the node

**Found by** an independent test, by a model.

**How it showed.** go-openai cannot send 0, and tells apps to send 1e-45. llama.cpp then said "Take it." ten times in ten, where its model preferred "Do not take it." by seven to one. In JSON mode it aborted.

**Cause.** The node passed on any temperature from 0 to 10. The logits overflowed.

**Fix.** `ranges.Server.Fit` sends 0 for a temperature under 0.00001, and for such a `top_p`, which vLLM refused at 0. [The ranges of requests](../ranges-of-requests.md) has the rest.

**Tests.** `ranges.TestAServerGetsOnlyValuesInItsRanges`, `model.TestNoLongWordOrDeadEndAbortsLlama`, and the ends of each range in `e2e.TestOddRequestsEndNoLlama`.
