# A phase for each answer, and what it costs

## The problem

A node ticked all its answers together, which made a tick one wake-up and one write a gateway. It also gave each node a phase, and a relay with a few
phones of its own named the seat of 78 to 100% of answers, where chance was 12.5%. The cure is a phase for each answer. But that multiplies a node's
wake-ups and packets, which are what streaming costs.

## The options

Two answers of one node can share a write only if they share a phase. If the phase is independent of the seat, any two answers share it as often.
So batching at the node means bursts at the relay, in the same proportion, and the only choice is the number of phases.

| Option | Verdict |
|---|---|
| The node keeps its tick, and the gateway delays each answer to a phase of its own | Delays chunks by half the pace on average. The target is 10 ms |
| One phase for the whole fleet | The cheapest. But a relay then writes all its 7,000 streams at once, ahead of first bytes |
| As few phases as the gateway's load allows | Gains nothing at peak, which is what machines are bought for. A node's wrong clock shows again |
| **Phases drawn from a grid on the wall clock, which the gateway enforces by its own** | Shipped, with a step of 10 ms |

A grid on the node alone would show the node's clock and its distance. So the gateway holds what a tick made until its own grid, 4 ms later. Since the
phase is uniform and both grids have one step, no error of a node's clock shows. A chunk that misses its instant waits a whole step.
The same attack now names the seat of 96 of 720 answers (13.3%).

## Measurements

`experiments/pacing` runs real gateways and nodes as processes, with an engine that costs nothing and no relay. Each node gets 30 questions a second.
The host has 8 virtual cores, on which a wake-up is dear, and its speed drifted by a half within minutes. Compare only within a table. CPU is in µs an answer.

20 nodes and one gateway, one run each, in turn, on a quiet host:

| | Node | Its wake-ups | Gateway | Chunk p99, ms | Wait p99, ms |
|---|---|---|---|---|---|
| `65151fa` | 375 | 4.5 | 406 | 2.6 | 3.0 |
| Step of 10 ms, the runtime's timer | 991 | 12.2 | 570 | 5.2 | 3.6 |
| **10 ms, a timer descriptor** | 827 | 7.6 | 538 | 5.0 | 3.8 |
| 25 ms, a timer descriptor | 713 | 5.7 | 511 | 5.6 | 4.0 |

15 nodes and nine gateways, as a node meets them at full scale, one run each on a noisy host:

| | Node | Chunk p99, ms |
|---|---|---|
| `65151fa` | 903 | 8.5 |
| **10 ms** | 1,819 | 16 |
| 25 ms | 1,417 | 31 |
| 50 ms | 1,261 | 59 |

In the drill, a step of 1 ms, which is nearly a free phase for each answer, cost a node 3,410 µs where 10 ms cost 1,450 to 2,080.
A step of 25 ms took 5% off the whole fabric (9,085 against 9,574, one run each on a saturated host, where `65151fa` took 7,947).
With the first release's phones at both ends, the grid took a fifth off the relay (961 and 931 against 1,212 and 1,211), which gets each step's chunks in one read.

**Why 10 ms.** A twentieth of the fabric's CPU does not pay for a chunk delay that doubles on a noisy host and passes its target threefold.
`experiments/pacing/step-25ms.patch` is the other choice. It suits a fleet whose hosts and clocks are steady to a few milliseconds.

## The target is missed

The aim was 0.8 of the first release's CPU. Side by side, in two runs of 12 nodes, **a node now takes 2.0 and 2.1 times as much and a gateway 1.2 and 1.3 times**
(1,007 and 874 against 494 and 424; 768 and 658 against 624 and 520). At 30 questions a second that is 3% of one of a node's cores.

A node's profile is flat, and all of it runs on cold caches: the standard library's HPKE 26%, sleeping and waking 24%, sending 13%, sealing and keeping
chunks 7%. Each further wake-up with its packet costs about 60 µs, and there are three more of them. Even a step of 50 ms leaves 1.4 times.
So the rise is the price of two promises, that timing hides the seat and that a node's cryptography is the library's. No tuning that was found wins it back.

Nodes now tick [once in three steps](strides.md), while a late chunk still waits only one.

## Wrong guesses

- That holding chunks at the gateway would halve its wake-ups. They stayed at about four an answer, since questions, bundles and the ledger's votes cause most of them.
- That a Go timer is one wake-up. An idle process sleeps for whole milliseconds and then again for the rest, and each time the monitor thread follows.

## Refusals

A refusal that came from the node, or after a dial or a silence, showed the way to the node, and several requests that were refused at one instant showed
that they shared a seat. One fixed delay would have to be the longest, 0.8 s, for every `busy`. So refusals leave at the first of 20, 120, 400, 800 ms and so on.

That was not enough. A relay can send a recorded request again for as long as the gateway's key lasts, and a gateway waited for a seat that was down or starting.
One probe a second would have named a victim's seat at its next restart, which the manifest dates. Remembering requests for a key's life would take a billion entries.
So no request waits for a seat any more, which is affordable now that a seat goes live only once most gateways reach it ([arrivals](arrivals.md) has the wait that this replaces).

What is left: a relay learns which of those delays it was, so a probe that meets a node in the 0.6 s after it falls silent shows that. It also sees together the answers that a dying node cuts. The exact time of a first output is not hidden either: that is the user's wait.
