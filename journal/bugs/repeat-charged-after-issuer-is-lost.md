# A repeated request was charged again once its issuer had gone

**Found by** a model, which [left it](lost-replies-cost-quota.md) as a known issue.

**How it showed.** An issuer signed 32 tokens and crashed, and its reply was lost. The phone sent the same request to another, and the account paid 64.

**Cause.** Only the issuer that had signed a request knew it again. But its crash or cut is the likeliest reason for a repeat.

**Fix.** It tells its peers the request's hash and what it has signed, after the charge is final and before it replies. Blind signatures are deterministic, so whoever signs those entries again gives no new token.

**Weighed and dropped.** Telling the peers before signing would hide the wait, but a request that fails afterwards is refunded, and its repeat would then be free. Storing receipts at a planned stop misses crashes and cuts.

**Test.** `issuer.TestARepeatIsFreeAfterTheIssuerThatSignedItHasGone`.

**Costs, and what is left.** Each batch calls every other issuer of its region a second time, and waits up to 50 ms for one that is silent. Each issuer remembers the region's recent accounts, within the same bound on their number.
An issuer that [no peer has heard](../lost-data-that-stays.md) since it signed still costs the batch.
