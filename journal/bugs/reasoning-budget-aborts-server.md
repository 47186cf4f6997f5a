# A budget for reasoning aborts llama.cpp beside a grammar

**Found by** a model, while it tested the fix of [answer-loses-its-first-space](answer-loses-its-first-space.md).

**How it showed.** With `--reasoning-budget 3` and Qwen 3.5's template no node started, where `dd575e06` did. In both, a question with a grammar could crash a server that had a budget.

**Cause.** At the budget's end llama.cpp forces the closing mark's token, and aborts if the grammar forbids it there. It counts reasoning by the marks' own tokens, and a grammar goes by their letters.

**Fix.** The node's trials now reason about nothing, and prefer the mark's own tokens.

**What is left.** A user who gets the model to spell the mark in other tokens can still crash such a server.
Leaving the budget out beside a grammar would stop that, but tools and schemas would then lose the release's budget in plain use. Naming the token in the grammar would still let an opening mark within the answer start the count. Neither was built.

**Tests.** `model.TestANodeStartsUnderASmallBudgetForReasoning`. `TestKnownIssueAMarkInOtherTokensEndsALlamaThatHasABudget` is expected to fail.
