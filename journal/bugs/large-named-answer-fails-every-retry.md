# A large named answer failed at every retry, or came from another region

**Found by** an independent test, by a model. Scripts: `large-named-answer-fails-every-retry`, `trimmed-named-answer-fails-each-retry`, `reread-named-answer-loses-region`.

**How it showed.** After a named answer of 6.7 MiB, 8 of 8 calls for it failed on a sound fleet, and spent 32 tokens. Four reads in a row of 2 MB lost the region for 6 of 6 devices.

**Cause.** The node counted padding, which adds a quarter, against its 8 MiB. It then dropped the answer's start, and refused each paid envelope under the same secret. Its limit on resumes said `overloaded`, which the phone counted against the region.

**Fix.** A named answer may take 10.5 MiB with its padding. A paid envelope replaces an answer that has lost its start. For a node of v0.7, the phone takes a new secret once a paid envelope is refused under an inherited one. A gateway's sealed `overloaded` for a held answer is no miss of the region's.

**Tests.** `scenario.TestALargeNamedAnswerIsReadAgainOrCostsOneToken`, `scenario.TestReadingAnAnswerOftenLosesNoRegion`.

**Costs.** At a node of v0.7 the retry takes two tokens.

**See also** [the design](../one-way-for-each-rule.md).
