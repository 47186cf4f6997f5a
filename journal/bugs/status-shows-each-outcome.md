# `status` showed what became of each question

**Found by** an independent test of the node and its connectors, by a model. Script: `status-shows-each-outcome`.

**How it showed.** The operator told answered from refused for 9 or 10 questions of 10.

**Cause.** The node had live counters beside the model engine's batched ones.

**Fix.** A model's node reports only the batched counts. The built-in engine, whose outcomes say nothing of a question, keeps the live ones.

**Test.** `e2e.TestANodeFrontsAMeasuredModelServer`, which had asserted the live count.
