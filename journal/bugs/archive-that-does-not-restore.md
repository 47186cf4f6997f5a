# The archive reported success, and did not restore

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** Four ways, each ending in a `log restore` that refused for good:

| Trigger | The archive said | Cause |
|---|---|---|
| The first replica's zone was cut off | Exit 0, with 5 of 9 entries | It read one replica, changed only on an error, and ignored `Blindlot-Stale` |
| The operator's TLS authority was rotated | `ready` | It loaded its authorities once, and its readiness was a constant |
| The folder held a longer log | Exit 0 | Any checkpoint that was no larger counted as already held |
| A bit flipped in a full tile | Exit 0 | It never read a tile back |

All four are one mistake: success meant "no error this time", and not "I hold what the log holds".

**Fix.** One follower for each replica, which reads the operator's config afresh after any failure. `--once` and `/readyz` share one test: within 5 s, the archive held all that a majority had while those heard a leader.
`Archive.Take` proves that a shorter checkpoint is a prefix, checks and mends every tile at the start and every 6 hours, and does so at once when `head` is not what it wrote.

**Wrong guess.** Heeding `Blindlot-Stale` on one replica looked enough. But a leader that is cut off does not know it for up to 2 s, and a binary is only promised to be on a majority. Hence the majority.

**Found on the way.** A running archive whose folder was deleted went on writing only `head`. An interrupted `--once` exited 0. A rotten binary that no replica listed stayed, and a restore refused it.

**The first fix had a hole.** Each follower took entries and then binaries, under one lock for all. An independent test of the fix, by a model, put one replica behind 4 Mbit/s: a binary came from it,
every follower waited, and an acknowledged revocation was still missing after 10 s. Entries now have a loop of their own (`TestNoEntryWaitsForABinary`).

**Tests.** `controller.TestOneRunOfTheArchiveTrustsNoReplicaThatIsCutOff`, `TestTheArchiveFollowsItsConfigAndIsReadyOnlyWhileItFollows`; `log.TestAnArchiveTellsAShorterLogFromItsOwn`, `TestAnArchiveMendsItself`.

**Costs.** The archive holds a long poll on each replica in place of one. `--once` reads every tile, and fails while the log has no leader, though it still copies what it can reach.
