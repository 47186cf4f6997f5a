# Each conditional rule doubled a tool

**Found by** an independent test of [the flattening of schemas](allof-makes-any-value-an-object.md), by a model. It was a regression from that fix. Script: `conditions-double-a-tool`.

**How it showed.** A tool with five rules, each a union of two, did not fit in the context. With ten, an answer's schema was too intricate.

**Cause.** Unions beside each other were all multiplied out.

**Fix.** A tool's value opens its first union, and an answer's opens further ones up to 16 members. The rest are only shown, and their properties can be written. The five rules take 2,387 tokens of one letter, against 1,068 before any flattening.

**Cost.** The server does not enforce those unions. An answer or a `strict` call that breaks one is `rejected`, and another call passes as it is.

**Test.** `chat.TestRulesBesideEachOtherDoNotMultiply`.
