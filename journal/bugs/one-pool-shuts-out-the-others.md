# One full or dead pool shut out the others

**Found by** an independent test of the request path, by a model. Script: `one-pool-shuts-out-the-others`.

**How it showed.** With a pool of 9 seats full, 53 of 56 questions to an idle pool of 3 were `busy`. A dead pool did the same, and a small dead pool cost a question all its redraws.

**Cause.** Gateways counted all seats together, and relays refused before any pool was named.

**Fix.** Each pool has its own census, shortage and cold start. Relays refuse only when every pool is full. Otherwise they mark their views, and a phone asks a gateway for room before it draws: see [the decision](../judged-once.md#pools). The script now fails 0 of 36.

**Tests.** `world.TestAFullPoolRefusesOnlyItsOwnQuestionsAndBeforeTheirDraws`, its twin for a dead pool, and `TestASmallDeadPoolCostsNoRedraw`.

**Costs.** While any pool is short, every new question in its region takes one more round trip. Phones of earlier releases do not ask, so a full pool beside an idle one refuses them only at their seats.

**Bugs of the first fix.** An independent test of it, by a model, had a full pool's refusals mark the whole region as lost. Now it is lost for that model alone: `world.TestADeadPoolSendsOnlyItsOwnQuestionsToAnotherRegion`.
And any phone that had met busy nodes was held before its next draw, so refusals in `overload.json` took 3.7 s at p99. As before, only a device with several questions in flight is.
