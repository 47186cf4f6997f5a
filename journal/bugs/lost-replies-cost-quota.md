# Lost replies cost quota

**Found by** earlier tests, and [left](long-pause-costs-a-batch.md) as a known issue. Script: `known-J36-quota-is-inexact`.

**How it showed.** A pause of the ledger under a request cost 256 of 2,000 tokens. With a quota over 1,024, a request that was sent again was charged again: two phones that repeated each request got 976 answers of 2,000.

**Cause.** The ledger could not tell an issuer's own spend from another's. Credit that a peer handed over was lost with the reply, and so was all that a planned stop had stored. Repeats were recognised only for small quotas, and only an account's last request.

**Fix.** Slots and the stored file are claimed under an owner, which may ask again. Credit moves as running totals. Issuers ask one another about every request, and know an account's last eight. See [the decision](../exact-quota.md).

**What was left.** A phone's repeat was charged again if the issuer that signed it had restarted, or did not answer in 50 ms. That was [fixed later](repeat-charged-after-issuer-is-lost.md).

**Test.** `issuer.TestASpendThatIsGivenUpCostsNoQuota`, `TestLostSpendsCostNoQuota`, `TestLostRepliesCostTheDefaultQuotaNothing`, and `TestSimulatedIssuersSignExactlyTheQuota`.
