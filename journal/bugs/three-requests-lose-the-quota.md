# Three requests at once lost an account's quota

**Found by** an independent test of the stored core, by a model. Script: `three-requests-lose-the-quota`.

**How it showed.** 300 new accounts each asked three issuers at once. 5 to 13 got no token all day, and about 30 more got a false 429.

**Cause.** Each issuer won one vote on the only slot, and took it for another's. Where one did win, its peers asked for its credit before the yes had come, and took "none" as final.

**Fix.** Issuers that lose with some votes abandon their claims. A recount under all those owners shows that nobody won, and the slot is claimed under its next name.
A peer says that it is unsettled while it has a claim or a request open, and nobody refuses until all are settled. See [the decision](../exact-quota.md).

**Test.** `issuer.TestSimulatedIssuersSignExactlyTheQuota`, and `core.TestOnlyOneOwnerWinsAClaimAndAllTogetherAlwaysDo`.
