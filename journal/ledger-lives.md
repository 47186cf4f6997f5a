# A ledger that trusts no disk

## The problem

`3c689641` trusted a replica's disk unless somebody could show that it was old. Two rounds of such detection (marks, sightings, vouchers, sources, accusations) each bred more cases:
eleven open bugs, five of them double accepts. With a shard and its spenders on one snapshot, 100 of 100 tokens were accepted twice. The promise allows a lost token, and never that.

## The options

| Option | With old disks | A quorum loses power, with sound disks | Verdict |
|---|---|---|---|
| Detect more | Whoever remembers can forget too | Nothing is lost | The class of bugs stays |
| Anchor progress in the log every few seconds | The last seconds are accepted twice: 600,000 tokens at 10 s | Nothing is lost | The class stays |
| Anchor every commit at the witnesses | Safe | Nothing is lost | Every question would wait for five outside parties |
| An existing store | We found none that bears a quorum of old disks | Nothing is lost | The class stays |
| Keep the sync, and count any intact journal as a seal | The simulation accepts twice within a few schedules | Nothing is lost | The same exception in less code |
| **Recover without disks, as Viewstamped Replication does, with ordered runs, seals and lives** | Safe, with clones too | The open tokens are lost | Chosen |

No design has both. If all machines lose power at T, they hold the same bytes as if a token had been accepted just after T and all had returned on disks from T. They must refuse it in both histories, or accept it in both.
[The protocol](../docs/protocol/ledger.md#the-invariants) has the rules, and [another entry](lives-in-the-log.md) the log's side and what a break costs.

## Choices in building it

| Question | First plan | Built, and why |
|---|---|---|
| How a spender tells life 0 | A new version of the link | A ballot of life 0 has a mark, and no other does. `3c689641` already reads ballots with none, so its gateways can spend in later lives, and a break in mid-upgrade stops nobody |
| Marks in life 0 | Count them, and judge none | Carry them unchanged. A mark that stands still never looks old to `3c689641`, so going back is safe with no counting |
| Which epochs store claims by owner | The first after life 1, named in the manifest | All, from life 1 on, beside the old votes, which can only refuse. That needs no field |
| How a slot's owners are held | Derived digests in the set, as before | A map. A set of digests cannot say "no other owner". It takes 34 to 56 bytes a slot in Go's heap, where five digests took 65 outside it |
| What a grant waits for | The next commit | Nothing. It carries the digests that are not yet written, so a hung disk holds up no peer's start |
| A bad sector, a failed write, a disk that falls behind | A repair in five stages, an exit, and a refusal to vote | One mechanism: drop the journal, serve from memory, and write it again |
| A seal in tmpfs, for a killed process | Weighed | Left out. On a file system that is not memory it accepts twice, and no fault test has needed it |
| Voting after a break without reading the journal | Planned | Not built. A replica learns of the break only after it has applied, and must read its journal to know whether it has a seal. It costs the load time, 6 to 11 s at 500 million spends |

Four rules came from asking what a stop of under 10 s could still cost. The simulation loses tokens without each:

- **A starting run announces itself only once it hears a quorum that agrees.** An announcement to a lone voter spoils the agreement between that voter and the run's own seal.
- **A founder that stops before it sees its manifest leaves its ID on the disk.** Otherwise two quick planned restarts are a break, since the log has used up the seal.
- **A break waits until a silent replica has been silent for 12 s,** and not a flat 5 s.
- **In life 0 a replica with a sound disk never applies.** A cold start with one slow machine would otherwise be a break.

One more concerns safety: a new process joins life 0 only after the log itself has answered. A whole fleet on a snapshot from before the upgrade would otherwise go on by its stored manifest.

## The simulation

It runs the real core, encodings, journal and founding rule on one clock. *Wild* schedules have old, empty and cloned disks, replaced machines that run on, failing disks and a restored log, and end with a check that a sound quorum accepts tokens.
*Mild* ones have only stops, pauses and partitions under 10 s, and must lose no token. *Upgrades* begin in life 0.

It passed 100,000 fresh schedules with three replicas and as many with five: 70,000 wild, 20,000 mild and 10,000 upgrades each, from seed 28132500000. They had 2.4 million starts, 459,000 clones,
215,000 breaks and 11.6 million accepted tokens. All 36 removals of a rule are caught, the slowest within 4,200 schedules.
At `ac64f9eb` it passed as many again, with three replicas and with five: 7,000 wild, 2,000 mild and 1,000 upgrades from each of the seeds 77100000000, 77100010000 and so on to 77100090000.

- **Random schedules were weaker than we thought.** At first 9 of 36 removals of a rule went unnoticed in 1,500 schedules of each size. Voters repair each other's vectors within 250 ms, and a rewrite lasts milliseconds.
  Voters that stop polling, slow commits and a spend just before each fault caught three more. One removal only kept runs from joining, and was dropped. The other five, and one that we added later, needed scripted stories, so a fault of that depth could still escape the random search.
- **The order of runs has two guards.** Removing the voter's check alone was never caught, since a lower run also sees the higher one in the reply to its Hello, and takes a new number. The weakening removes both.
- **Every failure of the unweakened code was the simulation's own:** a controller's clock that ran backwards, copies of one frame a round trip, and reports of dead replicas that came after the calm had begun.
- **It missed one timer.** Its stops and starts take no time, so a wait of 10.5 s for a seal passed. On the whole simulated fleet a stop of 9.5 s was a break, and the wait became 12 s.
- **The bound of 10 s needs all replicas back.** With only a quorum, the controller first waits out a pause of the others, so the simulation allows 14 s.

It does not run the code of `3c689641`. Real fleets of three and five were upgraded, taken back and upgraded again, one server at a time and cold, with empty disks on both sides. Each accepted all its unspent tokens and refused all spent ones.

## What ballots without a sync gain by themselves

`experiments/ledger speed`, `3c689641` and then this ledger, as medians of three alternating runs of 4 s. The four cores were shared with the load generator, on a host whose other cores and disk were overloaded, so the p99s are rough. No spend failed.

| Replicas; spends a second | p50, ms | p99, ms; the worst run | Replicas' CPU, µs a spend | Spenders' CPU, with the generator |
|---|---|---|---|---|
| 3; 1,200 | 1.04, 0.25 | 10.3, 1.5; 19.1, 3.1 | 241, 108 | 170, 183 |
| 3; 12,000 | 1.52, 0.26 | 20.0, 4.9; 27.2, 5.3 | 43, 36 | 53, 70 |
| 3; 60,000 | 1.86, 0.71 | 8.8, 7.5; 10.6, 7.5 | 11.7, 11.4 | 18.4, 21.0 |
| 5; 12,000 | 1.46, 0.59 | 8.4, 6.5; 9.6, **41.9** | 64, 48 | 62, 73 |

The wait falls by about a millisecond. **The CPU of a busy shard does not fall:** the sync also gathered ballots, and spenders now wake for more of them. At 12,000 a second they pay more than the replicas save.
We did not trace the one run of five with a p99 of 42 ms.

Recovery is as before. With 20 million spends under load, in one run each, a restart took 1.1 and then 1.0 s, and a refill 5.5 and then 6.3 s. Founders copy nobody, so three full disks vote after 1.6 s where they took 7.3.
One restart that had to copy both peers in full gave spends a p99 of 195 ms, beside other work on its cores. We did not trace that either.
