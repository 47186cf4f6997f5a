# Beside the peers

## Problem

Two targets name other systems: a tenth of OpenPCC's CPU an answer, and no more in relay, gateway and ledger than Cloudflare's OHTTP gateway takes behind nginx.
CPU a request falls with load and varies with Go's settings, so either could be met or missed by choosing the rate. Both are **missed** at every rate that was tried.
They were later eased to a quarter and to twice, and [those are missed too](#with-the-relays-and-the-gateways-loops).

## Method

One 32-vCPU AMD EPYC guest, Go 1.26.8, nginx 1.22.1. Servers and load shared all cores, on loopback. Systems ran in turn, from fresh processes, within eight minutes.
A run is 2 s of warm-up (3 for ours) and 5 s scored, so a p99 rests on 50 to 1,500 samples.

- **Ours:** `blindlot-drill run` on the `short` workload at `one_machine`, with the rate and length changed and replays within 2 s.
- **Peers:** one generator around each peer's own client library. Poisson arrivals with the workload's bursts; 1 KiB of random question; the answer is its SHA-256, 32 times over, and is checked.
  The wait runs from scheduled arrival to the whole verified answer. Bursts are drawn apart from ours, so real rates are within 9% of the nominal one: 3,200 for us and 2,745 for Cloudflare at "3,000".
- **CPU** is the kernel's count for every server process, over the answers completed meanwhile. Generators, inference and Cloudflare's target are left out.
- **Quiet:** the machine was 100% idle just before, and no other heavy process showed in samples during the later rounds. The one-minute load average was still falling from earlier work, from 196 to 18.
  Another drill ran between the first round and the rest.

The peers' code is not in this repository. The first scripts were lost, and `experiments/peers` was written again from this entry.

| Peer | Changed or set | In whose favour |
|---|---|---|
| Both | Logs off. Large pools of idle upstream connections. "Tuned" is `GOGC=400` and a `GOMAXPROCS` of 3 to 12, by rate. One process for each role, where ours are replicated | Theirs |
| Cloudflare `25c69b9` | Its X25519 key, not its Kyber hybrid. nginx with 1 to 4 workers and kept connections. The TLS row has no client certificates | Theirs |
| OpenPCC `5091029` | Its development services, eight nodes, 64 clients, always tuned. No Sigstore check at start-up, and the gateway key's expiry moved | Neither: not timed |
| | The wallet's random delays of up to 5 s removed. The auth server parses its keys once. Its RSA-1024 test key kept. The node issues no refund | Theirs |
| | Relay and router set to full duplex, after a reply was cut short. A lock around the TPM simulator, whose CPU stands for a chip's and is not counted | Theirs |
| | The node hashes the question where it gave a constant. Nodes are health-checked every second, and count as healthy after one check | Neither |

Ours does more for each answer. It takes two oblivious requests, since a bundle serves one question, and some manifest fetches. Every hop has TLS, and the token is
RSA-2048 and is synced by three replicas. The inner seal is post-quantum, and 0.5% more requests carry bad tokens. OpenPCC's clients keep their nodes' evidence for a minute.

## Numbers

Every run, in order. Roles are medians, in µs an answer. No answer was wrong.

| System | Rate | µs an answer | p50, ms | p99, ms | Generator late at p99, ms |
|---|---|---|---|---|---|
| Ours | 1,000 | 3,430, 3,363, 3,765, 3,601 | 4.2, 4.1, 4.7, 4.5 | 7.2, 6.7, 12.1, 7.4 | 0.4 to 0.6 |
| Ours | 3,000 | 2,351, 2,116, 2,066 | 4.5, 3.8, 3.5 | 9.1, 8.4, 6.2 | 0.3 to 1.0 |
| Ours | 8,000 | 1,383, 1,493, 1,456 | 81, 21, 14 | 388, 92, 60 | 15 to 173 |
| Ours | 15,000 | 3,230 | 10,240 | 14,740 | 6,832 |
| OpenPCC | 1,000 | 7,799, 8,513, 8,063 | 7.0, 9.2, 6.9 | 20.5, 46.2, 25.3 | 1.3 to 3.2 |
| OpenPCC | 2,000 | 7,055, 6,660, 6,632 | 11.3, 8.5, 7.5 | 89.5, 68.3, 46.2 | 5.6 to 7.1 |
| Cloudflare, tuned | 3,000 | 596, 534, 552 | 1.2, 1.1, 1.0 | 2.9, 2.2, 1.9 | 0.3 to 0.4 |
| Cloudflare, tuned | 8,000 | 443, 415, 424 | 1.4, 1.0, 1.0 | 48.1, 6.1, 3.9 | 0.3 to 5.0 |
| Cloudflare, tuned | 15,000 | 398 | 1.3 | 25.3 | 6.6 |
| Cloudflare, tuned | 30,000 | 364, 348, 328 | 6.6, 3.2, 1.7 | 80, 65, 40 | 9.5 to 15 |
| Cloudflare, TLS | 8,000 | 623, 519, 509 | 3.6, 1.2, 1.2 | 26.4, 9.5, 7.9 | 1.5 to 15 |
| Cloudflare, TLS | 15,000 | 619 | 30 | A quarter unanswered: the generator ran out of sockets | 64 |
| Cloudflare, Go's defaults | 8,000 | 714, 729, 800 | 1.2, 1.1, 1.3 | 6.5, 6.2, 8.2 | 1.5 to 1.8 |
| Cloudflare, Go's defaults | 15,000 | 749 | 2.7 | 50.6 | 11 |

The plan's top equal rate was 15,000. When ours collapsed there in the first round, it became 8,000. That left the single runs, and a fourth of ours at 1,000.

| Ours | Relay | Gateway | Ledger | Those three, each run | Node | Issuer | Platform | Log | Generator |
|---|---|---|---|---|---|---|---|---|---|
| 1,000 | 526 | 665 | 1,009 | 2,132, 2,131, 2,360, 2,249 | 609 | 243 | 245 | 228 | 2,370 |
| 3,000 | 356 | 454 | 557 | 1,509, 1,368, 1,311 | 438 | 178 | 77 | 65 | 1,795 |
| 8,000 | 334 | 351 | 213 | 819, 923, 880 | 350 | 168 | 27 | 25 | 1,374 |
| 15,000 | 1,661 | 441 | 191 | 2,293 | 358 | 460 | 64 | 55 | 4,594 |

| OpenPCC | Relay | Gateway | Router | Bank | Spent credits | Auth | Node | TPM, not counted |
|---|---|---|---|---|---|---|---|---|
| 1,000 | 1,026 | 1,542 | 1,832 | 1,756 | 655 | 218 | 1,044 | 1,019 |
| 2,000 | 757 | 1,207 | 1,491 | 1,752 | 481 | 202 | 802 | 945 |

| Cloudflare | Tuned, 3,000 | Tuned, 8,000 | Tuned, 30,000 | TLS, 8,000 | Defaults, 8,000 |
|---|---|---|---|---|---|
| nginx | 83 | 73 | 68 | 134 | 98 |
| Gateway | 474 | 350 | 280 | 387 | 631 |

| Our CPU over theirs, by medians | Equal rate | Each at its cheapest rate | Target |
|---|---|---|---|
| OpenPCC | 0.44 at 1,000 | 0.22; or 0.32 with ours at 3,000, where its p99 is under 10 ms | 0.1 |
| Cloudflare, tuned | 2.5 at 3,000; 2.1 at 8,000 | 2.5 | 1 |
| Cloudflare with TLS; on Go's defaults | 1.7; 1.2 at 8,000 | | |

## What the numbers say

- The gateway is level with Cloudflare's, though it opens two requests and verifies a token. The gap is the relay, at 2.5 times nginx with TLS, and the ledger, which they do not have.
  Per oblivious request the relay is within a quarter of nginx, so the bundle fetch is most of its gap.
- Below 8,000 the ledger's CPU is nearly a constant, 1 to 1.8 cores, as small batches would predict. An idle 16-node cluster takes 0.7 of a core, mostly in platforms and log. Both shrink per answer at rates that one machine cannot generate.
- A tenth of OpenPCC is 670 µs. Node and issuer alone take 520 at 8,000.
- The real client costs the generator as much as the whole fabric, so one machine saturates between 8,000 and 15,000. Past that point the relay's CPU an answer grew fivefold.
  Handshakes for the new connections of queued phones are the likely cause. It was not profiled.

Wrong guesses: that a busy machine would inflate CPU figures. With a load average near 150, an earlier build took 1,526 and 1,953 µs at 3,000, and tuned Cloudflare 452 and 462: less than when quiet,
perhaps because busy cores batch more and sleep less. And that the peers' defaults would be a fair stand-in: Go's defaults on 32 cores cost Cloudflare's gateway 80% more.

## After the second round of tuning

The same sitting was repeated on `e9a03a3`, with fewer rates. Both targets were still missed, at 0.20 to 0.34 of OpenPCC and 2.3 times Cloudflare.

| Ours, median µs an answer | Relay | Gateway | Ledger | Node | Issuer | Platform | Log | Generator |
|---|---|---|---|---|---|---|---|---|
| 1,000 | 420 | 555 | 860 | 407 | 211 | 63 | 87 | 1,593 |
| 8,000 | 310 | 420 | 247 | 270 | 135 | 6 | 9 | 1,133 |

At 8,000 the CPU hardly fell, and relay, gateway and ledger together rose from 880 to 977, while the p99 wait fell from 60-388 ms to 9. The first sitting was saturated at that rate, and we think that its queues made
batches for free. At 15,000, which the machine can now just carry, one whole run took 836 µs, and 538 in those three.

## After the third

It was repeated again on `fe4cb46`.

| System | Rate | µs an answer | p99, ms |
|---|---|---|---|
| Ours | 1,000 | 2,524, 2,748, 2,261 | 6.3, 6.4, 6.3 |
| OpenPCC | 1,000 | 8,413, 7,954, 7,780 | 39.7, 19.4, 19.2 |
| Ours | 8,000 | 1,272, 1,275, 1,252 | 16.5, 17.7, 24.1 |
| Cloudflare, tuned | 8,000 | 404, 411, 426 | 3.6, 4.3, 5.7 |

At 8,000 our p99 was 16 to 24 ms, where `e9a03a3` had given 9, and `short` at 15,000 had gone from 269 ms to 1,484.
We suspected the new rule for adding processors, and ran three builds in turn at 8,000, minutes later:

| Build | p99, ms | µs an answer |
|---|---|---|
| `ab1a019`, which behaves as `e9a03a3` | 54, 46, 18 | 1,295, 1,328, 1,404 |
| `fe4cb46` with the old rule | 60, 55, 31 | 1,265, 1,293, 1,335 |
| `fe4cb46` | 49, 21, 23 | 1,185, 1,252, 1,243 |

The old code was now as slow, so at 8,000 the difference is the machine's from one hour to the next. We did not repeat 15,000.
`peak` at `one_machine_tuned` went from 2.2% errors to none, and still fails on its waits.

## With the relay's and the gateway's loops

The aims were now a quarter of OpenPCC and twice Cloudflare. No quiet machine had the peers' sources, so `experiments/peers` ran on eight cores that other work shared, and timed only CPU.
A run is 5 s of warm-up and 15 s scored, with Poisson arrivals and no bursts. Ours used real clients. The peers' changes are those above, but that OpenPCC's health checks are as shipped.
Each of their servers had `GOGC=400` and `GOMAXPROCS=1`. In one run of each, that was cheaper for them than 3: 4,711 against 5,807 µs for OpenPCC at 300, and 413 against 592 for Cloudflare at 1,000.

Every sitting, in order. No answer was wrong, and none of ours failed.

| Our commit; load average | Rate | System | µs an answer | Ours over theirs, by medians |
|---|---|---|---|---|
| `0b212ce7`; 126 to 383 | 300 | Ours | 2,716, 2,457, 2,678 | |
| | | OpenPCC, which fell behind in the third | 4,937, 4,250, 5,210 | 0.54 |
| `afac27ed`; 212 to 404 | 1,000 | Ours; its relay, gateway and ledger | 1,890, 2,048, 1,360; 1,105, 1,165, 733 | |
| | | Cloudflare; with TLS | 361, 445, 400; 574, 501, 537 | 2.8; 2.1, for those three |
| `afac27ed`; 68 to 93 | 500 | Ours | 2,439, 2,810, 2,620 | |
| | | OpenPCC | 4,531, 4,923, 4,355 | **0.58** |
| `0a192053`; 31 to 102 | 1,000 | Ours; its relay, gateway and ledger | 1,749, 1,850, 2,140; 1,047, 1,090, 1,364 | |
| | | Cloudflare; with TLS | 494, 361, 418; 552, 533, 411 | **2.6; 2.05,** for those three |
| | | OpenPCC, which answered only 410 to 760 a second, and failed 216 | 6,142, 6,283, 4,712 | Not an equal rate |

The last row would have given 0.30, but the fault is the test's. One processor cannot sign for 1,000 questions a second in OpenPCC's bank.

| Median µs an answer | Roles |
|---|---|
| Ours, at 500 | Gateway 606, ledger 596, node 498, relay 451, issuer 212, log 175, platform 74 |
| Ours, at 1,000 | Gateway 408, ledger 372, node 463, relay 310, issuer 170, log 82, platform 32 |
| OpenPCC, at 500 | Bank 1,489, router 918, gateway 725, node 511, relay 446, spent credits 260, auth 184 |
| Cloudflare, at 1,000 | Gateway 316, nginx 102. With TLS, 377 and 156 |

Our figure at 1,000 is about a quarter below `fe4cb46`'s, yet the ratio to OpenPCC rose from 0.32. The rate is half as high, and OpenPCC's figure fell by over two fifths.
Part of that fall is its single processor, so the earlier "tuned" setting flattered us. The rest may be the busy machine, on which processes sleep less.
Between 500 and 1,000 a second, one more answer costs us about 1,100 µs, and the other 0.8 of a core does not grow with load. So these rates are our worst, and no higher one was run.

One trial put OpenPCC's bank at 6,242 µs, because its 64 new wallets were still filling. The script now waits until the servers are idle.

## The interfaces

`go test ./e2e -run '^$' -bench .` times each one, and [docs/performance.md](../docs/performance.md) has the figures. What its first run, on a busy machine, found:

| Gap | Outcome |
|---|---|
| A small `Ask` saved its state twice, with two syncs each | [Saved in place](device-storage.md): 1.4 to 1.9 ms a save became 0.5 to 0.6 |
| A 7 MB image took twice as long through `proxy` as through the library | Much was the built-in engine, which scanned it six times: 131 ms to decode, against 49 as `any` (one run of five each). Changed. `proxy` is still the slowest way to send a large question |
| `publish` of 200 MB takes 1.8 s, of which 1.2 s is the command's own CPU | Left: it is rare, and sends three copies |
| A new `up` takes 2 to 3 s even with few nodes, of which 1.8 s follow the log's election | Left: the limit is 10 s, and 500 nodes take 5.2 |
