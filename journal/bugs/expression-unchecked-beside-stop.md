# An answer to a pattern went unchecked beside `stop` or reasoning

**Found by** reading, and shown by an independent test, by a model.

**How it showed.** `12` passed for `\d+\.\d mg` under a `stop` of `.`, and `No.` for 20 to 80 letters after reasoning.

**Cause.** The node skipped the check with `stop`, which may end an answer anywhere. It also skipped it after reasoning, since llama.cpp had applied the pattern to reasoning and answer together.

**Fix.** A finished answer must match whole, whatever ended it. The node's grammar binds only what follows the reasoning.

**Cost.** An app that ends its pattern with its own stop string gets `rejected`, and must take that out of the pattern.

**Tests.** `model.TestAStopExcusesNoAnswerFromItsPattern` and `TestAGrammarLeavesAModelItsReasoning`.
