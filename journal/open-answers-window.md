# A window on a gateway's open answers

## The problem

[The zone cut's rehearsal](sittings.md#the-zone-cut-on-one-machine) leaves two gateways 125% of the packets that each had. They answered 58% of the load behind a queue of seconds, and sound seats were taken out.
**The queue is now short, but the rehearsal still fails.** This entry has what we traced, and every run. [Credit and pairs](credit-and-pairs.md) have since replaced the window's refusals.

## The roofline

We sorted one gateway's packets by peer and kind, and read its queue each second. At 80 questions a second it receives 2,500 packets a second: 1,370 datagrams, 610 other packets from nodes, 310 from relays and 180 from the ledger.
So two gateways carry 83% of the load at best. About 230 of 240 questions a second are answered with no fault, since some phones vanish, and the test needs 192. **That is 83% of the answers, so refusals, resumes and probes must cost next to nothing.** We left the limit as it is.

## What we found

| Cause | Evidence | Cure |
|---|---|---|
| Relays act too late. They judge most questions when those are prepared, 1 to 15 s ahead | The queue swung between 0.1 and 1.8 s, in periods of 10 to 15 s. Behind 200 ms, kernels' copies and their acknowledgements took up to a third of the way | The gateway bounds its open requests, in `gateway/window.go`. That bounds its packets at once |
| A returning zone's dials went at a fixed rate | The queue reached its 3 s, and handshakes ran out of time and were made again | Eight handshakes at a time |
| A seat that a returning gateway had yet to reach was suspect, and so was its whole zone | From reading. The other gateways sent up to 860 pings a second | Only a seat that a gateway has lost is suspect |
| A closed link's kernel went on sending its last ping | 53 s after the cut began, a gateway sent 1,476 copies a second and got 402 resets. Its queue was then 2.3 s | A link that is given up is reset. The next run had no such burst |
| Gateways behind a queue voted sound seats out | 1 of 11 seats in the first run, after the zone's return | A gateway reports its queue. Its vote then evicts no seat whose platform vouches for it, unless the seat's zone is lost |
| Most seats that were taken out only rested as slow | The other 10. Thin nodes share starved cores, and only those with answers measure that | None. The verdict still counts them, and now gives each one's reason and time |

## The runs

Each row is one run. The bucket follows the packets before the cut, so noise there widens it.

| Code | Where | Bucket | Usual queue in the cut | Answered | Evicted; rested | Failed from 10 s after it |
|---|---|---|---|---|---|---|
| `36a3ea1e` | 4 cores of a busy guest | 3,127 | 0.1 to 1.8 s | 59% | 1; 10 | 1,583 |
| The window, and dials spaced by half the lag | 7 cores, at a load of 100 to 220 | 3,478 | Under 0.3 s | 78% | 27 in all | 4,038. The return filled the queue, and the generator shed load |
| All but the reset | A machine with no `nft`: three runs ended at the cut | | | | | |
| The same | 4 cores of 32, beside the next two | 3,131 | 0.05 to 0.6 s | 55% | 0; 1 | 2,576 |
| The same | Likewise | 3,158 | 0.05 to 0.6 s | 53% | 0; 0 | 403 |
| The same, at `RATE=4290` | 24 of those cores | 34,735 | Under 0.2 s | 74% | **12**; 0 | 5,071 |
| The same, at 240 | 7 cores, at a load of 150 to 250 | 3,392 | Under 0.2 s | 65% | 0; 0 | 52 |
| **What ships** | 7 cores, at a load of 120 | 3,204 | Under 0.3 s | 59% | 0; 4, three of them before the cut | 282 |

No run that reached its verdict broke a promise, and none had its waits back in time but the one at 4,290, whose waits were long before the cut too.
That one was short of cores. Its p99 was 2.5 s before the cut, and its generator shed 30,869 questions, which is nearly all that failed: 391 ended as `busy`. It has no control, and **we did not learn why its 12 seats were evicted.**

**The window buys a short queue, and no goodput.** In the simulation, with 85% of the packets that a gateway needs, the median lag falls from 0.8 s to 0.1. Of 320 questions it answers 164 to 250 in 20 runs, and 210 and 236 without the window.
That test first had too few open answers for the window's floor of 64 to let it act. Its least share of answers went from a half to a third once we had seen that spread.

## What is left

| Cause | Evidence | What we would try |
|---|---|---|
| A gateway's refusal costs its own packets, and phones come back | Relays' packets went from 310 to about 700 a second, and nodes' by TCP rose by 300. That is all of the 25% to spare | Let relays refuse a share of begun questions that the gateway names |
| The backlog outlasts the cut by 25 s or more | The returning gateway's 1,333 links take 10 s of its way, and booked questions then fill all three | |
| The returning gateway still pings most of its links at once | 1,391 pings a second, 10 s after the return, and a queue of 1.4 s. Not traced | Pace the controller's doubts as a roll call is |

## Other checks of the links

- **Loss passes for a dead connection.** With 200 real connections on a loopback that dropped packets at random, `sock.Overtaken` was true for 0 of 7,508 pings with no loss, 1 of 7,398 at 1%, 13 of 7,062 at 5% and 161 of 5,052 at 20%.
  The 2 s after which a link closes anyway passed 0, 0, 3 and 50 times. Waiting for one more retransmission would cost a firewall's recovery about 0.4 s, so this stays.
- **A test had gone blind.** `TestAnAnswerIsLostOnlyIfBothOfASeatsNodesSaySo` asked at 0.5 s, before its link was silent. A gateway that skips a silent former node passes up to 0.6 s, and fails from 0.65 to 0.8. It now asks at 0.725.
- **A watcher that had been stopped could still tick,** which the race detector found in a test that makes its own ticks.
- **Pauses of 6 s with real processes** of a gateway, a node, a ledger replica and a relay, in turn, at 150 questions a second on 12 nodes: none of 5,762 questions failed, and no promise broke, in one run.
