# An answer named a release that had not written it

**Found by** an independent test, by a model. Script: `answer-names-next-release`.

**How it showed.** In a rollout with `overlap`, an old node was paused just after it handed over. It wrote 2 of 131, 6 of 126 and 10 of 181 answers whose details and receipts named the next release.

**Cause.** The phone sealed one secret to both nodes, and reported its last seal.

**Fix.** The answer's head has the ID of the key that opened the envelope, and the phone reports that seal. A node of v0.7 sends none. So a second release gets the same secret only while the first may be running the question, and an answer that then names no key is asked again under a new one.

**Tests.** `scenario.TestAnAnswerNamesTheReleaseThatWroteIt`.

**Costs.** 25 bytes in each answer's head. Between two releases of v0.7, such a question runs once more, for one more token.

**See also** [the design](../one-way-for-each-rule.md).
