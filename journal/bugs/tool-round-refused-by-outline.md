# Some templates refuse a plain round of tools

**Found by** an independent test of the fixes to nodes, by a model. **No fix has been tried.** `e2e/known/testdata/tool-round-refused-by-outline` shows it.

**How it showed.** Under Mistral Nemo's rules, a round of tools with a system message was `rejected`. Earlier it was answered without that text.

**Cause.** White space counts as words, and nothing moves system text into a user's message.

**What to try.** Do both.
