# Where the seconds go when a zone is lost

## The problem

`zone-loss.json` at `one_machine` had a warm p99 of 960 to 2,049 ms in the cut's first 10 s, where 1,000 are allowed, and up to two questions failed as `token-spent`.
On [separate machines](half-scale.md) the p99 stayed near 800 ms for the whole cut. Three tests of silence were [looser than the release's](replaced-tests.md).

The drill's history has only attempts. So a scratch build logged every action and report of each question's machine, and printed the slow ones.

## The first seconds: the phones' own stampede

Finding the dead seats takes gateways 0.4 s, and the manifest drops them 0.3 s later. That was not where the time went. For two seconds every request took 100 to 400 ms,
since the two relays that were left were making handshakes. Five in nine of the 4,400 open answers had gone silent, and under 2 s held about 3,800 hedges on new connections, where a quiet second has 750 connections in all.

| What the traces showed | Change |
|---|---|
| After one silence, every later request closed its relay's connections and dialled again, though that relay had just replied | Only the first request after a doubt |
| Each resume made a QUIC handshake, and if it lasted a TCP one too | Once the app has part of the answer, resumes use TCP. On a 60 ms link that lengthens the pause by 120 ms |
| A seat's refusal sent the question to a new relay for a second opinion, though a view would settle it. A third of prepared questions do that for 15 s | It first asks the same relay, with a view |
| After a move it shunned the relays that had refused the old seat, and so went back to the one that was cut off | It keeps the last of them |
| Answers on dead seats asked every 0.5 s, and after 4 s all their users asked again at the same instant | Once a second, and for 3 to 6 s |
| A question with no output yet needed three refusals to leave a seat that the manifest had out, and waited for slow copies of its message | One refusal, and no wait |

Runs of the workload's first 40 s, with the cut at 8 s, on 32 cores. Each is one run.

| Build | Warm p99 in the cut's first 10 s, ms | New connections for hedges, a question, in its first 2 s |
|---|---|---|
| The first, fourth and fifth changes, with hedges after 5 ms and two trips | 1,288 | 1.18 |
| All six, and a short trip counted as longer (below) | 343 | 0.01 |

We did not have the machine for long enough to measure each change by itself.

The whole workload then ran three times. The first 10 s had 719, 460 and 664 ms, and no question failed in them. **None of the runs passed.** In the first, the phones' processes collected garbage together.
In the other two a compiler took all the machine's cores for some seconds, 40 s after the cut. The slices that neither touched had a p99 of 21 to 79 ms, where 100 are allowed.

## Tokens

A hedge and its first copy race for one token. With a zone lost, a shard has two replicas, so each copy can get one vote and both fail. A starved gateway also spent tokens whose relay had given up on it, and then dropped their envelopes.
The phone waited for the earlier copy on a timer of 50 ms, eight times as long for each token. The fourth wait was 25 s, and went on after that copy had ended.

The timer is gone: the earlier copy is awaited by the rule for silence, like any request. A gateway now forwards a whole envelope that it has paid for, even if its relay has gone.
These causes were read from the code, since no traced run had such a failure. In the run that the compiler froze, two questions still failed as `token-spent`, on a last attempt after three busy seats.

## A silent relay

A phone may not remember silent relays from one question to the next, since each new connection must draw its relay. With a third of them silent, one new connection in nine meets two in a row.
The old waits were 250 ms and then 500 for a phone that had measured no trip, which is the 800 ms of the separate machines. That is arithmetic: we did not run there again.

| Option | Outcome |
|---|---|
| The relay sends its first heartbeat at once | Not built. It costs a packet on new connections too, and the release's relays and nginx would not send it |
| Count the kernel's acknowledgement | Not built. A paused relay's kernel gives one too |
| **`Expect: 100-continue` on kept connections, and the handshake on new ones** | Chosen. A phone that gets a reply without it stops expecting it |
| Keep the wait at two trips for the first three relays | A link that turned five times slower was hedged twice. Each silence now adds a trip |
| Allow two missed heartbeats in mid-answer | A paused relay then cost 862 ms, where a test allows 600. Dropped |

On a 60 ms link, one, two and three silent relays now cost 125, 325 and 645 ms. A message lost 420, 1,260 and 2,940. The drill's warm phones had also forgotten their round trip, which a running app knows, so the estimate now belongs to the transport and travels with its ticket.

Calls that need a view at the same time share one request and its refusal. Twenty questions make at most five requests of overloaded relays where they made sixty.

The first version closed only the new relay's idle connections, and never did so for a part. After an unseen change of network, a part's hedge then took a second dead connection,
and was given a second for each 32 KiB: a chat's turn of 794 KB waited 27 s. The first request after a doubt now closes them all, and that allowance stops at 1 s wherever a sign can be expected.

## Slow is not silent

Quicker hedges made the stampede worse at first: with no link delay the wait was 7 ms, and nearly every new question was hedged. Four things hold them back.

- The trip is a mean and a deviation, as in TCP, and acks feed it. One sample counts for at most four times the usual, since a single pause had slowed the next ten hedges.
- A trip under 30 ms is mostly the relay's own time, and counts as 16 times as long, up to 30 ms. A real link hardly notices.
- A question that wakes late waits twice its lateness before it doubts. On a starved host the sign is usually in the socket already.
- As before, one wrong doubt makes the question's margin a second.

## A paused node, and a shard that is down

100 questions a second on 12 nodes, one run each on five busy cores. The p99 is of all questions asked around a node's pause, or while every ledger replica was down for 5 s.

| Build | Node paused, ms | Ledger down, ms | Its slowest question |
|---|---|---|---|
| The release | 196 | 15,294 | 16.8 s |
| Now | 454 | 7,442 | 8.1 s |
| With the back-off's longest pause halved, and a generator 2 s late | 111 | 7,381 | |

Only about 1% of the first column's questions meet the paused node, so it is either theirs or not. The slowest took 0.8 s. An answer that it had begun waits 3 to 6 s for it to return, and then breaks.
After the ledger's return the rest is the back-off, which also spreads 5 s of questions over 3 s. Halving it showed no gain, so it stays.

## Spare capacity

The runbook said to stay under 55%, which leaves 82% after the loss. That came from a simulation of nodes with 176 slots. With the 8 slots of the manual's own example, 13% of questions move at 80%,
and a device earns a move for 3%. [The manual](../docs/operations/deploy.md#spare-capacity) now has the measured table. A rollout still drains down to 82% whatever the slots, so on small nodes it costs moves.

## Wrong guesses

- That the 2 s came from the gateway's patience, which its own lateness stretches. In the traced runs the gateways were prompt.
- That a slice of 164 ms long after the cut was the fabric's. All four processes of phones were collecting garbage at once.

## Spare slots

How full may nodes be, when phones draw blindly?

| Slots a node | Highest load at which under 1% of questions move | At a higher load | Peak load that bears the loss of one zone in three |
|---|---|---|---|
| 8 | 40% | At 55%, 2.5% move and the p99 wait is 1 s. At 80%, 13% move | **26%** |
| 16 | 55% | At 65%, 1.8% move. At 80%, 7% | **36%** |
| 64 | 72% | At 80%, 2.3% move | **48%** |
| 176 | 77% | Not measured | **51%** |

The first three rows are one minute each of `zone-loss.json`'s questions with no fault, on 6 to 15 nodes, of which three in ten are a quarter slower. The last is that workload itself, once its zone is lost.

Relays and gateways need room too. When a zone goes, over half of all open answers ask to be resumed within a second, most on a new connection. [Sizing](../docs/performance.md#sizing) leaves them 40% of their cores after the loss.
