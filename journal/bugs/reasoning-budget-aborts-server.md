# A budget for reasoning aborts llama.cpp beside a grammar

**Found by** a model, while it tested the fix of [answer-loses-its-first-space](answer-loses-its-first-space.md), and an independent test, by a model.

**How it showed.** With `--reasoning-budget 3` and Qwen 3.5's template no node started, where `dd575e06` did. In both, a question with a grammar could crash a server that had a budget.

**Cause.** At the budget's end llama.cpp forces the closing mark's token, and aborts if the grammar forbids it there. It counts reasoning by the marks' own tokens, and a grammar goes by their letters.

**Fix.** The node's trials now reason about nothing, and prefer the mark's own tokens.
A user can still get the model to spell a mark in other tokens, or to open reasoning within the answer. So a request with the node's grammar gets no budget.
The chat endpoint always applies the budget, so a required call that only the server can read is refused.
Naming the closing token in the grammar was weighed, but an opening mark within the answer would still start the count.

**Cost.** With a schema, or tools that the node binds, only `max_tokens` limits the reasoning.

**Tests.** `model.TestANodeStartsUnderASmallBudgetForReasoning` and `TestAMarkInOtherTokensEndsNoLlamaThatHasABudget`.
