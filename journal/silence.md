# Telling a silent machine from a slow one

## The problem

A crash closes sockets. A pause, a power loss or a partition does not, so each cost a time-out: 2 s for a question at a paused relay, 1.5 s at a paused gateway,
and up to 11 s in a partition. Relays are the hard case. Every phone finds out alone, so a third of all questions pay for as long as one relay of three is silent.
Behind the relay, one discovery serves everyone.

## The phone

| Design | Result |
|---|---|
| A short fixed time-out | Not built. No one figure fits links of 1 ms and of 650 ms |
| A new acknowledgement from the relay | Not needed. `Expect: 100-continue` with the body sent at once is one, and our relays already answered it |
| With no receipt, give up and seal again | Not built. Each wrong guess would cost a token and an inference, most often under overload |
| **With no receipt, send the same bytes through a second relay, and keep both** | Chosen. The ledger accepts one. A wrong guess costs a request |
| Doubt every request | Not built. A bundle's time includes the gateway's. Only the first request after a gap is doubted, which also limits a question to one early hedge |

The drill makes a warm phone's client only when it asks, so it tells the client the round trip of warm-up. A cold phone on a kept connection, which only the drill has, still waits 250 ms.

## Links

Giving up on a gateway's unread requests after 50 ms, and later once it had been seen to be slow, **failed**. A busy machine's first stall made relays resend
questions that the first gateway then spent, and tests on four loaded cores got `token-spent`. Patience now starts long, follows the watcher's own lateness too, and falls to 100 ms.
That fix also stretched the time before a gateway is merely avoided, which was wrong: avoiding is free.

Resending at the relay what a frozen gateway had *read* was not built. Its token is spent, so the relay ends it after 300 ms and the phone pays again.

In a partition, the long waits were phones that lost two attempts in the cut-off zone and then spread their last two. Its gateway now says that it is stalled, and its relay refuses.

## Results

`workloads/silent-machines.json` at `small` (150/s, 12 nodes), and the same with crashes or power losses, on six shared vCPUs of an AMD EPYC guest with the data on tmpfs.
`4bae77e` and `638f573` ran in turn. The second has other work on CPU and retries in it too. Figures are each run's p99 added wait of warm text in ms, over the 7 s around a fault of 4 s.

| Fault | `4bae77e` | `638f573` | Worst wait of any question, s |
|---|---|---|---|
| All five pauses, over 35 s | 2,033, 2,048, 2,038 | 36, 34, 25 | |
| Relay paused | 2,174, 2,277, 2,181 | 2,039, 2,056, 39 | 6.2-7.6 → 3.4-5.1 |
| The same, at p90 | 262, 1,231, 271 | 20, 20, 19 | |
| Gateway paused | 39, 38, 310 | 70, 31, 25 | 4.4-6.2 → 0.8-8.0 |
| Issuer paused | 19, 28, 23 | 16, 13, 14 | 0.07-0.41 → 0.05-0.10 |
| Ledger replica paused | 21, 37, 16 | 12, 12, 12 | |
| Node paused | 58, 112, 93 | 37, 368, 178 | 2.5 → 1.1-5.7 |
| Zone cut off (10 s around 7) | 3,464, 3,513, 3,236 | 943, 988, 972 | 11.1-11.6 → 1.9-11.4 |
| Relay crashes | 114, 49, 103 | 116, 29, 31 | |
| Gateway crashes | 33, 78, 38 | 38, 34, 27 | |
| Node crashes | 40, 27, 63 | 18, 33, 27 | |
| Relay loses power, one pair; p90 | 2,215; 266 | 2,013; 22 | 17 → 18 |
| Gateway loses power, one pair | 27 | 366 | 8.4 → 1.1 |

No run of the new code had a failed question or a broken promise. Around the relay's pause, tokens beyond one a question fell from 139-157 to 64-73, of which about 58 are
streams that broke. Requests fell from 3.61-3.70 a question to 3.51-3.54. In the partition, such tokens fell from 225-239 to 86-115, and requests went from 4.13-4.18 to 4.15-4.55.
The earlier 234 ms with a ledger replica paused did not recur on tmpfs. Its like, seen once here, began before the pause, and looked like a stall of the disk that all replicas share.

**What wrong guesses cost.** With no fault, requests rose from 3.040 a question to 3.042-3.043. With the fabric confined to two cores at 330/s, the same code with these changes off and on ran in turn:

| | Off | On |
|---|---|---|
| Requests a question | 3.028 each time | 3.050, 3.120, 3.047 |
| p99, ms | 53, 80, 49 | 54, 120, 40 |
| Tokens wasted | 0 | 0 |

That was before cold phones hedged, and with the 50 ms patience. A first version, which told warm phones the plain mean of warm-up, made 3.138 requests and wasted 2 tokens in 4,577 questions.

## What is left

- **A relay that pauses after its receipt still costs 2 s**, and a photo more. Those are the questions that wait for their first output at that instant: about 1% of 7 s,
  and 0.1% of a minute. So the workload's row of 1,000 ms fails in about half of runs. A relay could repeat its receipt while it waits. On a lossy link each lost repeat would
  then cost a token and an inference, and that was not measured.
- A photo whose relay loses power and returns can wait 18 s. The relay answers checks, and the watchdog allows for a slow upload.
- A paused node is no better at p99. It is one of 12 here, and each gateway finds out for itself.
- Most waits of 5 to 8 s are cold phones. The drill leaves them one token, so a second attempt takes the random pauses on the way to the issuer.
- The two longest waits in a partition stayed at one seat until it healed, as a phone with no redraw left must.
