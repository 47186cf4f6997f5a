# How a ledger replica catches up, and how it knows that it is damaged

## The problem

At every start a replica must hold all that both peers held. With 100 million tokens that is 1.6 GB to fetch and 200
million look-ups. It must also tell one damaged disk, which is routine, from two, which voids the epoch. A false alarm there
is an outage, and a missed one is a token accepted twice.

## Options

| For | Option | Outcome |
|---|---|---|
| Copying | Everything, at every start | Measured as the first start below: 75 s. Too slow for a restart |
| | Compare hashes of buckets | Not built. Uniform digests dirty every bucket within seconds |
| | **A position in each peer's journal, stored after the digests that it covers, and kept two seconds behind** | Chosen. The claim is true of any old disk, since it rolls back with the data |
| Finding an old disk | "A peer saw a position that I lack" | Dropped on paper. A peer that itself comes back old remembers a history that was rightly abandoned, and the two would void together |
| | **A counter that only rises, and jumps past what peers saw after a recovery** | Chosen. Stale gossip is always lower, so it accuses nobody |
| Corruption | Keep what comes before the bad frame | Dropped on paper. The older state may reopen an epoch whose segments are gone, with positions that claim them |
| | **Drop all, and refill** | Chosen. One write disowns the old segments and records the damage |

The two seconds matter. Copying at once would let a digest overtake its own spend, and with one replica dead that refuses a good token.

## Where the plain rules were not enough

- **A torn last write is not damage.** Power loss under load tears the last write on all three at once, and would void the
  shard. That write was never answered. It is told from corruption by its sectors of zeros.
- **Quota is not voided.** Today's and tomorrow's epochs would go, and with them all issuance. Losing them costs some batches.
- **Voiding takes a fresh manifest.** A stale one may not list the epoch in use. It spares the epoch listed ahead, which has no tokens yet.
- **Both peers store a new generation before either takes the announcement.** Otherwise one could lose its disk, copy from the old
  machine, and pair with it.
- **The digest key's check value is in every spend.** A gateway with the wrong key file would give each token a second digest.

## What the simulation found

| First seen at seed | Bug |
|---|---|
| 3,189 | A replaced machine that still ran took over its successor's mark and raised it. The successor then looked old |
| 6,324 | A write torn in its last three bytes passed for corruption |
| 7,452 | A replaced machine, on learning of it, took itself for damaged and voided the epoch |

All three were false alarms, which only show because the simulation fails on a needless void as well as on a double accept.
The first two seeds are from before link cuts were added to the schedules. After the fixes, 100,000 schedules passed: 81 million attempts,
1.8 million starts, 340,000 damaged disks and 37,000 voidings.

A wrong guess: that a dead run's late reply to an announcement could accept a token twice. Weakening that guard broke nothing in 15,000
schedules, because the copy that follows notices the new run. It stays, to keep late marks out.

Eighteen rules are weakened by editing the source at build time, and each has been caught within 5,000 schedules. Dropping the challenge
was caught once and then missed in 20,000, so the schedules now also repeat old announcements and delay single spends (caught at 402).
100,000 of these schedules passed at `ab1a019`: 81.4 million attempts, 15.1 million accepted, 1.78 million starts, 350,000 damaged disks and 38,700 voidings,
in 12 minutes of CPU. All eighteen weakenings were caught again, the last at seed 4,589. The simulation has a disk of its own, so the code that allocates
real segment files is covered only by the tests on real disks and the run below. **One weakening was not caught**, in 15,000: announcing before both peers have stored a new generation.
It needs a live replaced machine, an emptied peer and two slow polls at once. That rule rests on the argument above alone.

## Size and time

The set is 4,096 open-addressing tables outside the Go heap, each growing by a quarter at its own moment, so a growth step rehashes
some 25,000 digests. `go run ./ledger recover` in `experiments/`, 100 million tokens, 20,000 spends a second meanwhile, on a 32-vCPU guest
that other work kept at a load average of 120 to 700. One run each:

| | All three copy in full | Restart | Refill | Bytes a token, whole process |
|---|---|---|---|---|
| Tables up to 7/8 full, one processor, 256 KiB a reply | 88 s | 19 s | **171 s** | 10.1 to 10.8 |
| Up to 3/4 full, all processors during a bulk copy, 1 MiB a reply | 75 s | 19 s | 98 s | 12.7 |

No spend failed. The p99 wait during the refill fell from 82 to 21 ms. The load differed between the rows, so not all of the gain is the change's.
A refill now also sizes its tables once, from the peer's count.

The same command at `ab1a019`, with the three replicas and the spenders confined to 4 cores of an EPYC guest. One run:

| | Votes after | Its CPU | Spends meanwhile; failed; replays refused | Their p99 |
|---|---|---|---|---|
| All three copy in full | 75.8 s | 87.8 s | | |
| Restart | 19.9 s | 21.1 s | 461,488; 0; 4,816 | 18.6 ms |
| Refill | 74.3 s | 66.3 s | 1,563,537; 0; 15,836 | 40.3 ms |

No token was missing, no replay was accepted, and a replica took 12.7 to 12.8 bytes a token. A third of the run's CPU was the kernel's.
