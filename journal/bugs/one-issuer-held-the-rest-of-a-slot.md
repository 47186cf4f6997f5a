# A removed or silent issuer took the rest of a quota along

**Found by** two independent tests, by a model.

**How it showed.** After an issuer was removed by the manual, 6 of 12 users got 4 of their 16 questions, and then `quota-exceeded`. With one issuer of three paused, 8 of 24 accounts with a quota of 10 got nothing after two questions.

**Cause.** What a request left of a slot of 16 tokens lay in that issuer's memory, and passed only to its own next run.

**Fix.** It becomes a voucher in the ledger, of which two peers have a copy. See [the design](../vouchers.md).

**Test.** `issuer.TestARemovedIssuerTakesNoQuotaAlong` and `TestASilentIssuerHoldsBackNoQuota`.

**Costs, and what is left.** One more claim for each request that leaves part of a slot. A voucher waits while its shard is stopped, which credit in memory did not.
