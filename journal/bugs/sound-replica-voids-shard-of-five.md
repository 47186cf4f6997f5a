# A sound replica voided a shard of five

**Found by** an independent test, by a model. Script: `sound-replica-voids-shard-of-five`.

**How it showed.** One replica refilled. Later another was cut off while a third was replaced, and gateways reached it before its peers did. 0 of 100 unspent tokens were accepted.

**Cause.** It took the generation that it had missed for damage, and the earlier refill for a second damaged disk. Only with three replicas does every peer store a generation before it votes. The simulation excused any void after a recall.

**Fix.** One of five only stores the generation. The simulation no longer has that excuse.

**Tests.** `sim.TestSchedulesOfFiveWithAMissedReplacement`, and the fault `missedReplacement`.
