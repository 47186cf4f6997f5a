# A cosignature outlives its witness's disk

## The problem

A witness that caught up from its peers still forgot any checkpoint that only it had seen, and its cosignature stayed valid for ten minutes. With a hostile
log and one hostile witness, two lost disks in turn gave two phones different checkpoints. `TestALostCosignatureMakesNoFork` plays that.

## Options

| Option | Why not |
|---|---|
| Wait 12 minutes after a start with no state | An old disk looks like any other, so every start would wait |
| Peers adopt the checkpoint as their own | They cannot relate it to theirs without the log's proof, and one false branch would bind them all |
| Store it at three of six peers | Those and the four that are heard later may share only the hostile one (`TestAHostilePeerCannotBeTheOnlyLink`) |
| **Deposit it with four of six, who keep it and give it back** | Chosen. That is five witnesses, which a checkpoint needs anyway |

## Two holes in the first plan

Both came from trying to write down why it is safe. Each has a test that fails when its cure is removed.

**A receipt can die too.** A peer gives its receipt, loses its disk, and catches up from others that are yet to get the deposit. The cure is to ask
twice and count only peers that are still in the same run. Bounding a deposit to 2 s and making every start wait that long would save the second
trip, but rests on clocks that a frozen machine stops.

**A late deposit can replace a newer one.** Peers keep one deposit for each witness. Keeping the largest fails when a dead run's larger checkpoint
arrives after the next run has cosigned a smaller one on another branch. So deposits are ordered by incarnation first. A run claims its incarnation with a
deposit of its own before it deposits any checkpoint. Claims are kept apart from checkpoints, or a dead run's late claim could replace one.

## Cost

Two trips between witnesses and one more fsync in line for each new checkpoint, and nothing for cosigning one again. On loopback, with seven witnesses in one
process on a machine at twice its cores' load, `BenchmarkQuorum` went from 4.5 ms to 28 ms for five cosignatures, and from 20 ms to 160 ms of CPU for all seven.
No part stands out: files take 15% and Ed25519 16%. Between real parties the two trips will weigh more, and they delay each eviction by that much.

A peer of the first release counts as a receipt once it has proved what it is, or the third witness to be upgraded would stop the log. A witness on
other software cannot be a peer, so provisioning leaves it out of the lists.

## How we know

The real witnesses run on a simulated network, disks and clock, with cut links, requests that arrive after their sender has restarted, crashes, and
empty and old disks, of which one at a time has yet to catch up. One peer gives receipts for everything and reports nothing. Under a forking log,
4,000 schedules gave 7,384 cosignatures and no conflict. Under an honest one, all witnesses recovered in each of 1,000.

With no deposits, or with catch-up from three peers, the second schedule finds a conflict. With deposits at three peers it took 587, so random schedules are
weak on the narrow cases, and those are scripted.

## Left open

Two machines that run with one key at once can still cosign two branches. A witness that starts with no state does not count for its peers until it has
cosigned, although it has stored what it learnt: a starting peer might otherwise hear its own stale word back.
