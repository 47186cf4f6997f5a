# An account lost far more of its quota than 15 tokens

**Found by** an independent test of the ledger, by a model. Script: `quota-stranded-by-parallel-requests`.

**How it showed.** 125 requests at once, and then a restart, cost up to 451 tokens.

**Cause.** Each request that found no credit bought a slot of its own.

**Fix.** A request buys only what the spends under way will not cover.

**Test.** `issuer.TestRequestsThatComeTogetherLeaveLessThanASlot`.

Letting one request of an account buy at a time was simpler, and would have held a shared account to one request for each spend's wait.

**See also** [busy-issuer-forgets-credit](busy-issuer-forgets-credit.md), [planned-restart-loses-credit](planned-restart-loses-credit.md), [ledger-pause-loses-quota](ledger-pause-loses-quota.md).
