# A spender that was there when two old ledger disks started showed only the one that it reached

**Found by** an independent test, by a model, on real processes.

**How it showed.** Two disks of three went back. The one spender that knew reached a as the shard started, but not b. a found its disk old, refilled from b and voted.
Nothing was voided, and 100 of 100 tokens were accepted twice. If the same spender came two seconds after the start, the shard voided.

**Cause.** A replica kept what a spender had seen of its peers only if it was recalled, or if an earlier run had started together with a peer. Neither holds early in the first start on an old disk.

**Fix.** It keeps the sightings whenever a spender shows its disk to be old. A test with an empty disk beside an old one then showed two more ways to lose them, both fixed:

- The next spender overwrote them, though it knew less. Every spender shows an empty disk to be old. The replica now judges its copies by each showing, and keeps the highest sighting of each peer.
- An empty disk hears of the shard's last voiding only from its peers, and that news cleared them, however long ago it was. A mark holds the floor of the last voiding, so now only sightings from before it go.

The journal's format is the same.

**Considered and dropped,** by reading.

- To heed an early spender only in a joint start would avoid the cost below. But one of five can start alone beside two old peers that have copied each other, and the condition would have to outlast a crash.
- A first draft kept a peer's verdict across a voiding if its sighting was later. A newer showing can replace the sighting that gave the verdict, so the shard could have voided twice.

**Cost.** Two more needless voids. The worse one is [below](#left-open-one-empty-disk-can-void-a-shard). In the other, two disks go back in turn, and the first has been made good. A spender that saw both further on, and has not seen the first since, reaches the second while it starts.
If the first's mark has not passed its lost one, the shard voids once. Before, that took a joint start. `sim.TestKnownIssueASpenderThatReturnsAsTheSecondOfTwoOldDisksStartsVoidsTheShard` shows it.
One of five waits for other peers in this case.
A restart on sound disks keeps no sightings, since no spender shows a disk to be old.

**Test.** `sim.TestSchedulesWithASpenderThatReachesOneOfTwoOldDisksAsTheyStart` accepted a token twice at every seed. It also checks that later restarts, and the same showing, void no second epoch.
`sim.TestSchedulesWithASpenderThatReachesAnEmptyDiskBesideAnOldOne` did so at every seed with only the first part of the fix. `sim.TestSchedulesWithASpenderThatReachesALoneOldDiskAsItStarts` must void nothing.
The simulation has three more weakened rules.

## Left open: one empty disk can void a shard

This is a regression of the fix above. It was foreseen by reading, and then an independent test, by a model, showed it on real processes.

**How it showed.** a's disk was emptied. It copied b, and its copy of c stalled. b restarted twice by plan, on its sound disk. A gateway that was cut off between those restarts then reached a.
The shard voided in 3 of 3 runs, and 50 of 50 unspent tokens were lost. None was accepted twice. With one restart, or before the fix, nothing was voided.
With the gateway stopped and started by plan in place of the cut, 1 of 4 runs voided. That difference was not traced.

**Cause.** Every spender that has seen a replica vote shows its empty disk to be old, so its sightings now judge the peers. b's middle run is neither the copied one nor the present one, and a replica notes ended runs only while it votes.
So `sawPast` takes a later run for an earlier one, and b counts as a second damaged disk. By reading, an old disk does the same as an empty one.

**Tried and dropped.** A shard of five heeds a sighting only if its run's number is no higher than the peer's was at the copy. The same test in a shard of three, for sightings that have a number, ends this void.
It passed every scripted schedule that the simulation had, and yet it accepts tokens twice. If all three disks go back by two runs, the numbers go back with them, and the lost runs pass for later ones.
A spender that reaches one replica as it starts then shows only that disk, which is the first bug again. A needless void is far better than that, so the code stays as it is.

**Not tried.** The replica could note ended runs while it waits too, or copy a peer again once that has restarted. Either needs an argument that a peer's lost run cannot pass for one that ended after the copy.

**Test.** `sim.TestKnownIssueAnEmptyDiskBesideAPeerThatRestartsTwiceVoidsTheShard` shows the void, and `sim.TestSchedulesWithAnEmptyDiskBesideAPeerThatRestartsOnce` is its control.
`sim.TestSchedulesWithASpenderThatReachesOneOfThreeOldDisksAsTheyStart` passes today. It accepted a token twice at all four seeds with the dropped change, and also with the condition from before the first fix.
