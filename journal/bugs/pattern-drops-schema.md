# A `\d` in a pattern made llama.cpp drop the whole schema

**Found by** a model, while it ran the allow-list against llama.cpp for the entry on ignored fields. An independent test, by a model, found the same in the same hour.

**How it showed.** With `\d`, `\w`, `\-` or `\/` in a schema's or tool's pattern, or in a grammar, the answer had status 200 and no constraint at all. So did a `maxLength` of 5,000, a grammar with no `root`, or with a line that starts with `|`. A `number` between 1 and 2 was answered with 777777E43.

**Cause.** llama.cpp copies escapes into GBNF, fails to parse that, and samples freely. It has no rule for the range of a `number`.

**Fix.** Patterns and grammars are parsed with `regexp/syntax` and written again with classes of code points alone. Inside a schema, quotes and backslashes are written as JSON has them, and a bound over 1,000 is hidden from the server. Since no list of such faults can be whole, the node also checks each finished answer against its schema or expression, and rejects one that does not fit. The checker is written here because the node may link no further module.

**Cost.** A stream that does not fit fails after its text has been shown. The model sees a tool's pattern in its plain spelling.

**Test.** `model.TestLlamaHeedsOrRefusesEveryField`, `chat.TestAPatternMeansTheSameInItsPlainSpellings`, `chat.TestASchemaAdmitsOnlyWhatMeetsIt`, `chat.FuzzSchema`.
