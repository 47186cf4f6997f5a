# Credit that was left while any shard was stopped never got a voucher

**Found by** an independent test of the ledger's changes, by a model.

**How it showed.** Accounts took 2 of 10 tokens while one shard of two was stopped for 4 s. Long after its return their issuer was paused, and 16 of 16 got no token from the others.

**Cause.** An issuer made no voucher unless every shard voted, and never looked at that credit again.

**Fix.** It draws the voucher's number on a shard that votes. If it finds none, it notes the account, and tries again once all do.

**Test.** `issuer.TestCreditBesideAStoppedShardGetsAVoucher`.
