# A stop string ended the reasoning, so there was no answer

**Found by** an independent test, by a model.

**How it showed.** With a `stop` of one or two line breaks, a model that reasons gave `empty-answer`.

**Cause.** The node searched the model's raw text, before it parted the reasoning. A test expected that order, which is llama.cpp's own.

**Fix.** The search comes after the reasoning has been moved out. The node may so end an answer at any event, and with a `stop` each event now carries the count of tokens.

**Tests.** A case in `model.TestAnAnswerIsWhatLlamasModelWrote`, on real llama.cpp. `TestStopsAndReasoningDoNotDependOnWhereTokensEnd` keeps its 20,000 seeds, and now expects all of the reasoning.
