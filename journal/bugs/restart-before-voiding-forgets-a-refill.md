# A ledger replica that restarted before it had voided forgot why it must

**Found by** a model, by reading, as what was left of [another fix](old-gateway-reaches-old-disks-in-turn.md). The simulation then confirmed it.

**How it showed.** Two disks went back, and only a spender of `dd575e06` had seen them further on. It reached a, which refilled from b, and then b. b restarted before it had voided.
Nothing was ever voided, and tokens were accepted again. In the simulation that took a restart from 2 to about 50 ticks after the spender came. It was not played on real processes.

**Cause.** b stored at once that its disk was damaged, but knew only in memory that a had refilled from it. A disk that is damaged already draws no such conclusion from the same spender. So after the restart b took itself for the only damaged disk, and refilled from a.

**Fix.** The flag is stored, in the same commit as the damage, as the replica's own bit in the word that holds the peers that it has seen damaged. The journal's format is the same.
The flag is set and cleared at the same moments as before, so a restart only no longer drops a voiding that had been decided. That holds for the needless voids among the known issues too.

**Test.** `sim.TestSchedulesWithASecondOldDiskThatRestartsBeforeItVoids` accepted a token twice at seed 2. The simulation has one more weakened rule.

**What is left.** If b's own requests do not reach a during a's refill, b never learns of it, and nothing is voided. `sim.TestKnownIssueAnOldDiskThatMissedAPeersRefillVoidsNothing` shows that.
To end it, a's requests would have to say that a is damaged, which changes the replicas' protocol. That was not tried.

A downgrade to `dd575e06` while the void is pending drops it. That program opens the disk and refills it, and in an independent test, by a model, 100 of 100 tokens were then accepted twice.
