# A gateway that is itself behind

## The problem

A zone was cut off at 60,000 questions a second. The 28 gateways that were left went from 62% to 94% busy, and packets waited 0.5 to 3 s in their hosts' tunnels.
The p99 wait reached 14 s, phones paid 645,000 redraws, 45,000 answers broke, and it went on for 25 s after the zone was back. Two of our own rules had doubled the load:

| A second, in all | Before | During |
|---|---|---|
| Requests for a missing piece | 10,000 | 310,000 |
| Datagrams. The rest had fallen back to TCP, which takes more packets | 830,000 | 100,000 |
| Refusals that blamed a seat, long after the dead seats had left the manifest | Under 200 | 135,000 |
| Refusals as `overloaded` | 0 | 100 |

The gateway stretched its patience only when its own timer was late. A queue outside the process leaves that timer on time. Relays shed nothing, since they act only when every gateway has a queue.

## What ships

| Fault | Cure |
|---|---|
| A late piece was asked for after 8 ms | The wait grows with each needless request, until one in 250 is. A gap still shows a real loss within one pace |
| A request named everything from its offset on. After 2 s in a queue it brought 13 pieces, and eight make a node fall back | It names one piece, unless there is a gap |
| Live nodes were taken for silent | The gateway times a random sample of its links, and adds eight times their common lag to its patience |
| Any late ping brought a ping of all 2,000 links, each second | That takes a quarter of a tick's pings, and no known lag |
| Nothing shed load | The gateway refuses a share of new questions as `overloaded`, before their spends |

We did not have the gateway call itself `Behind`. Relays would move all its load at once to others that are as full. They already [move load gradually](spill.md) by round trips.

## Measurements

`TestAGatewayBehindALongQueueBlamesNoSeatAndAddsNoPackets` halves the packets that a gateway may pass, for 8 s. It has 40 nodes and 440 questions, and its phones do not ask again.

| How the lag is known | Questions that failed |
|---|---|
| Not at all | 282, in one run |
| From surveys that have ended | 15 to 93, in five |
| And from the open one, once half its peers are heard ahead of their pongs | 0 to 3, in eight |
| Once two are | Up to 6, and some in a fifth of 160 |
| **Once any is, and a tick sooner** | **3 in one run of 150, and otherwise none** |

About 260 are refused as `overloaded`. In the first 0.4 s of so sudden a queue a node can still look dead.

On real sockets, `experiments/pacing` ran 300 questions a second on 200 nodes, behind a token bucket that passed 85% of the packets that they needed. One run each, on a busy host:

| | Datagrams a second, at the least | Wait, p50; p99, ms | Unanswered, of 4,200 |
|---|---|---|---|
| With a wait of up to 100 ms for late pieces | 457 | 668; 952 | 0 |
| **As shipped** | 2,812 | 415; 765 | 74, which we take for its refusals |

On the simulated path, 30 ms of jitter with no loss had sent 98% of chunks back to TCP.

## Wrong guesses

- That the pings which a gateway sends anyway are a sample. It pings a slow link far more often than a prompt one, so one slow zone would have looked like its own queue.
- That measured round trips are enough. A queue that grows by a second each second doubles while one is being measured.
- That a wait of 100 ms for late pieces would do. It was in the run that collapsed.

## Distance is no queue

The lag was a whole round trip, so an idle gateway whose nodes were 300 ms away refused a fifth of its questions. It now sheds by the lag less the links' shortest round trips. Patience still follows the whole lag, since far nodes need it too.

| Which shortest round trip | Verdict |
|---|---|
| That of the last eight pings, which the gateway keeps for [leads](gateway-loops.md#leaks) | Surveys replace those within seconds, so a queue would become distance |
| That of the link's whole life | A route that grows would count as a queue for ever |
| **That of the last five to ten minutes, up to 400 ms** | Shipped. A queue that never empties, or is there before a link's first ping, can so stand 400 ms longer at most |

Only the last was built. A route that grows under a running gateway still looks like a queue for those minutes, and we know no quick way to tell the two apart.

With 22 to 40 of 40 nodes at round trips of 200 to 400 ms and jitter, the test bed's gateway refused nothing as `overloaded`. Behind the long queue it still did: 233 of 440 with most nodes 300 ms away (253 and 270 before), and 139 of 320 if the queue began in its first second (147 and 150).
In the first of those 11 questions failed, with the old rule too. When round trips jumped from nothing to 400 ms, up to 21 of 480 got `seat-unavailable`. We take both for the onset, before a survey has ended.
