# An account lost far more of its quota than 15 tokens

**Found by** an independent test of the ledger, by a model. The losses at a restart and in a pause were already known.

| How it showed | Cause | Fix | Test, in package `issuer` |
|---|---|---|---|
| 125 requests at once, and then a restart, cost up to 451 tokens | Each request that found no credit bought a slot of its own | A request buys only what the spends under way will not cover | `TestRequestsThatComeTogetherLeaveLessThanASlot` |
| After 263,000 other accounts, one got 1 token of 16 | Credit went with the tally that was evicted | It moves to a compact table for the rest of the day | `TestABusyIssuerKeepsAnAccountsCredit` |
| Five planned restarts cost 75 | Credit was only in memory | A planned stop stores it | `TestCreditOutlastsAPlannedStopAndIsGivenOnce` |
| A 3 s pause of the ledger cost 256 | The spends were given up after a second, and the replicas then stored them | They outlast their request, and a late yes becomes credit | `TestAYesThatComesTooLateIsKeptAsCredit` |

A plain file of credit would let an old disk sign more than the quota. So the file has a random name, which the next run must spend in the ledger first.
Letting one request of an account buy at a time was simpler, and would have held a shared account to one request for each spend's wait.

**What is left.** A crash loses an account's credit, and a pause of over six seconds the slots under way.

**Costs.** Up to 30 bytes of memory for each account with credit, by arithmetic. While an issuer is stopped, its disk has a hash of each such account and the day.
