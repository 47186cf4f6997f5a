# A spender that reached two old ledger disks in turn showed only one

**Found by** an independent test, by a model. It is a remainder of [restart-hides-two-old-disks](restart-hides-two-old-disks.md).

**How it showed.** One gateway alone saw replicas a and b accept 100 tokens. Both disks went back, the shard started, and b and then a were restarted by plan. The gateway reached a, and 5 s later b.
a refilled from b, b ignored the gateway's mark, nothing was voided, and all 100 tokens were accepted again.

**Cause.** The gateway showed a that both disks had gone back, but a acted only on its own mark. By the time that the gateway reached b, it had counted new ballots of a, which replaced its sighting of a's lost run.
So b took its copy of a for sound.

**Fix.** A replica that a late spender shows to be old also compares that spender's sightings of the peers with its own copies of them. If a quorum went back, it voids at once, whether it was voting or starting.

**A first try voided twice.** When the spender reached b in a later epoch, b was recalled and voided that one too, in 6 of 20 schedules. A voting replica that learns of a peer's voiding now disregards the marks from before it, as one that restarts did already.

**That was wrong in two ways for shards of five**, as another independent test found on real processes.

| Fault | Cause | Fix, and test |
|---|---|---|
| One old disk voided a sound shard. It was a regression | Two peers had restarted while the replica was cut off, and it took their new runs for lost ones | The sighting's number must be no higher than the copied run's. `sim.TestSchedulesOfFiveTakeNoLaterRunForALostOne` |
| With one replica down, 100 of 100 tokens were still accepted twice | The replica only counted old peers. Short of a quorum it refilled from one | Such a peer now counts as damaged, so the replica waits for three sound ones, or voids. `sim.TestSchedulesOfFiveRefillFromNoPeerThatASpenderHasShownToBeOld` |

The simulation's random schedules had found neither, and no scripted one had five replicas.

**Weighed and dropped.** b could drop its source of a when it sees a recalled. Its next restart would then copy the refilled a, and hide the loss again.

**Tests.** `sim.TestSchedulesWithASpenderThatReachesTwoOldDisksInTurn` accepted a token twice at seed 0. The simulation has two more weakened rules, and its oracles are unchanged.
On real processes, 0 of 100 tokens are now accepted twice, with the restarts in either order.

**Costs.** Suppose that two disks go back in turn, only an absent spender saw either further on, and one of the replicas then starts together with a peer. If that spender returns before the marks have passed the lost ones, the shard voids though it lacks nothing.
Before, both had to start together with a peer. `sim.TestKnownIssueTwoDisksThatWentBackInTurnVoidAShardThatHasRestarted` shows that kind of void.
