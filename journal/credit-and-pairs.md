# Credit at the relays, and two chunks to a datagram

## The problem

[The zone cut's rehearsal](sittings.md#the-zone-cut-on-one-machine) leaves two gateways 125% of the packets that each had, for 150% of the load. With [a window](open-answers-window.md) they answered 56% of it, where 80% are needed, and waits of 14 s outlasted the cut.
On 44 real hosts the gateways had room, and 17 live seats were evicted. On 10,000 nodes whose hosts were busy, up to 1,400 were out at a time.

## The roofline

At the packets that an answer cost, two gateways carry 83% of the answers, which is the limit itself. So no way of refusing could pass with any margin, and an answer had to get cheaper.

| A gateway receives, a second | At 80 questions | At 120 |
|---|---|---|
| Paced chunks, 17 an answer | 1,320 | 1,980 |
| The same in pairs, 10 an answer | | 1,200 |
| All else | 1,100 | About 1,550 |
| The way passes | | 3,125 |

## Options

| Option | Verdict |
|---|---|
| The gateway refuses what is over its window | Removed. Each refusal, and each return of its phone, cost the packets that it lacked |
| One limit for every relay, in the gateway's notice | Not built. It must suit the three relays that use a gateway, so the other 93 could each spill as much again |
| **A limit for each relay, by what it has open** | Ships. Its changes leave with the chunks, and cost no packet |
| The relay holds a question until there is credit | Not built. Phones send copies of a silent question, and already wait and return after a refusal |
| Tell admission a load of over 1 while credit is short | Removed. Most questions come 1 to 15 s after they were let in, so it cut the rate for that long before it saw any effect. It now gets the rate that the gateways take, as a ceiling |
| A pace of 300 ms while the gateway is full | Not built. The gateway could then choose which tokens share a padded chunk, and phones resume after 350 ms of silence |
| **The same chunks, two to a datagram, which the gateway passes on a pace apart** | Ships. Phones see one gap of 300 ms. The middle of an answer comes 150 ms later, and its first and last words do not |
| Pairs at all times | Not built. It would spend that 150 ms when nobody needs it, and leave nothing for a lost zone |

The relay refuses without knowing the seat, so neither it nor a gateway can pick whom to refuse. The phone keeps its seat and its token, as after any `overloaded`.
**The costs:** a stock relay knows no limit, so only the gateway's fixed bound holds it back. A relay can tell an answer that was not paired, as from an older node. Chunks of over 591 bytes are never paired, and a model's of 532 fill a datagram in twos, so they gain less where a link has several answers.

## The zone's return

We counted about 15 packets for a new link, half of them for its four samples of distance. A return takes 2,667 links, which is over 10 s of all that the three gateways have to spare.
Eight handshakes at a time still fill any spare room, so the window then took that room from questions. The returning gateway also got a third of the questions as soon as it reached half of the seats.

- A nearly full gateway now dials seats that are not listed at a rate that follows its traffic, and pings less. In the rehearsal the zone's seats so take about half a minute to return. Our first ration also held at a cold start, where a gateway is full of its own dials.
- A returning gateway keeps questions away until it has its links.
- The burst of pings that we had not traced was the controller's. Two losses at any one gateway had every gateway ping that whole zone, four times a second: 1,172 pongs a second here, and then a queue of 0.8 s. Suspicion now spreads by 16 seats for each loss.

## The runs

Each row is one run, on seven cores of a guest whose load was 50 to 360. Waits may be twice the worst p99 before the cut, and 50 ms more, so a noisy start eases that row.

| Code | Answered in the cut | Failed, of 26,947; from 10 s after the cut | Worst p99 from then on; before the cut, ms | Live seats evicted; rested | Verdict |
|---|---|---|---|---|---|
| `ac64f9eb` | 56% | 5,332; 791 | 14,032; 40 | 0; 0 | Fails three rows |
| Credit alone | 74% | 3,315; 72 | 3,404; 208 | 0; 2 | Fails four |
| Pairs alone, with no window at all | 81% | 927; 0 | 5,148; 141 | 0; 0 | Fails its waits |
| Both, `029cd2d1` | 92% | 463; 0 | 3,955; 95 | 0; 0 | Fails its waits |
| With the cheaper return, whose changes we did not measure apart | 97% | 1; 0 | 381; 204 | 0; 1 | Fails for a seat that rested before the cut |
| `e7384560` | 93% | 516; 0 | 775; 160 | 0; 0 | Fails its waits |
| The same | 98% | 0; 0 | 328; 122 | 0; 1 | Fails both of those |
| Pairs also at the load that last filled the gateway | 91% | 488; 0 | 1,101; 175 | 0; 1 | Fails both |
| The same | 90% | 664; 0 | 336; 254 | 0; 0 | **Passes** |
| Untimed peers left out, `0adc1e0f` | 94% | 384; 0 | 1,543; 203 | 0; 0 | Fails its waits |
| The same | 98% | 1; 0 | 1,298; 57 | 0; 0 | Fails its waits |
| The same | 95% | 0; 0 | 516; 100 | 0; 0 | Fails its waits |
| Load moves only slowly to a nearly full gateway | 96% | 0; 0 | 995; 72 | 0; 0 | Fails its waits |
| The same | 97% | 0; 0 | 201; 76 | 0; 0 | **Passes,** by 1 ms |
| The same | 96% | 2; 0 | 2,130; 119 | 0; 0 | Fails its waits |
| **What ships,** with [the changes for full hosts](#at-60000-questions-a-second), `5e2534fc` | 94% | 349; 0 | 214; 112 | 0; 0 | **Passes** |

No run broke a promise. **Answers, errors and evictions now hold, and the waits after the cut mostly do not.** We found three causes of those.

| Cause | Evidence | Cure |
|---|---|---|
| Relays moved most of their load to whichever gateway was quickest, and it then had a queue | The 775 and the 1,298 ms. Load went round the three gateways in about 12 s | We first blamed the fading share of pairs, and had it rise again at the old load. That was not enough. Relays now move to a nearly full gateway at a twentieth of the pace |
| All three gateways get a queue in the same second | The 1,101, the 1,543 and the 995 ms. In the second, each asked for 140 to 200 chunks a second again, so we take it that the nodes' cores stalled | Those requests, their replies and the pings took all the spare room for a second or two. Since these runs, a burst of late pieces [gets more time](#at-60000-questions-a-second) |
| The backlog of the cut's first seconds lasts to its end, and the returning gateway takes 5 s to make its links | Two of the last three runs still had a p99 of over 2 s at the cut's end | None |

**The seats that rested** were, we think, the first of a starved process's nodes to have streamed for long enough to time their ticks. The others reported no lateness, and counted as prompt. They are now left out of the comparison.
We first left them out always, and a stuttering machine in an idle pool then no longer rested, which a test requires.

**The cut's first 15 s are still slow,** with a p99 of 3 to 9 s. Pairs reach only new answers, and those seconds also bring the resumes, the roll calls and a third of the prepared questions' moves.

In the simulation a gateway has 85% of the packets that it needs, counted both ways. Of 320 questions it answered 182 to 262 on credit alone and 241 to 295 with pairs, in ten runs each. We had guessed 90% for pairs. With only 40 nodes, chunks already share datagrams.

## At 60,000 questions a second

`zone-full` on `f1a80924` answered 72% in the cut, with 500,000 questions open and a p99 of 25 s. Its hosts lost up to 58% of their time to others. **The limits hardly acted.** The run kept no gateway's metrics, so we infer the causes.

| What the run shows | What we infer | Change |
|---|---|---|
| Under a tenth of the real clients' questions had a failed envelope, and a tenth of the envelopes took over 1.6 s to reach their nodes. Gateways' hosts had no idle time, and no live ledger replica was given up | A host that is short of processors gives each socket a turn. Pongs and votes, which were our measure, wait for one, and the relays' heavy links fall seconds behind | The gateway also times its busiest relays' links, while it has other evidence of trouble of its own. Relays can be late by themselves, so the window keeps a third of its places whatever happens |
| Each gateway used 1.55 of its host's four cores. The tunnel and the host took the rest | Its share of the processors never reached the 80% that brings pairs | A wait of 50 ms for a turn brings them too |
| Gateways took 4,000 to 16,000 datagrams a second where 37,000 were due, and the most stolen took a third of their share before the cut | Nodes counted pieces that were only late as lost, and fell back to TCP, which costs more and has no pairs | The two below |

A model of one loop, with 200 links and 800 answers, stalls twice a second and loses no packet. Cells give the pieces that took the link, and those that were asked for.

| Stalls of up to | Before | The gateway says which pieces were only late | A burst of late pieces gets 100 ms more | Both |
|---|---|---|---|---|
| 100 ms | 0; 4.6% | 0; 4.6% | 0; 0 | 0; 0 |
| 300 ms | 34%; 7.9% | 0; 11.9% | 0; 5.6% | 0; 5.6% |
| 600 ms | 51%; 9.3% | 0; 16.7% | 35%; 10.3% | 0; 13.8% |

Our first model, in which what was held up came a tick after the stall, showed no fall back at all. **No run of that size has tested these changes.**
We tried them twice on one machine, at 360 questions a second with no bucket, and with the three gateways and 16 busy loops on one core. They answered 67% and 61% in the cut, refused the rest as `busy`, and had under 2,900 open.
In the second run gateways set limits of 280 to 950 while their lag was at most 0.1 s. The guest's load passed 300 in that one, and after the cut the generator shed load and 460 live seats were taken out. The control on the older code never started, so these show no gain.
That run of `zone-full` also evicted live seats that gateways still reached, whose platforms had them as not ready. We take it that their starved nodes missed two polls, and left that as it is.

## Evictions

The 17 seats of `zone-fifth` were of two machines, 16 of one's 167 and one of another's. The host stole up to 28% of the first's time in those seconds, and all were well again at once. Six returned seats of a third went the same way, at 50%.
On 10,000 nodes, one busy host at a time lost most of its seats for about a second. The log did not say whether gateways or platforms had the seats out, so we infer that from their scatter. It now says so. The 12 seats of the earlier run at `RATE=4290` were not traced.

| Rule | Verdict |
|---|---|
| Every seat gets more time | Not built. A dead machine must be out in about a second |
| **A seat gets 2 s while most of its machine is reached** | Ships. The machine's other seats are doubted meanwhile, so a dead one is soon found |
| **So does one whose machine has lately had a seat missed and reached again** | Ships. No dead machine does that. Neither rule holds in a zone that is mostly missed |
| Such machines' seats stay once they are over a tenth of the pool | Landed, and was wrong twice. One host is under a tenth. And in a noisy fleet every machine has been late, so a lost zone would have stayed for 5 s |
| **The same, only while a seat of that machine has been regained since the loss** | Ships |

The sampled suspicion does not seem to delay a lost zone. It was out 3.0 and 3.3 s after the new leader took over, and 2.9 and 4.0 s in two earlier runs. None of these rules has yet shown on real hosts that it ends those evictions.
Gateways that woke together from a long pause evicted two seats 26 ms later, in 1 simulated run of 20, since they reported while finding their links closed. One that wakes so late now waits a second first.
A machine that goes wholly silent without warning, for over half a second, is still evicted, and returns 2 s later.

## Loss that closes sound links

A link to a node had two or three tries before [the check for a firewall](dead-connections.md) closed it. Waiting for one more would have taken that recovery's worst case from 1.66 s to over 2.
The gateway now repeats an unacknowledged ping at each tick until the check, which lets the kernel repair a loss at once. These are 600 real links on a loopback that dropped packets at random, in one run each.

| Loss | Pongs that took 200 ms or more, before; after | Links closed, before; after |
|---|---|---|
| 5%, for 50 s | 1,493 of 15,459; 125 of 15,942 | 6; 2 |
| 5%, for 240 s | 7,168 of 72,672; 569 of 75,423 | 36; 8 |
| 20%, for 50 s | 3,770 of 11,019; 1,615 of 13,312 | 272; 109 |

**That lessens the fault, and does not end it.** We expected a hundredth as many. Our guess is that a link which has had a timeout has no room in its congestion window for the repeats.
