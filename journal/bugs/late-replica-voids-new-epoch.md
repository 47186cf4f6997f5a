# The slower of two damaged replicas voided the new epoch too

**Found by** an independent test of the ledger, by a model. Script: `late-replica-voids-the-new-epoch`.

**How it showed.** Two disks were lost, and one of those replicas could not reach the log. The other voided epoch 1, the operator rotated, and epoch 2 worked. When the link healed, the late replica voided epoch 2.

**Cause.** It voided up to the epoch of now, on a peer's health that it had read before the first voiding.

**Fix.** A replica voids an epoch only if it asked both peers between two manifests that issue under it, and the doubt was still there.

**A wrong guess.** Asking again once, as a shard that looks new did, is not enough: the link can fail after that too. The simulation shows it at seed 267, and keeps it as a weakened rule.

**Tests.** The simulation cuts replicas off from the log, and fails if one voids an epoch during which no two disks were damaged. Its first 300 mixed schedules miss the old fault,
so `sim.TestALateReplicaVoidsNoSoundEpoch` plays only that fault and rotations.

**Costs.** One more exchange with both peers before a voiding.
