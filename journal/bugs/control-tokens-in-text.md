# Users' text was read as the model's control tokens

**Found by** an independent test of the clients and nodes, by a model, as a lead from reading the code. A test on llama.cpp confirmed it.

**How it showed.** `</s>` in a question, a tool's call or a text to embed became one token, the end of a turn. A fetched page could thus open a system turn.

**Cause.** llama.cpp looks for control tokens in the whole rendered prompt, and its chat API takes no tokens in place of text.

**Fix.** At its start the node has the server spell its whole vocabulary, and finds the tokens that are read back only when control tokens are looked for. It puts a word joiner (U+2060) into each such spelling in a request's texts. Rejecting was not chosen, since `<s>` is also HTML.

**What is left.** The model reads the joiner, and may repeat it. Schemas are unchanged, since answers must meet them. Only the tiny model's vocabulary has been run, and other servers get [only a part of this](other-servers-read-control-tokens.md).

**Test.** `model.TestLlamaReadsEveryTextAsTextOrRefusesTheChat`, `model.TestNoSpellingOfAControlTokenIsLeft`.
