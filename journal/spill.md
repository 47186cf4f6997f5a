# Leaving a slow gateway

## The problem

`rollout.json` [failed at 60,000 questions a second](separate-machines.md#the-failure-at-60000s), with 9,613 `busy:overloaded` errors on 9 of 84 hosts.
We went back to each host's summary and counters, and worked out each relay's [slice of the gateways](links.md) from the layout. The run kept no relay's metrics, so the chain below is inferred.

| Step | Evidence |
|---|---|
| Slices gave gateways unequal load | They are cut by the number of relays, and the 24 relays with few phones came last. Six gateways got 830 to 920 questions a second, and fifteen got 2,700 to 3,900 |
| One gateway's network was full | Gateway 18's tunnel took 0.95 of its core. Phones on its host, which used another gateway, had a median wait of 264 ms, against 10 to 76 on the other gateways' hosts |
| Its relays stayed with it | Relays 24, 27 and 30 had medians of 260 to 350 ms in the first 8 s. Two gateways of their zone were lightly loaded |
| Refused phones went to the next relays in the list | All but 5 of the errors were on relays 22 to 29, each within two places of those three. The neighbours' hosts carried twice the packets |
| Among relays that shared a queue, one did all the refusing | Relays 3, 6 and 9 had one gateway, and 91, 23,518 and 0 failed refetches. A valve engaged at 100 ms and then steered to 50, which its peers never helped with |
| A refetch gave up at its first refusal | 246,842 failed, or 4.9%, many on hosts where no question did. A question asks a second relay |

The first failed question arrived at 7 s, so the refetches, from 20 s, made it worse and did not start it. The issuers' [descriptors](descriptors.md) were a separate fault.
This entry is about the first three steps. Phones now leave a relay for any other, admission steers to the wait that engages it, and `Refresh` asks a second relay.

## The design

A relay's requests fall into 256 parts, each with a home in its slice. Every 50 ms a tenth of the parts look at their home, one random gateway of the zone and one of another zone.
Each moves to the cheapest with a chance that grows with the gain. Away from home a round trip counts half as much again, plus 2 ms, so a healthy fleet keeps its few links.

The measure is a ping, which rides in a packet with a request. Gateways that are not in use are timed by the probes that idle links already had. Bundle requests would have given more samples,
but a phone can make a gateway slow to answer one. The wire is unchanged. Admission is too: it acts on the *quickest* bundle, so it lets go as soon as any gateway in use has room.

| Not chosen | Why |
|---|---|
| The least busy gateway for each request | It spreads every relay over every link, and leaves nothing to batch |
| Moving to the best gateway | All relays would pick the same one |
| Gateways report their load | A gateway cannot see its network's queue |
| Slices weighted in the config | Hosts differed by 1.9 times, and differently in each run |

## What failed on the way

The tests simulate a fleet whose gateways are queues. "Short zone" has one zone at 140% of its capacity. In "one quick", all gateways but one are 40 ms away, so staying put gives 41 ms.

| Rule | Short zone, p99 | One quick, p99 | One quick gateway's load, of 7,000 a second |
|---|---|---|---|
| Compare mean round trips | 51 ms | 175 ms | Swings from 2,700 to 9,500 |
| Add the trend, to both sides alike | 134 ms | 179 ms | Swings by all its capacity |
| Judge one's own gateway by the better of now and the trend, and the other by the worse of lately and the trend | 16 ms | 81 ms | Swings by 44% |
| **The same, with a wider margin, gentler steps, and a memory of slow spells and jitter** | Under 30 ms, the test's limit | 41 ms | 6,560 to 7,200 |

A queue sums excess load, and the rule sums the queue, so the plain rule had to swing. With hosts of two speeds and the run's uneven relays, the last rule has a worst wait of 375 ms at first and then a p99 of 3.5 ms.
It moves 14% of requests, and a relay uses 3.1 links where it used 1.1. Slices alone never catch up. We set these tests' times to settle, 30 and 40 s, after seeing the rule's pace.

Real runs showed two things that the simulation did not:

- **A narrow link is quick whenever it is idle,** and silent when a photo fills it. Each silence changed the homes, which erased the moves. A fifth of the load stayed, for a p99 of 425 ms.
  A gateway now keeps its place for 1.5 s, its silence counts as a sample, and a slow spell is remembered for some seconds.
- **A host that stutters has a short mean.** Stopped for 15 ms in every 30, a gateway measured 5 ms and kept all its load. Jitter now counts too.

## Numbers

Five cores of a shared and busy 32-vCPU guest, three zones with a relay and a gateway each, and `rollout.json` cut to 40 s and 30 nodes, with refetches as its only event. The fault begins at about 5 s.
"Fixed slices" is `7eb392c` with no part allowed to move. Builds ran in turn. A dagger marks a run whose generator was over 2 s late, on cores that other work also used.

330 questions a second and 6,000 refetches, with `tc qdisc add ... tbf rate 9mbit burst 80kb latency 150ms` on the way to one gateway:

| Build | Failed questions, of 13,185 | Failed refetches | Warm text p99 from 15 s, ms |
|---|---|---|---|
| `ab1a019`, as in the failed run | 1; 3,386†; 28; 50 | Over 1% in all four | 1,108; infinite†; 937; 868 |
| Fixed slices | 3; 6†; 963†; 1 | 0; 120†; 1,628†; 0 | 861; 6,382†; infinite†; 1,087 |
| **`7eb392c`** | 0; 0; 69†; 0 | 0; 0; 119†; 0 | 38; 71; 6,668†; 77 |

With no fault, builds on the way had 51 to 73 ms, and no request left its slice at the moment that we looked. The old build's relay refused phones as at full scale, but its questions failed on their deadlines, not as `busy`.

150 questions a second, with one gateway at half speed by stuttering. The first round was disturbed too: its generator was up to 225 ms late.

| Build | p90 of all questions, ms | p99 |
|---|---|---|
| Fixed slices | 118, 21, 21 | 238, 35, 36 |
| **`7eb392c`** | 355, 11, 12 | 649, 28, 25 |
| `7eb392c`, no fault | 17, 10, 10 | 39, 18, 21 |

When every gateway is short, moving gains nothing and might cost. `surge.json` at half its rate on one core passed six times of six. Fixed slices answered 10,197, 12,095 and 11,524 questions, and the new rule 10,034, 12,517 and 11,198.

## Should a refetch be refused for the gateways' sake?

It costs them nothing. But a question is admitted at its view, and most refusals come before the handshake, when the two look alike. Sparing refetches would take a mark on the request, and a handshake for every phone that is then refused.
Now that a relay refuses only when all its gateways have a queue, we left it: a refresh can wait, and the next question fetches its own view.

## Packets

We counted them with the full run's rate on each link between a gateway and a node, in one overloaded run. A question took 7.6 packets from its node and 7.7 bare acknowledgements back, of about 28 between servers. Pings were 0.5.
On loopback, Linux acknowledged each of 20 packets sent 150 ms apart, whatever `TCP_QUICKACK` and `TCP_DELACK_MAX_US` said. Sending a node's answers through fewer gateways would need the relay to know the seat. So we cut none.

## What is left

- One [run at full scale](separate-machines.md#the-second-run-at-60000s) has followed. No question that was asked failed, but its layout was better too. Loss alone was only simulated.
- A relay sees the way to a gateway, and not the gateway's way to its nodes. A slow link for photos alone shows only if it delays text too.
- A relay whose own network is full sees every gateway as slow, and refuses. That is right, but near relays then send their phones through the same full tunnel.
