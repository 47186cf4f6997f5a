# A tool's plain text was rejected as nested JSON

**Found by** an independent test, by a model, of [the bound on nesting](nesting-crashes-servers.md). No release had it.

**How it showed.** A result with 288 lines such as `[0, 1)  3` was `rejected`.

**Cause.** The node counted the open brackets of any result that began with one.

**Fix.** It parses a result as JSON, as a server would, and stops at the first error.

**Test.** `model.TestAResultThatIsNoJSONMayHaveAnyBrackets`.
