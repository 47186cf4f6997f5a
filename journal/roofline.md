# How far nodes and gateways are from their floor

## The problem

A node took 2.1 times the first release's CPU for an answer, and a gateway 1.5 times. Our notes also blamed the grid of the pace for a prepared question's wait.
We looked for the design that would win both back. **There is none that keeps the seat hidden and chunks within 10 ms.** This entry says why, and what was gained.

`experiments/pacing` now runs several programs side by side in one run, which compares them to about 2%. The host was a Zen 5 guest with IFMA, shared with other work,
and its speed drifted by a half. Compare only within a row or a table. CPU is in µs an answer.

## What the first output waits for

It waits for no tick and no hold, streamed or not. The node seals it on the engine's goroutine, and the gateway passes it on at once, with any heartbeat that it held.
From a gateway's door and back, less the engine's time, the median was 2.3 ms with the ledger in memory and 3.4 ms with it on disk. The rest is the spend's trip and cold CPU.
In a drill at 50 questions a second, a prepared question's median was 5.8 ms, and the release's 5.9. At 200 a second on the same four cores it was 23 against 6.4, with the generator 108 ms late.

So the longer wait is queueing for CPU. The grid has a part in that: about a third of a gateway's work arrives at once every 10 ms, and a question waits behind it.

## The bound on batching

Two answers of a node share a wake-up only if they share a phase, and a write only if they also share a gateway. The phase may depend on anything but the seat.
If each relay spreads its streams over P phases, two answers share a wake-up with a chance of at most 1/P, and a write with at most 1/max(P, G), for G gateways.
The shipped design has 1/P and 1/(P·G). So there are two levers, and both make bursts.

**Fewer phases.** Nodes side by side, with three gateways:

| Phases | 15: **ships** | 5 | 3 | 1 |
|---|---|---|---|---|
| Node at 30 questions a second; its wake-ups | 977; 6.0 | 752; 3.9 | 718; 3.5 | 624; 3.0 |
| At 6 a second | 1,845; 13.6 | 1,478; 9.4 | 1,273; 7.6 | 1,041; 5.5 |

With three phases, one gateway at 640 questions a second had a chunk p99 of 14 and 16 ms against 8 and 9, before any relay's burst.

**Phases that belong to a gateway** would save the factor of G in writes: by calculation 14 an answer would become 4, with 18 gateways. But a gateway would then read all its
2,000 nodes at one instant, some 45 ms of CPU, and every relay would have to use every gateway, in any zone. It was not built.

**A node that ticks all its answers together, with the gateway drawing the phases,** holds text for half a pace on average. The limit is 10 ms.

## The roofline

Shares of a profile with the kernel, in a drill of `peak.json` at 30 questions a second a node:

| Node | | Gateway | |
|---|---|---|---|
| Sending paced chunks, kernel and TLS | 16% | Reading nodes' packets, a third of it acknowledgements | 16% |
| Sealing and keeping them | 15% | Sealing chunks again, holding them and sending them | 20% |
| Sleeping and waking | 13% | Sleeping and waking | 10% |
| Opening the question, mostly the library's HPKE | 26% | Opening two requests, the token and the bundle | 24% |
| The first output | 4% | Reading relays and the ledger, and writing to all | 17% |
| The drill's engine, of which about 9 points are subtracted as inference | 14% | | |

No HPKE work is repeated: a node does one X25519 and one ML-KEM, and a gateway one X25519 a request. Resumes were 0.1 an answer on `mobile.json`.
A paced wake-up with its packet costs about 100 µs here, since all its code and data are cold. The floor of 450 µs assumed 5.5 µs a send, and 3 sends by a node where there are 8 to 14.
With one phase, which is as if timing hid nothing, a node would still take 0.64 of what it does.

## What each change gains

| Change | By itself |
|---|---|
| A node counts the upkeep of open streams before it calls its jobs long. It had run on all its processors at low rates | Node −2 to −3% with four processors |
| A new goroutine that will write grows its stack in one step, and the timer's wait allocates nothing | Node −3 to −6% |
| The gateway uses the exact timer | Chunk median −0.4 ms; CPU −1% |
| A chunk that is read late joins the tick that is overdue | Chunk p99 of a gateway on one processor at 60%: 9 to 11 ms, from 16 to 18. In one run of four each, the host spoilt it: 46 and 33 |
| Spenders probe a ledger replica only when it is quiet, and all on one tick | A lightly loaded issuer's profile: 14% to under 7% |
| [AVX2 for signatures](signing-lanes.md) | Issuer without IFMA −36% |

These gained nothing, or too little:

| Tried | Result |
|---|---|
| An answer's chunks in slabs; a floor under the node's heap | −1.3%; −0.3% more |
| `GOGC` of 200 or 800 at the gateway | Nothing, in CPU or in the tail |
| Each node's grid up to 3 ms early, to spread the gateway's burst | No shorter wait, and nodes 5 to 10% dearer, perhaps since those that wake together share warm caches |
| Readers give way before they flush on several processors too | Gateway +10% |
| `O_DIRECT` or `O_DSYNC` for the ledger | 157 to 164 µs a sync, in all four ways |

A ledger replica's cost at low rates is a sync and two packets for each spend. [Asking only two](server-cpu.md#measured-and-not-shipped) is still the one lever, and still costs wait.

## The governor at high load

Four gateways side by side on 32 cores, with 200 nodes. Cells are CPU; p99 wait; p99 of a chunk, in ms. One run for each table.

| Questions a second, each | One processor | Another at 75% busy | All 32 |
|---|---|---|---|
| 1,000 | 616; 18; 28 | 776; 6.8; 15 | 1,637; 5.6; 8.0 |
| 1,600 | 565; 61; 43 | 714; 21; 18 | 1,456; 11; 14 |

| | At 75% | At 50%: **ships** | At 35% | At 25% |
|---|---|---|---|---|
| 400 | 975; 7.1; 8.2 | 1,172; 4.3; 5.5 | 1,152; 5.1; 5.8 | 1,353; 3.8; 5.5 |
| 1,000 | 844; 6.3; 13 | 877; 5.8; 7.5 | 1,032; 5.2; 6.6 | 1,096; 5.1; 6.6 |
| 1,600 | 783; 14; 15 | 889; 7.9; 13 | 985; 6.9; 9.2 | 1,037; 6.2; 7.2 |

The 75% was [chosen](cold-memory.md) before the grid made the load bursty. The wait comes first, so gateways now add a processor at 50%, for 4 to 20% more CPU. Below that, a millisecond costs a tenth more.

## Fewer, larger gateways

3,600 questions a second on 120 nodes and 16 cores, with the governor at 75%. One run each.

| Gateways | 1 | 3 | 9 | 18 |
|---|---|---|---|---|
| Gateway; node | 615; 811 | 697; 908 | 906; 1,056 | 962; 1,023 |
| p99 wait; of a chunk, ms | 14; 15 | 15; 15 | 11; 10 | 7.8; 7.4 |

Fewer gateways save up to 28% of the two roles. Their waits were longer, but so is a gateway's whenever its processors are three quarters busy, and the 18 were a fifth busy.
At 60,000 a second, 9 gateways in place of 18 would save only 2 of a node's 14 writes. So the sizing stays at 18 of 8 cores.

## Saturation

One gateway, confined to its cores, with 200 nodes for each core. Cells are CPU; p99 wait in ms. Every question was answered. One run each, 2.5 s a step.

| Questions a second, for each core | 800 | 1,200 | 1,600 | 2,000 |
|---|---|---|---|---|
| 1 core | 665; 13 | 675; 41 | 551; 45 | 475; 44 |
| 2 cores | 715; 18 | 674; 31 | 560; 84 | 497; 110 |
| 4 cores | 877; 19 | 641; 28 | 658; 86 | 537; 134, and falling behind |

A core carries about 2,000 a second, and four carry 0.9 of four times that. But the wait stays under 8 ms only up to about 500 a core.

One shard, with its three replicas on one disk and one processor each, held 240,000 spends a second at a p99 of 11 ms. At 480,000 it was full, with 260 ms and no failure. Two shards side by side held 240,000 each, at 14 ms.

An issuer's handler, with batches of 32 and no TLS or ledger, signed 14,000 tokens a second on one core, 27,000 on two and 55,000 on four, in two runs with `GOGC=1600`. Without IFMA one core signed 4,900.
With the default `GOGC` and the benchmark's tiny heap, four cores gave only 24,000 to 37,000. A real issuer keeps a floor under its heap, and was not run to saturation.
