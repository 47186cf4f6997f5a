# Two slow disks lost their tokens again

**Found by** a model, in the first fix of [hedges-burn-a-token](hedges-burn-a-token.md).

**How it showed.** Two slow disks lost the tokens that they had [just learnt to keep](slow-ledger-disks.md).

**Cause.** The second replica to be asked got no spend if it had been silent for a second.

**Fix.** It gets the spend, and keeps its link.

**Test.** `ledger.TestASpendOutwaitsTwoSlowReplicasInTurn`.
