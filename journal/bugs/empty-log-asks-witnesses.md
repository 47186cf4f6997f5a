# A new fleet often never started on busy cores

**Found by** a model that was starting fleets for other tests, an hour after [fresh checkpoints](../fresh-checkpoints.md) came in. No release had it.

**How it showed.** In 6 of about 17 starts the log stayed empty. Witnesses answered 400, and the term changed every few seconds.

**Cause.** A new shard asks for a fresh checkpoint while the first keys are still being made. The leader then sent the witnesses an empty request. It took their refusals for an outage, backed off, and handed over to a peer that did the same.

**Wrong guess.** Two end-to-end tests had already failed so, on overloaded cores. Their logs also showed that making the keys had timed out, and they passed alone, so the handovers beside those lines were not followed up.

**Fix.** An empty log leaves such calls waiting until it has an entry.

**Test.** `log.TestACallOfAnEmptyLogWaitsForItsFirstEntry`.
