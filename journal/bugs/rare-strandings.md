# Seven stories of 100,000 spent a redraw in a dead pool, or stranded a chat

**Found by** [the phone's simulation](../phone-simulation.md). We traced each by printing every action of the call beside its route. There were three causes.

| Seeds | Cause | Fix |
|---|---|---|
| 3012280, 3024815, 3042563, 3094160, 3058235 | The seat had moved to another region. What its old region said, before or after the view showed that, counted as news of the new one. A refusal passed for proof that the new pool served, and a late failure ruled out a sound region | A change of region drops the open requests for the seat, and what the last region has said of it |
| 3019204 | A probe ended a region's loss only if the phone's *old* view showed a pool there that it could use | Any probe does, unless the same call has left that region |
| 3099986 | The call decided to move to another region. Before it had the storage's lock, a probe regained its own dead one, and it paid to move there | The move is decided again if its pool has changed so |

**A wrong guess.** We first put 3019204 down to the gap between a probe's reply and its record in the storage. Closing that gap did not mend it, but the one step is simpler than the two, and we kept it.

**Found beside them, by reading.** A request that failed for lack of signal ended a question's wait at a pool that was starting, and it paid.

**The next run,** from seed 5,000,000, found three more before we stopped it at about three quarters.

| Seed | Cause | Fix |
|---|---|---|
| 5009140 | After a view in which every pool was under its floor, the phone knew no shifts, and paid to leave a held draw that had gone off shift | It reads the shifts from that view |
| 5013913 | Our [fix for dead issuers](dead-issuers-everywhere-burn-redraws.md) paid to move even if the seat had itself moved to the token's region | It then stays |
| 5074548 | With every region lost, a barred chat probed only the first, and missed that the second was back | It probes them all |

**One more.** With seed 6047876, a chat has no tokens, two regions of three have silent issuers, and one was overloaded just before. Its 30 s end with no answer from the third.
A trace shows why. Four requests to silent issuers take 17 s, since each waits twice as long as the last, and the second region then needs as long again.
Shorter waits, or asking all regions at once, would buy batches twice where issuers are only slow, so it was [mended another way](../stranded-phones.md#dead-issuers).

**Tests.** `simulation.TestStoriesWithMovedSeatsAndLateProbes` plays the ten, each of which failed without its fix. The last case of `question/testdata/starting.txt` has the lost signal.
