# Nodes that tick once in three steps

## The problem

[The profile](where-the-cpu-goes.md) gave a third of a node's CPU to its wheel. A node with 65 open answers had something due at each 10 ms step, and sent datagrams of one or two chunks.
A sketch with both grids at 30 ms saved 200 µs an answer. But a chunk that missed its instant then waited 30 ms, and a chunk's p99 was 35 ms in two runs of six.

## The options

Two answers share a wake-up only if they share a phase, and [a phase must not depend on the seat](pace.md). So the only choice is fewer phases, and what to do with a chunk that comes at another time.

| Option | Verdict |
|---|---|
| Both grids at 30 ms | A late chunk waits 30 ms, and so does every chunk of a node whose clock is 5 ms behind |
| Nodes at 30 ms, gateways at 10 | The step at which an answer's chunks leave sorts the seats by their clocks |
| The same, and the gateway corrects each node's clock | Leaks whenever the correction is wrong or new |
| **The gateway holds chunks until its own stride, lets an overdue one go at the next step, and shifts nodes whose chunks keep waiting** | Shipped. A wrong shift costs only time |
| Each gateway has its strides at another step | Not built. Bursts at relays would be a third as large, but nodes would wake as often as before |

A piece already says when the next is due, so the gateway can tell an overdue chunk from an early one. It cannot for an answer's first paced chunk, or where UDP is blocked.

## Measurements

`peak.json` at 2,400 questions a second on 80 nodes, for 25 s with no events, on a 32-core EPYC guest without IFMA. The commits ran in turn, and no question failed.
The second also has CIRCL's X25519, and adds a gateway's processors at 75% busy. Nothing touched the issuer, so it shows the drift.

| | Stolen, % | Node, µs | Gateway | Issuer | All roles | Warm p99, ms | A chunk's p50; p99 |
|---|---|---|---|---|---|---|---|
| `a1683c86` | 10.9 | 1,251 | 870 | 525 | 4,699 | 80 | 5.7; 26 |
| | 0.1 | 1,039 | 754 | 454 | 4,054 | 21.3 | 5.2; 10.4 |
| | 0.7 | 1,130 | 804 | 478 | 4,366 | 21.6 | 5.3; 11.5 |
| **Strides** | 0.6 | 935 | 653 | 491 | 4,015 | 22.3 | 6.7; 14.2 |
| | 0.1 | 884 | 620 | 469 | 3,828 | 20.6 | 6.6; 13.8 |
| | 2.6 | 969 | 681 | 505 | 4,176 | 25.9 | 6.7; 14.2 |

Against the issuer, a node takes 0.81 of what it did, all of it from strides, and a gateway 0.80. **The price is 1.4 ms of a chunk's median delay and 3 ms of its p99,** since each burst is three times as large.
That is `68e117b`'s p99 again, and misses the target of 10. The first byte's p99 did not move.

Gateways now add a processor when one look finds 75% or the last second's mean 60%, since a rehearsal on hosts that lost up to 45% of their time needed the room. That rule was not in these runs.

## Wrong guesses

- **That a shift should move open answers too.** Some of one node's answers then jumped by a stride at one moment, which a relay could see. A shift now holds only for later streams. That also tells the gateway exactly which chunks show the new offset, so it needs no timer.
- **That no pace is shorter than a stride.** A fault test sets 10 ms, and its pause grew past its limit. Such a pace uses every step, and the gateway does not hold it.
- **That heartbeats could be 300 ms apart.** The promise holds at the relay, so they are 270 ms apart, and were 290. Only about a fifth of answers wait long enough for one.

## What a relay sees

`e2e.TestChunkTimesDoNotShowTheSeat` named the seat of 87 of 720 answers, where chance is 90.
The hold lengthens the gap between a first output and the next chunk. For a node with a wrong clock that was up to 10 ms. It is now up to 30 for the answers that a link opens before its first five ticks.

## A seat at the edge of a stride

The first rule shifted a node after five ticks in a row at one wrong step. A seat whose chunks came on both sides of a stride's start seldom had five, and five early ones soon undid any shift.
So a steady share of its chunks left 10 ms late, by which a relay could group its answers.

| Option | Verdict |
|---|---|
| Hold a late chunk until the next stride | Hides nothing. The relay sees a gap of 180 ms in place of 160 |
| Have every node tick a step earlier | Adds 10 ms to every chunk, and the rule would move the edge with it |
| Shift by single milliseconds | Each gateway would ask for another instant, and a node would wake up to 30 times a stride |
| **Shift earlier after a few misses, and later only after 256 early ticks in a row** | Shipped. A relay cannot see a hold, so the gateway learns for free whether going back would cause misses |

`TestNoNodeKeepsMissingItsStrides` plays 200,000 ticks, each of which is a step slower by chance:

| Slow ticks, % | 0.1 | 0.5 | 1 | 1.5 | 2 | 5 to 99 |
|---|---|---|---|---|---|---|
| Ticks that miss, % | 0.1 | 0.5 | 0.96 | 0.57 | 0.17 | Under 0.01 |
| Ticks held for a further step, % | 0 | 0 | 3.8 | 59 | 89 | All but the slow ones |

On the test bed, `TestASeatAtTheEdgeOfAStrideSoonStopsMissingIt` sees no chunk out of time after a seat's first ten answers.

**The price is a chunk's delay.** The first version shifted after four misses, each of which 32 good ticks made up for. On eight cores that other tests kept full, its median chunk took 16.6 ms, so most nodes had moved to the early side.
We had guessed that a quiet machine would not notice. This is `experiments/cpu/cuts.py peak:2400:80:15` on a 32-core guest without IFMA, in turn:

| | A chunk's p50, ms | Its p99 | Warm p99 | Node, µs | Gateway | Issuer, for the drift |
|---|---|---|---|---|---|---|
| `2ad021b5` | 6.4, 6.8, 6.6 | 13.6, 14.4, 13.3 | 18.2, 21.9, 19.8 | 877, 970, 935 | 600, 640, 627 | 455, 478, 468 |
| Four misses, with [the raw `getsockopt`](where-the-cpu-goes.md#a-last-pass) | 6.3, 6.6, 6.6 | **16.9, 18.9, 19.0** | 17.9, 19.6, 19.9 | 881, 931, 927 | 592, 613, 618 | 442, 471, 483 |

So a few links in a hundred had moved. We think that misses come in bursts, and so the rule that ships takes eight, each of which counts for 80 ticks. With 64 it let 1.05% miss, which is over the test's limit.

**That change did not win the delay back.** In [the last comparison](where-the-cpu-goes.md#the-last-comparison-with-68e117b), on another guest and 10 s longer, a chunk's p50 was 7.2 to 7.6 ms and its p99 20.5 to 20.9, which is worse than with four misses.
So the guess of bursts was probably wrong: more links may simply miss about one tick in 100, which is where the rule acts. The two rules never ran side by side. A longer `GatewayLag` is the next thing to try.

## A margin for each answer

Shifts [hid neither a seat's first answers nor its open ones](bugs/late-chunks-group-answers.md), and let one tick in 100 miss for good. No rule that learns from misses can hide the first miss.

| Option | Verdict |
|---|---|
| Start each link on the early side | Hides the first answers of a near node, and moves the edge for all others |
| A margin of 2 ms | The gateway would have to read its socket once more in each step, and a busy node is often later than that |
| Send padding in place of a late chunk | Only the node can seal a chunk, and binary HTTP has no padding before its end. Released phones would refuse it |
| **An answer's first paced chunk waits at least a step, and the others keep to its schedule** | Shipped. A delay that varies by up to 10 ms does not show, at any distance and from the first answer on |

Shifts now only shorten the wait. The gateway no longer uses a piece's word for when the next is due to let it out early: a chunk that is too late for its stride waits for the next.

**It costs 10 ms on each paced chunk,** by construction: on the test bed a near node's chunk takes 14 ms, and took 4. One that is over a step late takes 44 ms, and took 24. An answer whose first paced chunk was a step late waits 34 ms throughout.
First outputs and ends wait no longer. The target of 10 ms for a chunk's p99, which was already missed, cannot be met this way.
With real programs on four shared cores, `experiments/cpu/cuts.py peak:120:4:15` ran twice for each side, in turn. A chunk's p50 went from 4.5 ms to 14.4, and its p99 from 6.1 and 11.3 ms to 15.2 and 16.5.

Two tests held the old delays, one of them the very step that a relay saw. They now hold the new ones as exactly.

**Why no margin hides every delay.** A gateway can send a relay only chunks that the node has sealed. If it holds each for a time w, a node that pauses for longer than w leaves it nothing to send for that node's answers, while it has for the others.
To stop the others too would let one slow node stall the fleet, and to hold whole answers would end streaming. Filler from the gateway would hide the gap, but released phones refuse it. So this is a proof only for today's format of an answer.

Two ways to make filler that released phones accept were worked out on paper, and fail:

- **Empty chunks of the outer layer.** A relay reads each chunk's length, so it would tell them from real ones.
- **Real bytes, spread thin.** Binary HTTP lets a length take eight bytes, so one byte of content can fill nine. But the gateway must then have held those bytes back, and the phone cannot open a node's chunk until its last byte has come. That is a margin of a whole stride under another name, and a pause of over about eight strides still shows.

So it takes a new format, in which a phone asks for filler. Even then, the chunks that a node owes after a pause must leave at the usual size and pace, so the rest of each answer stays late by that pause, or every chunk needs room to spare.

Two things were overlooked at first:

- The margin could stretch the silence before a first heartbeat to 310 ms. No wait now goes beyond 300 ms of silence.
- The reset of a lost link flushed a waiting chunk off the stride. It now waits for that chunk.

**What is left.** A node that falls over 10 ms behind still makes its answers late together. A longer margin only moves that limit, since the gateway has nothing to send until the node does.
