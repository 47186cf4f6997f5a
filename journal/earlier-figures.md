# Figures that left the manual

[The manual](../docs/performance.md) gives each current figure once. These tables stood there at `42fad32b`, and hold older runs, further detail, and targets of earlier releases. "This version" means that commit or an earlier one.
[The last timings](last-timings.md) have the newer figures.

## The targets

| Target | Result | What limits it |
|---|---|---|
| Through a model, p99 of 35 ms for a warm device with no link delay, and for a later turn on a 60 ms link | The first is met, and the second missed | New messages of over 32 KiB [wait for QUIC's first window](slowest-questions.md#long-turns-and-photos), and take 35 ms before any CPU |
| At two and three times the capacity, 90% and 80% of the most answers, at a p99 of 150 ms | One run of three met the wait, and the other two the goodput | Every hop waits for a shared core |
| With 2% of seats slow, 1.2 times the p99 and no redraw | Met on one machine | |
| On a 60 ms link, p99 of 35 ms for a later turn, 90 for a warm device and 150 for any | Met at `small`, and for later turns at `one_machine`. Otherwise missed | Queueing for CPU on a machine that phones and servers share, and the test network between separate ones |
| No answer broken by a relay, a gateway or the link | Met, except in an overload | On a saturated machine, some answers meet their deadlines |
| 60,000 questions/s on 2,000 nodes; 120,000/s | Met on an earlier version; missed, with 107,300 answered | The tunnels of the gateways' hosts |
| With no link delay, p99 of 5 ms; 20 in a failure; 50 if cold; 25 for a photo; 10 for a chunk | Missed | The test network, whose control was over 100 ms, and CPU on one machine |
| At most 1 question in 100,000 unanswered in a minute | Met at 60,000/s, through six crashes and through a rollout | |
| Re-keying 2,000 nodes in 5 minutes | Met at 60,000/s, with 5 million refetches | Drains, and how few seats may be out if a zone is lost meanwhile |
| 6.5 KB a refetch | Met, but for a roster that is full of holes, or a rollout with many scattered seats | |
| Fabric CPU of about 2,500 µs for a streamed answer, on separate machines | Met with light phones. Real ones would add about a tenth | [A relay's packets and handshakes](relay-loops.md), and [a wake-up for each paced chunk](roofline.md) |
| 0.85 of the CPU of v0.6, on one machine | Missed: about 0.95 on `peak.json` | Packets, handshakes and cryptography, on [a flat profile](a-seventh-less-cpu.md#where-it-goes-now) |
| A long chat's first token within 1.1 times the bare model server's | Met in single runs with one chat asking at a time. With every slot busy, met on average, and the slowest turn in four waits 1.3 times as long, or twice if the server has no slot to spare | A burst's prompts reach llama.cpp one after another |
| A later turn of a long chat, with its upload and reading counted: 35 ms, and 300 in a rollout | Met at `small`, with 23.3 and 165 in one run of `long-chats.json`. [Missed at `one_machine`](later-turns.md#the-drill), with 286 and 221 | At that scale phones and servers share 2,450 answers a second on one machine |
| At 1% loss, a warm p99 of 160 ms, and 95 for a later turn | 128 and 68 [on a simulated link and clock](lost-datagrams.md), which leave out CPU and bandwidth. Not run in the drill | |
| A ledger replica of 500 million spends: restart in 15 s, refill in 60 s, pauses of 20 ms | Restart and pauses met; refill missed in one run of two | |
| 10,000 nodes, with the log's leader at a quarter of a core and 300 MB, and a new one knowing 99% in 2 s | With simulated platforms, the new leader is met, and the rest narrowly missed: 0.27 of a core, and 290 MB with peaks of 325 | The kernel, and the memory of 10,000 TLS connections |

## A model's answer

One node fronts a mock of vLLM, which gives each stream 50 tokens a second. The phones are real, and every answer is checked. No GPU was run.
Each version ran three times in turn: for the servers' CPU on a quiet guest of 32 cores, and for the other tables on four cores of a busy one. Cells give medians, or each run. [The journal](answers-by-the-tick.md) has the other designs, and the cause of each miss.

    experiments/model/bench.py 800 tools:200 12000:30 bare-new first-new bare-tools first-tools bare-later first-later
    experiments/model/bench.py go proxy python npm
    NODE_CORES=0-3 OTHER_CORES=4-11 experiments/model/bench.py seat-pause

| An answer, with v0.6 in brackets | Node, ms | Gateway, ms | Relay, ms | All three, each run | Bytes a token to the phone |
|---|---|---|---|---|---|
| 800 tokens, 400 at once | 5.8 (40.7) | 2.1 (2.8) | 4.3 (5.0) | 12.6; 12.2; 11.3 (58.4; 48.3; 47.9) | 91 (309) |
| A call of 800 tokens, among 20 strict tools | 20.2 (65.5) | 3.3 (3.7) | 6.1 (6.4) | 30.5; 29.7; 26.3 (83.9; 75.7; 75.3) | 94 (320) |
| 12,000 tokens, in one run | | | | | 93 (302) |
| 1,000 tokens, 2,000 at once, with four cores for the node, and with chunks of half the present size | 7.3 (34.5) | 1.4 (4.0) | 2.5 (6.8) | 11.3; 10.2; 11.4 (49.5; 42.7; 45.3) | |

In the last row ten streams share a client, and every phone pauses for 4 s. No answer broke, where v0.6 lost 111, 12 and 120. The node took 420 MB, against 1,620.
The aims are 0.2 of v0.6's CPU for the node, and 0.3 for all three. They take 0.14 and 0.25 in the first row, and 0.21 and 0.25 in the last.
**Where all share four busy cores both are missed,** at 0.29 and 0.40, since v0.6 takes less there. **So they are with tools,** at 0.31 and 0.39. Most of the node's time goes to their grammar.

| The first token, ms over the bare server's 31 to 34 | Aim | Each run's median |
|---|---|---|
| A new chat | 15 | 8.8; 7.6; 6.9 |
| The same with 20 strict tools | 15 | **18.0**; 13.7; **18.1** |
| A later turn of 160 KB | 25 | 14.0; 10.3; 11.3 |

The floors are calculated, for 107 chunks at each role's cost for one among 12,000 streams:

| 800 tokens | Floor | Made of | The first row, over that | Cores for 1,000 such answers a second |
|---|---|---|---|---|
| Node | 3.7 ms | 0.9 for the question, 9 µs a chunk, and 1.8 for the kernel to hand over 800 events | 1.6 | 5.8 |
| Gateway | 0.9 ms | 0.4 for the question, and 4 µs a chunk | 2.3 | 2.1 |
| Relay | 2.5 ms | 1.0 for the question, and 14 µs a chunk with its acknowledgement | 1.7 | 4.3 |
| Bytes a token | 71 | The least chunk that [hides an app's version](answers-by-the-tick.md#sizes-by-construction), of 532 bytes, for 7.5 tokens | 1.3 | |

| A phone's CPU for 800 tokens, ms | Go | The proxy | Python, with OpenAI's SDK | npm, with OpenAI's SDK |
|---|---|---|---|---|
| Now | 70; 60; 57 | 50; 47; 46 | 100; 97; 108 | 722; 535; 562 |
| v0.6 | 72; 81; 70 | 76; 77; 71 | 156; 158; 179 | 796; 725; 654 |
| The medians' ratio | 0.83 | 0.62 | 0.63 | 0.77 |

Each phone there is a process that has its tokens already, and all six runs overlapped. **The aim of half is missed:** most of the time goes to waking at each tick, which is costly on a virtual machine.

## CPU on one machine

This is a cut with no faults: 25 s of `peak.json` at 2,400 questions a second on 80 nodes, with `--probes 0.05` and replays within 5 s.
Each version ran three times in turn, with its own drill, on one guest of 32 cores without IFMA. The roles' figures are medians.

    python3 experiments/cpu/cuts.py peak:2400:80:25

| µs an answer | Relay | Node | Gateway | Issuer | Ledger | All roles | Warm p99, ms | A chunk's p99, ms | Time stolen by the host, % |
|---|---|---|---|---|---|---|---|---|---|
| This version | 1,141 | 905 | 622 | 534 | 188 | **3,519; 3,352; 3,559** | 20; 16; 18 | 25; 23; 24 | 0.2; 0.1; 0.3 |
| v0.6 | 1,130 | 910 | 634 | 589 | 399 | 3,834; 3,750; 3,706 | 24; 19; 19 | 27; 24; 24 | 1.9; 0.2; 0.2 |

The medians' ratio is **0.94**, and the gain is in the ledger and the issuers. The timed build gave more roles [huge pages](a-seventh-less-cpu.md#the-second-pass), and without them this version may take up to 0.96. With nine issuers in place of three, that role took 552 µs in one run, [about a tenth more](keepers.md#what-it-gains) than in a run of the same speed.
The drill's [light phones cost a relay less](cheap-phones.md) than real ones. The cut of `mobile.json` is 40 s at `one_machine`, or `mobile:1500:100:40`. It was last run [before v0.6](where-the-cpu-goes.md), and took 4,800 µs.

## On a phone's link

`make waits` plays `mobile.json` and `chats.json` at `small`. These are one run of each, on eight cores of a guest that had other work. The rows are text on the cellular link of 60 ms, and no question failed at `small`.

| p99 added wait, ms | Limit | `small` | Three runs of the cut at `one_machine` |
|---|---|---|---|
| A chat's later turn | 35 | 32 | |
| A warm device | 90 | 84 | 87, 84, **91** |
| Any device that holds tokens | 150 | 142 | 149, 146, **152** |
| Any 20 s in which relays or gateways are lost, or links pause and change | 800 | 498, and 266 in `chats.json` | |
| The two-trip control | | 7.2, and 5.0 | 7.1, 5.1, 10.0 |

### Each state of a device

| The device | Round trips |
|---|---|
| Later turn, with or without a connection | 1 |
| New chat, with or without a connection | 2 |
| Restarted, so no ticket | 3 |
| First contact | 5 |

Where UDP is blocked, the phone uses TCP, which takes more trips. Bought relays gives the trips through a relay that only forwards.

### The phone's own costs

On a busy 32-core guest. No phone was measured.

| What | Figure | Method |
|---|---|---|
| Checking a view and a bundle | 0.7 to 0.8 ms | `go test ./internal/verify/view -bench Question/2000 -cpu 1`, three runs |
| Their size at 2,000 seats | 6,447 bytes; 6,500 during a rollout, and 6,750 if it excepts 200 scattered seats; 6,617 by calculation with the worst roster | `go test ./internal/verify/view -run RefetchSize -v`: three releases, the longest proofs, no HTTP headers |
| A chip's report, where one is demanded | 0.9 to 1.0 ms for SEV-SNP and 0.4 ms for TDX; 3,200 bytes more in a bundle's reply, and no further round trip | `go test ./internal/verify/evidence -bench . -cpu 1`, on real reports; `world.TestEvidenceAddsNoRoundTrip` |
| The largest view alone | 6,398 bytes in a rollout of 10,000 seats; 6,287 for 2,000 seats in nine pools and three regions. At 10,000, a third release in service or a seat that drains on the new one adds 1,250, and each hole in the roster 2 | `go test ./internal/operator/controller/plan ./internal/verify/view -run 'View.*Fits' -v`: every optional key, and the longest proofs |
| The proxy adds | 0.14 ms to 3 KB of text; 1.5 ms to a 400 KB photo, whose metadata it removes; 33 ms to 7 MB | `go test -run '^$' -bench . ./internal/phone/proxy` |
| A later turn, from the app's call to its message | 1.0 to 1.3 ms after 3 KB of history, 2.0 to 2.2 ms after 80 KB, and 33 to 40 ms after 7 MB. The message has 2,847 bytes in each case | `go test -run '^$' -bench LaterTurn -benchtime 15x ./internal/phone/scenario`, three runs |
| Naming a question's seat from its chunks' times | Right 13.3% of the time, where chance is 12.5% | `go test ./e2e -run ChunkTimes -v`, one run |

### From Python

What the wheel adds to the Go client's time, as medians, on eight cores of a guest that had other work. It times `httpx`, without the SDK's own work.
The method is `cd interop && go test -run '^$' -bench 'Python/^3KB' -benchtime 60x -count 3`, and then one run with `-bench Python/00KB -benchtime 5x`.

| Question | Go takes | The sync client adds | The async client adds |
|---|---|---|---|
| 3 KB | 10 to 11 ms | 0.7 to 1.5 ms | 1.0 to 1.4 ms |
| 400 KB | 20 ms | 3.5 ms | 1.7 ms |
| 7 MB | 171 ms | 11 ms | 34 ms |

## On separate machines

These three runs are of an earlier version, on 2,000 nodes and 191 hosts from which the slowest had been left out. [The journal](full-scale.md) has the four that failed before them.

| Workload | Questions a second | Failed | Warm p99; the two-trip control's, ms | Verdict |
|---|---|---|---|---|
| `peak.json`, with six crashes | 60,000 | 0 of 14,527,960 | 139; 142 in the first minute. 138; 77 in the worst later one | **Failed** its row of 50 ms, and passed the others |
| `rollout.json`, with 5 million refetches | 60,000 | 0 of 24,115,423 | 193; 116 in the worst minute | Passed. The rollout took 278 s. A refetch took 200 ms at p99, and 8,678 were refused |
| `zone-loss.json`, with a zone's servers, but for its relays, cut off for 40 s | 48,000 | 28 of 5,383,204 | 1,012 in the cut's first 10 s, and at most 261 afterwards | **Failed** its rows of 1,000 and 100 ms |

![The added wait against load](wait-against-load.svg)

The plot has a point for each 5 s of those runs of `peak.json` and `zone-loss.json`, but for the cut and the 10 s after it. Each is the middle one of the three hosts of real clients, over all their questions.

## Open streams and uploads

What each role takes above its idle figure, summed over its machines. Each cell gives a small load and then ten times that, so a second figure that is no larger shows growth no faster than the load.
Memory is peak resident memory, with its garbage. A stream lasts a minute, with a chunk every 150 ms, and its CPU includes its question's.

| Role | KB an open stream, of 1,200; 12,000 | µs a second for each | ms for a megabyte of upload, at 15; 150 a second | MB for each megabyte a second |
|---|---|---|---|---|
| Relay | 105; 46 | 125; 96 | 4.7; 4.2 | 9.5; 3.6 |
| Gateway | 8; 9 | 61; 29 | 3.8; 2.7 | 1.6; 0.5 |
| Node | 215; 196 | 143; 61 | 8.8; 6.7 | 12; 5.8 |
| Ledger | 52; 6 | 57; 15 | 2.3; 0.8 | 1.2; 0.2 |
| Issuer | 9; 4 | 20; 4 | 0.4; 0.2 | 0.3; 0.2 |

By calculation, 650,000 such streams take 30 GB and 62 cores of relays, 6 GB and 19 cores of gateways, and 64 MB on each of 2,000 nodes. That size has not been run.

Each figure is one run on eight cores of a busy guest, in which 2 of the 4,037 questions at 12,000 streams failed. [The journal](growth.md) has those, and two worse runs. Play `streams.json` and `uploads.json` at `idle`, `small` and `tenfold`:

    bin/blindlot-drill run experiments/growth/streams.json --scale tenfold --probes 0.02 --report r.json

## Workloads that fail

None of them breaks a promise. The files are unchanged, except where a row says that it is a cut. Every other workload that has the scale `small` [has passed there](sweep-of-the-fixes.md).
Those that failed on separate machines are above.

| Workload | What fails | Why |
|---|---|---|
| `empty-wallets.json` | Refusals take 2.4 to 3.8 s at p99, where the limit is 1 s | In an overload's first ten seconds some are asked to wait, and its issuers [run only a tenth of the time](full-issuers.md#figures) |
| `busy-devices.json` at `small` | One run of three refuses in 4.1 s at p99, where the limit is 2 s | Nine questions ended at one slow node whose queue was full, while relays still let more in. That is 1% of the row's failures |
| `mobile.json` at `one_machine`, cut to 40 s | One run of three misses two waits by 1 or 2 ms. A warm photo's p99 is 298, 288 and 311 ms, where the aim is 200 and v0.4 had 174 to 178. These runs were made shortly before v0.6 | The host stole 3.8% of that run. The photos' wait is not traced |
| `knee.json` | Its waits beyond the capacity in every run, and its goodput and refusals in one of four. On a guest that lost 3.5% to its host, the p99 at half the load was 65 ms, where the limit is 50 | Every hop waits for a shared core. The run with waits of 13 s is not traced |
| `peak.json` at `one_machine_tuned`, cut to 30 s, with `--probes 0.05` | The warm p99 is 138 ms in one run, where the limit is 50. No question fails | The machine is full, with phones and servers on the same cores |
| `mobile.json` at 4,000/s on 200 nodes, cut likewise | The warm p99 is 261, 179 and 199 ms, where the limit is 90. Of 114,742 questions, 1, 0 and 0 fail | Waiting for a core, which some thread did 47% of the time. The host stole 1 to 2% |

The workloads that overload the fabric ran with `--probes 0.1`. `overload.json` misses its goodput on four cores, with 0.70 to 0.73.

## Tokens, ledger, log and controller

| What | Figure | Method |
|---|---|---|
| Signing and checking a token | 55 µs with AVX-512 IFMA; 166 with AVX2 alone | `go test -run '^$' -bench Sign ./internal/operator/signer` on a busy guest, the second with `GODEBUG=cpu.avx512dq=off` |
| A ledger replica of 500 million spends | Votes 6.2 and 10.5 s after a restart, and 60 and 95 s after an empty one; 13 bytes of memory a token; no failed spend | `cd experiments && go run ./ledger recover`, two runs, three replicas on one 8-core guest |
| Its longest pause | 8, 12 and 16 ms while its set grows; 5 to 8 ms while it is freed | `go test ./internal/operator/ledger/digestset -run - -bench LongestPause -benchtime 500000000x`, three runs. The set alone, with no disk |
| A log of a million entries, about a year | 2.0 GB of disk and 10 MB of heap a replica; restart 141 ms; refill 10 s | `go test ./internal/operator/log -run - -bench LongLog -benchtime 3x -entries 1000000` |
| Another server's copy of that log | 5.9 MB of heap, against 3.3 at 1,000 entries | `go test ./internal/server/mirror -run - -bench Memory` |
| The leader, with 10,000 platforms and 200 gateways | 0.25 of a core at rest (0.20 to 0.31), and at most 285 MB. A follower takes 0.20. A cold start takes 45 s | [`experiments/storm/storm.py`](starved-replicas.md#the-long-run): three replicas with one core each and data in memory, simulated platforms and gateways, on loopback in a busy EPYC guest. Single runs |
| Ten faults of that leader in 15 minutes | The next acts after 0.8 to 1.9 s and knows every seat. No other election, and no seat taken out. Gateways probed sound seats in six bursts | The same |
| A rollout of those 10,000, with the leader killed halfway | 247 s, at 0.5 of a core and up to 290 MB | The same, with the simulators competing for the replicas' cores |

## Regions

| What | Figure | Method |
|---|---|---|
| p99 of a question, in one region and in three that are 80 ms apart | 120 ms in both, on a simulated network with a 60 ms phone | `go test ./internal/testkit/world -run NeitherTouches -region-questions 300 -v` |
| The same, with real processes and no phone's link | 10.2 to 11.4 ms against 9.9 to 13 | `experiments/regions`, three runs of each on a quiet guest, on an earlier version |
| A device's first question after its region goes silent | 5 to 8 s | The same, with `-cut 1` |
| A view of 2,000 seats in nine pools, with its proofs | 6,287 bytes, with 15 shards of five replicas | `go test ./internal/verify/view -run NinePoolsFits -v` |
