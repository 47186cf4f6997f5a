# A question at midnight made Status say all day that none was left

**Found by** an independent test of [a fix](../whole-quota.md), by a model. It was never released.

**How it showed.** With a quota of 50, a phone met the end of its quota just after its own midnight. Six hours later `QuestionsLeft` was 0, and 50 questions were then answered. An app that disables its button at 0 would have locked its user out.

**Cause.** The phone dated what issuers said by its own clock. Their day goes by the witnesses' time, which is always a little behind.

**Fix.** `Blindlot-Quota` names its day. A 429 in the first 15 minutes of the phone's day counts for the day before, unless an issuer has named the new one.

**What is left.** A device whose first word of a day is a true 429 in those minutes says that the whole quota is left, until its next refusal.

**Test.** `issuer.TestWhatIssuersSayAroundMidnightDoesNotCountForTheNewDay`.

**Since then.** [The rest is fixed](refusal-after-midnight-counts-for-yesterday.md).
