# A gateway with no ledger got no resumes

**Found by** an independent test, by a model. Script: `ledger-outage-blocks-resumes`.

**How it showed.** While the ledger had no quorum, a pause of 3 s on the phones' link broke 68 of 68 answers.

**Cause.** Such a gateway calls itself unfit, and relays sent an unfit gateway nothing. A resume or a cancel spends no token.

**Fix.** For a request of that size a relay uses any gateway that it hears, whatever makes that unfit or stalled. It prefers one that reaches the nodes, and then a fit one.

**Tests.** `world.TestAResumeNeedsNoLedger` and `relay.TestGatewaysThatMayLackANodeAreUsedLast`.
