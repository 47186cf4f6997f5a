# An issuer that had just started called a quota used up

**Found by** an independent test of [a fix](../whole-quota.md), by a model. It was never released.

**How it showed.** On the real programs, with a planned restart of each issuer in turn, a quota of 10 gave 8 answers and then `quota-exceeded`.

**Cause.** The log tells an issuer of its peers once a second. Until then it had nobody to ask for credit, and it remembered that refusal for 10 s.

**Fix.** For its first 3 s it waits for that list before it refuses. The wait is bounded, so that an issuer that the log cannot call still says when a quota has ended.

**A second cause.** Two runs of 8 still gave 8 answers. An issuer also remembered a refusal for 10 s when the peer with the credit had not answered. It now does so only if every peer has.

**What is left.** While the issuer that holds an account's credit is away, up to 15 tokens count as used: the phone gets 429, and `QuestionsLeft` is 0 until it asks again.
A 503 would be true there. But for as long as one issuer was dead, every account at the end of its quota would be told of an outage.

**Tests.** `issuer.TestAnIssuerThatHasJustStartedStillGetsItsPeersCredit`, `TestCreditIsHadAgainAsSoonAsItsIssuerIsBack`, `TestKnownIssueAnAbsentIssuersCreditCountsAsUsed`.

**Since then.** [The rest is fixed](doubt-was-quota-exceeded.md).
