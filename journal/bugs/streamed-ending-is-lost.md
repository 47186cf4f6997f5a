# An answer lost its last letters

**Found by** an independent test of the model's answers, by a model. Script: `streamed-ending-is-lost`.

**How it showed.** At its limit, with `stop: ["END"]`, "Take vitamin E" came with no E. The choice `<` was `empty-answer`. With tools, "The sign is <" lost its `<` and said `stop`.

**Cause.** llama.cpp holds back whatever may begin a stop string, `<think>` or `<tool_call>`, and does not stream it when the answer ends there. The node always streams.

**Fix.** The server is left nothing to hold back. The node applies stop strings, and parts reasoning from the answer wherever a trial at its start shows that it gets the marks. It [reads calls itself](../own-grammar.md) too.
Each of these passes on what it holds when the answer ends. [The options, the cost and what is left](../reading-the-models-text.md).

**Tests.** `model.TestAnAnswerIsWhatLlamasModelWrote` compares 15 answers, streamed and not, with what the model was made to write, and their log probabilities and counts with the same server asked directly.
`model.TestStopsAndReasoningDoNotDependOnWhereTokensEnd` tries 20,000 seeded texts.
