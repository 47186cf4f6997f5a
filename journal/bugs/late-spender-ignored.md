# A gateway that knew nothing vouched for two old ledger disks

**Found by** an independent test of [the fix for two rolled-back disks](two-ledger-disks-rolled-back.md), by a model.

**How it showed.** One zone had been down since a snapshot, with its replica, gateway and issuer. The other two ledger disks went back to that snapshot. The zone started first, and the other gateways 3 s later. 100 of 100 tokens were accepted twice.

**Cause.** A replica took no notice of a spender's mark once it voted.

**Fix.** A replica that started together with a peer is recalled by such a mark: it stops voting, waits 0.3 s so that the peer is shown its own, and starts again as damaged. The rule for two damaged disks then voids.
Spenders show the run with the mark. Without it, new spends would soon carry the replica's mark past the lost one, and hide it.

**Tried and dropped.** A replica that had refilled in this run first ignored late marks. The simulation then accepted a token twice with one old and one empty disk: the refilled replica and the third paired before the old one had voided.
Recalling a replica that started alone was thought through and dropped: it lacks nothing, and could not vote again while a peer is down.

**What is left.** If [enough spenders](two-ledger-disks-rolled-back.md) know nothing, tokens can be spent twice through them until one that knows arrives. The evidence is also lost if the replicas restart again before that, with their marks past the lost ones.
If that spender reaches one old disk over 0.3 s before the other, the first refills and votes, and the voiding waits for the second.

**Tests.** `sim.TestALateSpenderStillShowsOldDisks`: two old disks, an old and an empty one, and one old disk, which must void nothing. `ledger.TestAGatewayThatKnowsNothingDoesNotOutweighALaterOne` does the first over sockets.
At seed 5389 the simulation's last check began before any spender had greeted a replica, and met that replica's recall. A real spender greets before it spends, so the check waits for that too.

**Costs.** 8 bytes more at the start of a link. A recalled replica does not vote for 0.3 s and one start.
