# Numbers in earlier calls reached the model rounded

**Found by** an independent test of the clients and connectors, by a model. Script: `earlier-calls-numbers-rounded`.

**How it showed.** The model read its own call of 12345.67 as 12345.7, and 2^64-1 as -1.

**Cause.** llama.cpp parses a call's arguments, and its templates print a float with six digits.

**Fix.** A number that would be printed as another becomes a string, in earlier calls and in what a schema only shows: bounds that are not enforced, `default` and `examples`.

**What is left.** The model sees quotes around such a number. One in an `enum` or `const` must stay a number for the grammar, and so is shown rounded.

**Test.** `model.TestLlamaShowsTheModelEachNumberAsItWasWritten`.
