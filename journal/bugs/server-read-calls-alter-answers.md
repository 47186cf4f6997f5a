# llama.cpp alters answers whose calls only it can read

**Found by** a model, while it wrote [the node's own grammar](../own-grammar.md).

**How it showed.** A model that meant `"mg\/ml"` was made to write another text. "The sign is <" lost its `<`, and a text between tags its first space.

**Cause.** The server's grammar for a text lacks the escape `\/`. Its parser drops what might have begun a mark, and trims.

**Fix, in part.** The server copies a schema's pattern into its grammar as it is. So where a template writes JSON, the schema that hides a tool's own now gives texts a pattern with that escape.
The server follows only the root's reference and has no pattern for names, so names and lists within lists still lack it. A schema that refers only to itself would reach those lists, but would let the arguments be no object.

A stream now also names the token of each piece of text. If the last token before the end of the turn has come only in part, as ` <` does, the answer is `rejected`.
A given start that ends like a mark is rejected too: the server held that ending back, and then sent it as the model's own words.
Our first rule for that took any last word with a bracket, and an independent test, by a model, found `LDL is <100` rejected. It now looks at what follows the bracket.

**Cost.** About 310 more characters of prompt for each tool, under templates that show the whole schema. Each event from the server is about 500 bytes longer.

**Failed attempts at the rest.** To mend or fail such an answer, the node needs the model's own text beside the parsed one.

| Attempt | Outcome |
|---|---|
| Do not stream | The whole answer drops the ending too |
| Stream from `/completion`, and have the server parse that text as a prefilled answer with `echo` | Tried by hand on five public templates. It read the calls of Mistral NeMo and Gemma 4. It failed LFM2.5's, took gpt-oss's for words, and gave MiniCPM5's trimmed and unfinished. It would also leave every call with no grammar. Not built |
| Have the stream carry the model's text, with `verbose` and `return_tokens` | Tried on the real server. A token that the parser holds back whole gets no event, so only the count of tokens shows it |
| Fail an answer by that count alone | A closing mark such as `</response>` shows the same gap, so every answer of such a model would fail. Not kept |
| Put back the white space that the first token has lost | The stream shows it only if that token has words too. An indentation is mostly a token of its own, which gets no event. And some tokenizers begin every answer with a space, so an error would fail them all. Not built |

**Tests.** `model.TestLlamasOwnGrammarAllowsAnEscapedSlash`, `TestAnAnswerWhoseLastTokenLlamaHasCutFails` and `TestAClosingMarkThatBeginsWithinATokenIsNoLoss`. `TestKnownIssueLlamaAltersAnswersWhoseCallsOnlyItCanRead` shows four faults that are left. An answer with `logprobs` does not stream, and is not watched.

**Since ended** by [a refusal](../unread-calls-are-refused.md), whose test took the place of those for the rest of this bug.
