# llama.cpp alters answers whose calls only it can read

**Found by** a model, while it wrote [the node's own grammar](../own-grammar.md).

**How it showed.** A model that meant `"mg\/ml"` was made to write another text. "The sign is <" lost its `<`, and a text between tags its first space.

**Cause.** The server's grammar for a text lacks the escape `\/`. Its parser drops what might have begun a mark, and trims.

**Fix, in part.** The server copies a schema's pattern into its grammar as it is. So where a template writes JSON, the schema that hides a tool's own now gives texts a pattern with that escape.
The server follows only the root's reference and has no pattern for names, so names and lists within lists still lack it. A schema that refers only to itself would reach those lists, but would let the arguments be no object.

**Cost.** About 310 more characters of prompt for each tool, under templates that show the whole schema.

**Failed attempts at the rest.** To mend or fail such an answer, the node needs the model's own text beside the parsed one.

| Attempt | Outcome |
|---|---|
| Do not stream | The whole answer drops the ending too |
| Stream from `/completion`, and have the server parse that text as a prefilled answer with `echo` | Tried by hand on five public templates. It read the calls of Mistral NeMo and Gemma 4. It failed LFM2.5's, took gpt-oss's for words, and gave MiniCPM5's trimmed and unfinished. It would also leave every call with no grammar. Not built |
| Fail an answer whose last tokens brought no text | Weighed only. The server sends the space of the token ` <`, so that case would pass, and a sound answer that ends in a control token would fail |

**Tests.** `model.TestLlamasOwnGrammarAllowsAnEscapedSlash`. `TestKnownIssueLlamaAltersAnswersWhoseCallsOnlyItCanRead` shows the three faults that are left.
