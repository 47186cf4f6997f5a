# An answer lost its first white space under a template with reasoning

**Found by** a model, while it fixed [streamed-ending-is-lost](streamed-ending-is-lost.md).

**How it showed.** The model wrote four spaces and `return x`, and the app got no spaces.

**Cause.** llama.cpp's chat endpoint passes over white space where reasoning may stand, even when it parts none. It always sets its own parser, so no field of a request changes that.

**Fix.** Where the node reads the marks itself, the server renders the chat and `/completion` goes on from that prompt. The node passes on what the chat endpoint would have: photos and recordings, the marks that are control tokens, the start of a prefilled answer, and `--reasoning-budget`.
A first version also let GLM 4.5's own line break after `</think>` through, and missed releases with `--reasoning-format none`.
Of 28 public templates on a tiny model, 24 kept the indentation, three always reason first, and gpt-oss does not start with random weights.

**Cost.** The server renders each such chat once more, and so gets its photos twice. An answer now begins with any white space that its model wrote.

**What is left.** Beside tools whose calls [only the server can read](server-read-calls-alter-answers.md), the chat endpoint still answers.

**Tests.** In `model`: `TestAnAnswerKeepsItsFirstIndentation`, `TestARenderedChatIsAnsweredAsTheChatIs`, `TestWhiteSpaceThatEndsAMarkIsNoPartOfTheAnswer` and `TestAMarkThatIsAControlTokenPartsReasoningFromTheAnswer`.
