# A model whose tokens hold several digits had a call's number changed

**Found by** an independent test, by a model, as a lead with artificial tokens. It was then shown with tokens of up to three digits, the shape that gpt-oss's have.

**How it showed.** On real llama.cpp, under gpt-oss's template and with a scripted model, a strict tool's `2e-05` arrived as `2e-4`, the model's second choice, with status 200. `0.123456789012345678` lost its last three digits. Streams did the same. No trained model was tried.

**Cause.** Where llama.cpp makes a call's grammar, it allows no digit after an exponent's leading zero, and none after the sixteenth. [The node's check](grammar-changes-values.md) took a model to write one digit at a time, and so to stop right at the limit.
But the grammar forbids a whole token. With `05` forbidden any exponent may follow, and a number stops up to two digits short of the limit.

**Fix.** At its start the node has the server tokenize some digits. If they come in groups, a call fails if a number has any exponent, or 14 digits in a row. Fifteen would do for a tokenizer that groups from the left, but not for one that groups from the right.
Models that write single digits lose nothing.

**Cost.** With gpt-oss, a call that holds `1e-5` or 14 digits is now `rejected` even if it is as the model meant it. The text alone cannot tell.

**Not chosen.** A wider grammar: the server copies only a text's pattern into its own, and has one rule for all numbers.

**Tests.** `model.TestANumberInThePlaceOfAForbiddenGroupOfDigitsFailsTheCall` and `TestAModelThatWritesSingleDigitsKeepsItsExponentsAndLongNumbers`.

**What is left.** A tokenizer with tokens of over three digits could still have a number of over 16 digits cut.
