# Two replicas of one generation accepted tokens twice

**Found by** an independent test, by a model. Script: `old-backup-twins-a-replica`.

**How it showed.** A replica was replaced, and then again from a backup of before that. The first replacement had only hung. 64 to 90 of 100 tokens were accepted twice. An old topology, or a host edited by hand, lost all 100.

**Cause.** Both machines had the same generation, and provisioning, certificates and peers refused only a lower one. Log replicas had the same mistake.

**Fix.** [A replacement has a random ID](../replacement-ids.md), and nobody takes two for one generation. Provisioning compares it with its register, and with the folders and journals of the ledger's replicas. It refuses a ledger or log replica on a new host with no new generation.

**Tests.** `ledger.TestASecondMachineOfOneGenerationIsRefused`, `sim.TestSchedulesWithTwins`, the random schedules "with twins", and `twins_test.go` in `provision`.

**Costs, and what is left.** Two machines that run copies of one folder have one ID. So have two whose generation was raised by hand.
