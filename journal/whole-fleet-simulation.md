# One simulation of the whole fleet

## The problem

Most entries in [bugs/](bugs/README.md) arose where two features met: a rollout and a long answer, a restore and a retired seat. Each was found by a script that somebody had aimed there.
There were seven simulations, each of one part. None joined the real log, ledger, issuers, controller and platforms, and over 300 tests played in real time.

A trial had shown 25 real servers and a phone answering questions inside one `synctest` bubble, after changing 70 lines. It had no disk, its crashes lost no writes, and one of its dials had gone to the real network without anybody noticing.

## The disk

| Option | Changes in the product | Outcome |
|---|---|---|
| A file system interface, in memory | 78 calls in 42 files, and `flock`, `stat` and `tls.LoadX509KeyPair` besides. The phone links `config` and `durable`, and had 11 lines to spare | Not built |
| Replacing `os`, `time` and `net` by the compiler's overlay | None | Not built. It would give exact pauses, but ties the tests to one Go release, and plain `go test` could not run a story |
| **Real files, and only the syncs simulated** | One variable in `durable`, and nine calls of `Sync` | Chosen |

Reads and writes cannot lose data, so only the sync needs a model. `simdisk` copies a file's content at each sync, and a folder's names at each of the folder's. A power loss then chooses, for each name and each sector, between what was synced and what is there.
Code that syncs by itself is not missed in silence: its data counts as never synced. The copies take 7% of a run's CPU, mostly for the ledger's segments of 4 MiB.

The price is that a disk fills and hangs only at a sync, and never fails a read. A file's number is reused once it is deleted, so the disk keeps each synced file open until then.

A killed server's goroutines live on, and run its orderly shutdown. So a kill first closes its network and takes an image of its folder, and the next start waits for the old server to return and writes the image back.

## The network and the clock

Each machine's address is a name under `.invalid`. A dial that has lost its machine must ask the resolver, which the test replaces with one that refuses and fails the test. With loopback addresses it would have reached whatever listens on this host.
That guard found the one escape that was left: a witness's `create` asks its peers, and took no context.

A goroutine that waits for a `sync.Mutex` stops a simulated clock. Five locks were held across a sync or a call, and are now a `slow.Mutex`. At first such a stall showed only as a time-out with 28,000 lines of stacks, and on a busy machine seeds that were only slow hit the same time-out.
A watcher now looks at the goroutines' states, which load cannot fool, and prints only those that wait for the lock.

A pause holds a machine's reads, writes and periodic timers. Its other timers still fire, so it is milder than SIGSTOP, and the drills keep that case.

The addresses of peers that have moved are still one table for the process. Moving it into `Env` would touch 40 calls, and a machine with a name need not move.

## Schedules

The drill's checker judges each history. It knew neither shifts nor unnamed chats, since no drill played them, and now checks both. Its first rule for senders failed 6 of the first 19 seeds: a change of shift may move a sender for nothing.

A history cannot show a fleet that stays down, or an order that was dropped. So each run also demands that service returns and that orders hold, and that nothing fails which the fleet is built to bear.

The first schedules drew each fault's time and length alone. Counted over 20,000 seeds, a platform's disk was then full through a whole restart limit of a rollout in 2.
Half of the schedules now have one fault that lasts while all else happens, and half of the fleets have a restart limit of 20 s. That made it 6 in 4,000.

| Bug that was put back | Schedules of 4,000 in which its features meet | The first few of those | What the simulation said |
|---|---|---|---|
| [rollout-cuts-long-answers](bugs/rollout-cuts-long-answers.md) | 228 | 1 of 4 found it: seed 6 | An answer broke with no cause |
| [restore-unretires-seats](bugs/restore-unretires-seats.md) | 58 | 3 of 3: first seed 154 | A retired seat is only held out |
| [restore-freezes-rollback](bugs/restore-freezes-rollback.md) | 57 | 1 of 2: seed 148 | The rollout never ends |
| [ledger-outage-blocks-resumes](bugs/ledger-outage-blocks-resumes.md) | 7 | 1 of 3: seed 1515 | Answers broke with no cause |
| [full-disk-halts-rollout](bugs/full-disk-halts-rollout.md) | 6 | 1 of 2: seed 733 | A sound seat counts as failed |
| [two-ledger-disks-rolled-back](bugs/two-ledger-disks-rolled-back.md), as a break that keeps its epochs | 15 of 2,000 | 2 of 2: first seed 594 | 65 tokens were accepted twice |

To save CPU, those seeds were picked by reading their schedules, and not by playing all. Each is below 2,000, and passes with the fix in place.
The first undoing of the full disk's fix removed only one of its two halves, and no schedule noticed.

Three of the simulation's own rules were wrong:

- An answer that began late, after an outage of the issuers, ran into the user's deadline and counted as broken. The user now waits apart for the start and for the end.
- A rollout that is done may leave seats behind. The run now waits until none serves another release, which is stricter.
- After all issuers lose their disks, the fleet may wait an hour for a key's promise. Such a run now plays that hour. So does one whose token key has changed three times. Allowing it after any four faults of the ledger or rotations gave the hour to 11% of seeds.

## What has been played

On the ledger that trusts no disk, 124 fresh seeds from 5,000 on were played, and 60 that were picked because a quorum of the ledger loses its memory or returns on old disks. No token was accepted twice.
Seeds 1 to 32, which are CI's, passed 151 playings of 151. Nobody has yet played 2,000 in a row.

Seeds 10,000 to 10,624 were played once each, with their slow and model variants: 735 playings, of which five failed. The first 200 seeds ran on `ac64f9eb`, and the rest on later commits.

| Seed | Failure | Outcome |
|---|---|---|
| 10194 | A rollout sent a sound seat back. We think that its node had ended while its stopping platform waited for another node's answers | Such a seat now says that it is finishing. The schedule also passed once without that, so the cure is not shown |
| 10225, 10375 and 10400, slow | A seat rested while 50 were live | The test was wrong: it counted a retired seat in the pool |
| 10535, model | A sender's unnamed chats had no redraw left after the fleet had recovered, and were told so | The limit below, after a halted rollout took its seat back to the last release. The error and the test now know that case |

In seed 5098 a zone is cut off, and seat 0 is then held out for good. Once, a phone with unnamed chats got no answer for two minutes after the fleet had recovered, and no error either until its user gave up. Twelve more playings passed.
The likely cause is that its sender had made both of the day's paid moves, the second to seat 0. The client's rules would then keep it there for the rest of the day. That run's log cannot confirm it.
Such a sender is [promised no answer](senders-seats.md#a-zone-is-lost-under-a-shared-client), so the test asked too much. If a phone's state shows both moves made and a seat that an order has taken out, it must now be told to name its chats, and then be answered. Any other must be answered as before.
With such states planted, three phones of three were told, and answered.

## A new root beside a change of leader

The end-to-end test of rotations [waits that race out](flaky-tests.md). `TestANewRootMeetsAChangeOfTheLogsLeader` plays it, with a root that also adds a TLS authority: every question must be answered, and no two seats may be out at once.
In 42 runs no seat went out at all. The race is still possible, since a platform may sleep for 2 s between two tries.

A new leader could wait 20 s for a platform that it has never heard, as it does before it calls one gone. That was weighed and dropped: a seat whose quote phones refuse would stay listed for as long, which costs more than a sound seat that is out for two seconds.

## Cost

Measured on a 32-vCPU guest with over 100 runnable threads, a seed takes 25 s of CPU for about three simulated minutes. The profile is flat: it is the servers' own heartbeats, polls and signatures.
Slowing their timers would be cheaper, but would change the races that the simulation is for.

## Nodes that front a model

The simulation ran only the drill's engine, so the product's had never met a fault together with a rollout. `DrawModel` takes a seed's schedule, runs the model engine before the mock of vLLM, and adds a rollout and up to two faults of model servers, which die or hang.
Those faults are not among the ones that `Draw` picks from, since a new entry there would change every seed's schedule, and with that the seeds that catch the planted bugs.

Seeds 1 to 25 passed, at about 35 s of CPU each, so **it has found nothing yet.** The simulated platform does not see a model server end, so the node must find that by itself. No read is paced there, since the server has no socket of the kernel's.
