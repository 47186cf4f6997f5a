# A late spender made a refilled replica pass for damaged

**Found by** the ledger's simulation: [near seed 81265080](../ledger-no-handover.md), and at seed 500048233 of the schedules with twins. It was not shown on real processes.

**How it showed.** One spender alone saw a disk's last marks, and returned after that disk had been lost and refilled. The replica was recalled. Beside a later fault of one other disk, the shard voided an epoch.

**Cause.** The refilled disk's mark went on from what the others had seen.

**Fix.** A spender now shows its sightings of the whole shard. A run that has refilled is recalled only if one of its sources may have been old too. That left later runs, as the second seed showed, so a refill also adds 2²² to the mark.

**Tests.** `sim.TestSchedulesWithALateSpenderAfterARefill`, and the fault `spenderAway`.

**Costs, and what is left.** If a replica refills from an old disk that spenders of two zones vouched for, and then restarts, a later spender no longer shows that. Before, it did until the marks had passed the lost ones. That case is outside the promise.

Seed 700071466 showed a remainder, with a snapshot in place of the lost disk. It was [fixed later](old-disk-found-late-voids.md), by a rule that replaces the one above.
