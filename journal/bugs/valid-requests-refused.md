# A nullable range was refused as empty

**Found by** an independent test that replayed public reports about model servers, by a model. Script: `nullable-range`.

**How it showed.** A nullable number between 0 and 1 was an "empty range".

**Cause.** Every type but the string `number` was taken for an integer.

**Fix.** Only integers get integer bounds.

**Test.** `chat.TestOrdinarySchemasPass`.

**See also** [whole-logprobs-with-tools](whole-logprobs-with-tools.md), [deep-schema-panics](deep-schema-panics.md).
