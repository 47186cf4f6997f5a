# Beside the peers

## Problem

Two targets name other systems: a tenth of OpenPCC's CPU an answer, and no more in relay, gateway and ledger than Cloudflare's OHTTP gateway takes behind nginx.
CPU a request falls with load and varies with Go's settings, so either could be met or missed by choosing the rate. Both are **missed** at every rate that was tried.

## Method

One 32-vCPU AMD EPYC guest, Go 1.26.8, nginx 1.22.1. Servers and load shared all cores, on loopback. Systems ran in turn, from fresh processes, within eight minutes.
A run is 2 s of warm-up (3 for ours) and 5 s scored, so a p99 rests on 50 to 1,500 samples.

- **Ours:** `blindlot-drill run` on the `short` workload at `one_machine`, with the rate and length changed and replays within 2 s.
- **Peers:** one generator around each peer's own client library. Poisson arrivals with the workload's bursts; 1 KiB of random question; the answer is its SHA-256, 32 times over, and is checked.
  The wait runs from scheduled arrival to the whole verified answer. Bursts are drawn apart from ours, so real rates are within 9% of the nominal one: 3,200 for us and 2,745 for Cloudflare at "3,000".
- **CPU** is the kernel's count for every server process, over the answers completed meanwhile. Generators, inference and Cloudflare's target are left out.
- **Quiet:** the machine was 100% idle just before, and no other heavy process showed in samples during the later rounds. The one-minute load average was still falling from earlier work, from 196 to 18.
  Another drill ran between the first round and the rest.

The peers' code and the scripts that build and drive them are not in this repository.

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

It was repeated again on `fe4cb46`: [the figures](../docs/performance.md#beside-its-peers). At 8,000 our p99 was 16 to 24 ms, where `e9a03a3` had given 9, and `short` at 15,000 had gone from 269 ms to 1,484.
We suspected the new rule for adding processors, and ran three builds in turn at 8,000, minutes later:

| Build | p99, ms | µs an answer |
|---|---|---|
| `ab1a019`, which behaves as `e9a03a3` | 54, 46, 18 | 1,295, 1,328, 1,404 |
| `fe4cb46` with the old rule | 60, 55, 31 | 1,265, 1,293, 1,335 |
| `fe4cb46` | 49, 21, 23 | 1,185, 1,252, 1,243 |

The old code was now as slow, so at 8,000 the difference is the machine's from one hour to the next. We did not repeat 15,000.
`peak` at `one_machine_tuned` went from 2.2% errors to none, and still fails on its waits.

## The interfaces

`go test ./e2e -run '^$' -bench .` times each one, and [docs/performance.md](../docs/performance.md) has the figures. What its first run, on a busy machine, found:

| Gap | Outcome |
|---|---|
| A small `Ask` saved its state twice, with two syncs each | [Saved in place](device-storage.md): 1.4 to 1.9 ms a save became 0.5 to 0.6 |
| A 7 MB image took twice as long through `proxy` as through the library | Much was the built-in engine, which scanned it six times: 131 ms to decode, against 49 as `any` (one run of five each). Changed. `proxy` is still the slowest way to send a large question |
| `publish` of 200 MB takes 1.8 s, of which 1.2 s is the command's own CPU | Left: it is rare, and sends three copies |
| A new `up` takes 2 to 3 s even with few nodes, of which 1.8 s follow the log's election | Left: the limit is 10 s, and 500 nodes take 5.2 |
