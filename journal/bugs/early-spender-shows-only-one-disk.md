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

**Cost.** One more needless void. Two disks go back in turn, and the first has been made good. A spender that saw both further on, and has not seen the first since, reaches the second while it starts.
If the first's mark has not passed its lost one, the shard voids once. Before, that took a joint start. `sim.TestKnownIssueASpenderThatReturnsAsTheSecondOfTwoOldDisksStartsVoidsTheShard` shows it.
By reading, one old or empty disk is enough if a peer restarts twice after it was copied, while the replica still waits, and a spender then shows the run in between. One of five waits for other peers in these cases.
A restart on sound disks keeps no sightings, since no spender shows a disk to be old.

**Test.** `sim.TestSchedulesWithASpenderThatReachesOneOfTwoOldDisksAsTheyStart` accepted a token twice at every seed. It also checks that later restarts, and the same showing, void no second epoch.
`sim.TestSchedulesWithASpenderThatReachesAnEmptyDiskBesideAnOldOne` did so at every seed with only the first part of the fix. `sim.TestSchedulesWithASpenderThatReachesALoneOldDiskAsItStarts` must void nothing.
The simulation has three more weakened rules.
