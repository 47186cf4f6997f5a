# Telling a silent machine from a slow one

## The problem

A crash closes sockets. A pause, a power loss or a partition does not, so each cost a time-out: 2 s for a question at a paused relay, 1.5 s at a paused gateway,
and up to 11 s in a partition. Relays are the hard case. Every phone finds out alone, so a third of all questions pay for as long as one relay of three is silent.
Behind the relay, one discovery serves everyone.

## Before the receipt

| Design | Result |
|---|---|
| A short fixed time-out | Not built. No one figure fits links of 1 ms and of 650 ms |
| A new acknowledgement from the relay | Not needed. `Expect: 100-continue` with the body sent at once is one, and our relays already answered it |
| With no receipt, give up and seal again | Not built. Each wrong guess would cost a token and an inference, most often under overload |
| **With no receipt, send the same bytes through a second relay, and keep both** | Chosen. The ledger accepts one. A wrong guess costs a request |
| Doubt every request | Not built. A bundle's time includes the gateway's. Only the first request after a gap is doubted, which also limits a question to one early hedge |

The drill makes a warm phone's client only when it asks, so it tells the client the round trip of warm-up. A cold phone on a kept connection, which only the drill has, still waits 250 ms.

## After the receipt

A relay that paused while it held a question cost 2 s: 1.25 s of silence and 0.75 s for a check on the side. About 1% of the questions in 7 s are waiting there for a first output,
so `silent-machines.json` failed its row of 1,000 ms in most runs. A photo got a second more for each 32 KiB, and a relay that restarted in that time answered the check, so it could wait out its deadline.
Here a wrong guess costs a token and an inference.

| Design | Result |
|---|---|
| Shorter limits, from the round trip | Not built. Silence until the first output is the model's time, which no round trip predicts |
| Only check sooner | Not built. Each slow first output would cost a handshake and a view, and more of them under overload |
| Leave after a missed sign of life | Not built. One lost packet would cost a token |
| Count the bytes that the socket took | Not built. A paused relay's kernel takes them too, and a phone's own buffers hide a slow link |
| A run ID in the relay's replies, to notice a restart | Not built. Several relays may share an address. A pulse that stops shows the same |
| **A pulse every 250 ms. If one is missed, check that relay, and then a second** | Chosen. The relay is left only if the second answers and it does not. A stall of the phone's link holds up both |

The pulse says whether the upload goes on, so an upload is judged by its progress. It has a clock apart from the node's, or a relay's pulse would hide a silent seat.
It is asked for in `Keep-Alive`, which proxies drop, since some take a 102 for the reply.

A connection that is refused, or breaks before its receipt, now sends the same bytes to the next relay. That saves a view, a seal and an attempt, and for a broken one the token.

**Wrong guesses.**

- Checking sooner also ended the check sooner, so a link that stalled for 1.2 s lost a token. A test caught it.
- We took the tokens lost on the satellite link for the new code's doing. The old code lost them too. Those phones had probably measured a fast link before, and gave up just before their receipt came.
  A check that no relay answers now lasts longer.
- Phones went round the relays by a step of ±1, so a failed relay's phones all fell on its two neighbours. A random prime spreads them. But a step that lasted let a gateway sort devices into groups, so it is now drawn again after each question.

## Links

Giving up on a gateway's unread requests after 50 ms, and later once it had been seen to be slow, **failed**. A busy machine's first stall made relays resend
questions that the first gateway then spent, and tests on four loaded cores got `token-spent`. Patience now starts long, follows the watcher's own lateness too, and falls to 100 ms.
That fix also stretched the time before a gateway is merely avoided, which was wrong: avoiding is free.

Resending at the relay what a frozen gateway had *read* was not built. Its token is spent, so the relay ends it after 300 ms and the phone pays again.

## A zone cut off

Each question's attempts in the drill's history showed where the time went.

| Cause | Fix |
|---|---|
| Phones lost two attempts in the cut-off zone, and then spread their last two | Its gateway says that it is stalled, and its relay refuses |
| Spends already under way there waited a second for the ledger | The gateway cannot tell that from slow disks. The relay can, since it hears no other zone, and ends them |
| Once a relay's busiest link to a gateway had died, it tried the idle ones | The dead link keeps its place until the next is up |
| A gateway that had been paused was slow to give up on nodes for the next 15 s | Its own long pause no longer stretches its patience |
| Moves from dead seats waited 0.2, 0.4 and 0.8 s, for a manifest that takes 2.5 s | They do not wait, but the last redraw does |
| A question with no redraw backed off for up to 8 s between looks at its seat | About 2 s |

We simulated 6,000 phones that ask in the 2.5 s before a lost zone is dropped, once each:

| Redraws in hand | Failed, before and after | p95, ms | p99, ms |
|---|---|---|---|
| 4 | 9, 0 | 261, 0 | 885, 1,022 |
| 2 | 208, 0 | 254, 2,215 | The deadline, 3,622 |

Moving without a pause then failed one question in a drill. It used four attempts in a second, at gateways that still served dead seats' bundles. So the last attempt waits too.

**The 25 s on [separate machines](separate-machines.md#real-power-loss-and-a-collapse) did not recur in a plain partition**, two-way or one-way, even on that run's commit.
With three witnesses paused as well, the manifest cannot drop the zone, and questions that run out of redraws must wait for their seat. That gave 21 s, and may be what happened. We did not see that run's pile of open questions.
In one pair of such runs the last answer came 8.2 s after the partition's end on `ab1a019`, and 2.7 s after on `e9da749`. **But more questions waited over 5 s: 47 against 17**, of 7,000.
Holding the last redraw gains nothing while the manifest is frozen, and turns 1.3 s into 4 or 5. We have not shown that the rest is chance.

## Results

`workloads/silent-machines.json` at `small` (150/s, 12 nodes), on five vCPUs of a shared AMD EPYC guest, with the data on tmpfs. `ab1a019` and `e9da749` ran in turn, and `98dc85a`, which adds the wait of the last attempt, after them.
The newer two have other work in them too. Figures are each run's p99 added wait of warm text in ms, over the 7 s around a fault of 4 s.

| Fault | `ab1a019` | `e9da749` | `98dc85a` |
|---|---|---|---|
| Issuer paused | 9, 11, 12 | 9, 10, 13 | 7, 9, 10 |
| Ledger replica paused | 9, 15, 11 | 13, 12, 10 | 12, 13, 12 |
| Relay paused | 2,039, 2,032, 36 | 36, 410, 32 | 412, 27, 409 |
| Gateway paused | 28, 66, 22 | 113, 98, 92 | 30, 34, 17 |
| Node paused | 195, 361, 433 | 50, 61, 56 | 48, 31, 23 |
| Zone cut off (11 s around 7) | 982, 751, 888 | 311, 388, 318 | 416, 404, 363 |
| Failed questions | 0, 0, 0 | 0, 1, 0 | 0, 0, 0 |
| Relay's CPU, µs an answer | 2,179, 2,296, 2,241 | 2,471, 2,318, 2,453 | 2,266, 2,162, 1,936 |

About 1% of a window's questions are caught, so its p99 is either theirs or not. Three more runs of `ab1a019` all failed the row, and all three on commits between passed it.
Before receipts and stretched patience (`4bae77e`), a paused relay's p90 was 262 to 1,231 ms, and a cut-off zone's p99 over 3 s.

| Other runs | `ab1a019` | `e9da749` |
|---|---|---|
| `wrong-disks.json`: the photo sent as its relay loses power | Its deadline, in earlier runs | 0.7 s |
| `slow-links.json`: attempts lost as `offline`; tokens an answer | 24; 1.072 | 21, all at a fault; 1.068 |
| 3% of packets to phones dropped, trips of 5 to 60 ms, first outputs of 0.2 to 1.5 s: second attempts in 5,087 questions | 0 | 0 |
| The same: relay's CPU, µs an answer | 2,531 | 2,870 |
| `peak.json` at 250/s, one relay of three crashes: p99 of all questions in the 2 s before, ms | 423, 275, 317 | 327, 324, 467 |
| The same, in the 2 s after | 397, 286, 204 | 152, 143, 195 |
| The same: attempts lost to a refused connection | 330, 328, 348 | 0, 0, 0 |

**What wrong doubts of a receipt cost** (`638f573`). With no fault, requests rose from 3.040 a question to 3.042-3.043. With the fabric confined to two cores at 330/s, they went from 3.028 to 3.047-3.120, and no token was wasted.
A first version, which told warm phones the plain mean of warm-up, made 3.138 requests and wasted 2 tokens in 4,577 questions.

## What is left

- A question that a paused relay holds costs 0.4 s and its token, not milliseconds. The checks take about a dozen round trips, so on a link of 140 ms it is still 2 to 4 s.
- Pulses end with the node's first padding, after a second. A relay that stops later costs 1.3 s, and a node that does about 2.5 s. One that stops in the middle of an answer costs 2 s, and the answer.
- A question that went to two relays and has had no pulse waits 3.25 s if the one that has it then stops.
- Slow first outputs cost the relay up to three more writes each. HTTP/2 and stock relays send no pulse, so there they cost a check.
- A relay that pauses for 0.4 to 2 s now costs tokens where it cost only time: `stutter.json` lost 141 attempts to relays in 15,800 questions.
- A relay's crash still sends all its open streams to the others at once. Spreading them out would only make those users wait.
- Most waits of 4 to 9 s in these runs were cold phones. The drill left them one token, so a second attempt took the random pauses on the way to the issuer. `16c4674` fixed that.
