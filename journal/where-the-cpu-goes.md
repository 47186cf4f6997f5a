# Where the CPU goes

## The problem

On `peak.json` at 2,400 questions a second on 80 nodes, the fabric should take half of `68e117b`'s 5,530 µs an answer, or 2,765. With [the relay](relay-loops.md) and [the gateway](gateway-loops.md) on loops it takes about 4,300.

**Six small changes together reach about 3,700, or 0.67. [The last section](#what-became-of-them) says which ship.** Packets, syncs and cryptography alone take 0.40, so we do not expect tuning to reach half. That needs fewer chunks, requests or handshakes.

## Method

The machine was a 32-vCPU AMD EPYC (Zen 3) guest **without IFMA** that ran nothing else. The patches in `experiments/cpu` are for `8ab7e1ff`, and `a1683c86` also has those that have since shipped. As root, with Debian's `linux-perf`:

    git apply experiments/cpu/measure.patch && make build && python3 experiments/cpu/profile.py bin perf

That plays 25 s with no events and `--probes 0.05`, samples stacks for 8 s, and counts system calls and packets for 1 s.
The script divides by 2,400 a second, and the drill by its answers, of which there are a tenth fewer. The tables are scaled to the drill's figures, from two runs without `perf`.
A profile on a second guest agreed within 5% for each role. No question failed in any run.

## The CPU

| µs an answer | Relay | Node | Gateway | Issuer | Ledger | All |
|---|---|---|---|---|---|---|
| Sending, in the kernel | 405 | 153 | 139 | 7 | 62 | 766 |
| Receiving, in the kernel | 100 | 13 | 49 | 1 | 10 | 173 |
| Writing and syncing the journal | | | | | 152 | 152 |
| Public-key cryptography | 48 | 175 | 188 | 376 | | 787 |
| Ciphers and hashes | 101 | 176 | 66 | 3 | 5 | 351 |
| Sleeping and waking, in the kernel and the runtime | 187 | 152 | 82 | 20 | 44 | 485 |
| Interrupts, faults and other calls | 45 | 127 | 43 | 21 | 22 | 258 |
| Allocating, collecting and copying | 143 | 102 | 45 | 18 | 12 | 320 |
| All other Go code | 428 | 322 | 175 | 31 | 89 | 1,045 |
| Less the drill's inference and notes | | −133 | | | | −133 |
| Log, platforms and witnesses | | | | | | 77 |
| **The drill's figure** | **1,455** | **1,087** | **788** | **477** | **396** | **4,279** |
| **Floor** | **650** | **440** | **440** | **390** | **230** | **2,230** |

The floor is the first five rows as they cost now, less about 75 µs of the drill's hashing in nodes, and with the log and platforms. It is above the floors in the roles' own entries, which assume warm caches or another processor.
The target leaves 535 µs above it, where we spend 2,050.

| For an answer | Relay | Node | Gateway | Issuer | Ledger |
|---|---|---|---|---|---|
| Kernel's share | 47% | 31% | 36% | 9% | 68% |
| Times that a thread is put on a core | 10 | 8.3 | 5.3 | 1.3 | 6.9 |
| Its mean wait for that core, µs | 42 | 209 | 86 | 160 | 85 |
| Packets sent, before segmentation | 30 | 11 | 6.4 | 0.3 | 2.0 |
| System calls | 53 | 32, and the drill's 17 | 27 | 3.5 | 13, with 1.5 syncs |
| Processes × processors | 3 × 2 or 3 | 80 × one busy thread | 3 × 2 | 3 × 7 or 8 busy threads | 6 × 1 |
| Cores that each keeps busy | 1.12 | 0.04 | 0.62 | 0.35 | 0.15 |

- **Relay.** A datagram takes 11 µs to send. About 160 µs an answer shows at the kernel's unlock with interrupts off, which we take for waking the receiver. A relay with its own machine would not wake phones.
  `crypto/tls`'s handshakes take 120 µs, and accepting connections 40 more. net/http's parser takes 35. No Go function takes over 30 by itself.
- **Node.** Opening the envelope's key takes 230 µs, and the wheel's ticks 365, of which 145 is sending datagrams. A node also has 4.6 page faults an answer.
- **Gateway.** Two X25519 take 160 µs, and the token 40. All of a loop's tick takes 60.
- **Issuer.** It signs 1.14 tokens an answer with the AVX2 kernel, at 330 µs each. That is 78% of its CPU. [With IFMA](tokens.md) a token took 53 to 67.

## The wait

These are 2,300 warm text questions in each of two runs, in ms. The last column is the mean over the slowest 2%, and so adds up.

| Stage | p50 | p99 | In the slowest |
|---|---|---|---|
| The generator asks late | 0.1 | 2.3; 2.2 | 0.4; 0.5 |
| Before the phone's attempt begins | 0.7 | 11.3; 8.8 | 8.4; 5.6 |
| From there until the node has opened it | 4.9; 5.0 | 13.4; 12.2 | 11.2; 12.0 |
| *Of which the spend, sampled from all questions* | 2.5 | 7.3; 8.1 | |
| *And the wait in the relay's socket, likewise* | 0.1 | 3.4; 2.9 | |
| In the node, beyond the engine's time | 0.1 | 2.1; 2.2 | 0.4; 0.3 |
| The first output's way back | 2.7; 2.8 | 9.0; 8.2 | 5.0; 5.1 |
| **All** | **10.2; 10.4** | **23.8; 22.0** | **25.2; 23.6** |

No one stage makes the tail. The drill's control, one trip with no fabric, has a p50 of 1.9 ms and a p99 of 6 to 9 on this machine, which is 55% busy.
So we think that much of each stage's tail is the wait for a core. The spend is the largest part that we could pin on one role.

## What we tried

The variants ran in turn on one guest, and every run is shown. No patch touches the issuer, so its column shows the machine's drift, which is ±3%.

| Patch | Relay | Node | Gateway | Ledger | Issuer | All | Warm p99, ms | A chunk's p99 |
|---|---|---|---|---|---|---|---|---|
| None | 1,446; 1,464 | 1,085; 1,089 | 784; 791 | 394; 397 | 477; 476 | 4,264; 4,294 | 24; 22 | 12; 11 |
| `step`: both grids of the pace at 30 ms | 1,361; 1,459 | **859; 917** | 737; 783 | 373; 392 | 458; 486 | 3,859; 4,117 | 21; 24 | **15; 35** |
| `huge`: huge pages in nodes, gateways and the ledger | 1,392 | **1,030** | **748** | **380** | 472 | 4,096 | 22 | 11 |
| `turn`: a link's reader takes the turn of a relay's loop | **1,418** | 1,121 | 806 | 404 | 484 | 4,312 | 22 | 12 |
| `circl`: CIRCL's X25519 in gateways, with `gap`: commits 1.5 ms apart | 1,423 | 1,077 | **734** | **330** | 474 | 4,113 | 20 | 11 |
| All, with `share`: a gateway adds a processor at 80% busy | 1,411; 1,370 | 869; 849 | 610; 595 | 320; 307 | 480; 469 | **3,767; 3,665** | 21; 21 | 16; 13 |

- `step` hides the seat as [the pace](pace.md) does now, since both grids keep one step. But a chunk that misses its instant waits 30 ms, and over 1% did in one run of five.
- `huge` ends nine tenths of a node's faults, for 2 MB a node and 35 MB a replica. The relay, which it does not touch, fell as much in that run, so one run does not show its gain.
- `turn` saves one or two wake-ups an answer. We had hoped for 100 µs, and saw 40 to 60, which is within the drift.
- `gap` adds 0.6 ms to the median spend. With `share` each gateway stayed on one processor, and the wait did not grow.

A third guest ran these in turn. Its two unpatched runs differ by a tenth, so compare each role with the issuer.

| Patch | Relay | Node | Gateway | Ledger | Issuer | All | Warm p99, ms | A chunk's p99 |
|---|---|---|---|---|---|---|---|---|
| `68e117b` | 2,024 | 1,146 | 987 | 858 | 539 | 5,630 | 19 | 14 |
| None | 1,508; 1,359 | 1,150; 1,022 | 814; 753 | 411; 385 | 482; 456 | 4,448; 4,050 | 25; 21 | 12; 11 |
| `share` | 1,425 | 1,090 | **690** | 399 | 465 | 4,144 | 21 | 11 |
| `huge`, discarded, since the host stole 2.7% | 1,598 | 1,150 | 816 | 401 | 499 | 4,550 | 27 | 13 |
| `turn` | **1,407** | 1,105 | 795 | 403 | 478 | 4,267 | 22 | 11 |
| All but `step` | 1,450 | 1,075 | 640 | 342 | 494 | 4,080 | 21 | 11 |
| All | 1,420 | 867 | 599 | 324 | 481 | **3,767** | 21 | 14 |
| All, with the workload's `flush_every_ms` at 300 | 1,343 | 869 | 582 | 311 | 471 | 3,649 | 23 | 35 |

We had guessed that a pace of 300 ms would save 400 to 500 µs, and it saved 120 at most. Flushes fell by 45%, but packets by only 3%, and nodes woke no less. We think that heartbeats fill the gaps.

The patches are sketches. Only the drill has run most of them, and with no faults.

## Next steps

| Rank | Change | µs an answer | Price |
|---|---|---|---|
| 1 | `share` and `circl` | 140, measured: 90 and 50 | One more module. `share` must hold under bursts and faults |
| 2 | `step`, with the gateway telling each node when to tick | 250, measured without that | A missed instant costs 30 ms, so the lag must follow each link |
| 3 | `huge` | Up to 100 | Memory, and [a first touch can stall](cold-memory.md) |
| 4 | `gap` | 65, measured | 0.6 ms of every wait |
| 5 | One flat record for an answer, and no allocation for a chunk, in the relay and the node. Then `turn` | 250 to 350, a guess: a quarter to a third of those two roles' Go code and allocation | Much work on a flat profile |
| 6 | A chunk every 300 ms, and rarer heartbeats | 120 at most from the pace alone. The heartbeats were not tried | Users see it, and the workload asks for 150 |
| 7 | One oblivious request for a question, where there are two | 200, a guess | A change of protocol, which must still hide the seat |
| 8 | HPKE in place of TLS between phone and relay | 300, from the prototype's 22% | A transport of our own in the phone |

The first five would come to about 0.62, and all eight to about 0.51 if every guess holds.
IFMA would take about 400 µs off both commits, which moves the ratio by only 0.02. The issuer, the collector and the count of system calls have little left to give.

## What became of them

This covers the roles behind the relay. "Side by side" is `experiments/pacing` at 900 questions a second on 30 nodes, with each variant in some of one run's processes, on a busy EPYC guest with IFMA.

| Change | Seen | Verdict |
|---|---|---|
| `step`, as [strides](strides.md) | Node 0.81 | Ships |
| `circl` and `share` | With strides, gateway 0.80 | Ship, with a mean of at most 60% busy |
| `huge` in gateways | Side by side 0.98, 0.97, 0.95 and 0.97, with no more memory | Ships |
| `huge` in nodes | 0.95, 0.97, 0.96 and 1.00, for up to 1.3 MB | Left out. A node's heap grows for its first minute, and [a first touch can stall](cold-memory.md) |
| `gap` | Not run again | Left out. It adds 6% to the median wait for 1.5% of the CPU. At 60,000 a second the whole ledger takes 58 µs an answer |
| No ping for a new question while its node's datagrams come | On the test bed, one write to the node in place of two | Ships. With 42 gateways we estimate 1.4 of a node's 22 packets an answer |
| Scheduler slices of 0.3 ms: `slices.patch`, for `0ae1132c` | Side by side, nodes waited half as long for a core, and took 1 to 4% more CPU. Their questions' p99 went from 14.0, 7.0, 8.4 and 4.0 ms to 14.7, 6.5, 7.2 and 3.9 | Left out. It had no run on a quiet machine |
| Loops that read nodes' links at their ticks | Those readers take 4 to 7% of a gateway, with 60 and 1,000 links | Not built. A first output waits for a tick either way, and the gateway would lose its time of arrival, which it needs to [hide the seat's distance](gateway-loops.md#leaks) |
| Another inversion in X25519 | 2.9 µs, against 3.1 for CIRCL's and 2.2 for a variable-time one | Not built |
| One check for a batch of signatures | At most a tenth of an issuer | Not built. A check of their product misses two lanes that are swapped, which gives the key away |

Three findings on the cost and the tail:

- **A node's page faults are those of its first minute,** while it gathers a minute of answers to resume. After 90 s it had 0.6 an answer, which took 3 µs, where it had 3.7 after 20 s. So a run of 25 s overstates a node by 15 to 35 µs.
- **The wait before the attempt is the fetch of the view and the bundle,** by the 30% of questions that are not prepared. At 60,000 a second its median was 1 ms for prepared questions, 9 for the others, and 11 with a new connection. The design asks for that trip.
- **The spend's tail is the disk's flush,** as far as we can see. On a busy guest a bare write and `fdatasync` took 0.3 ms at the median and 4.7 at p99, and the same with `O_DIRECT` or `O_DSYNC`.
  All six replicas of a run on one machine share that disk. With their data in memory and no delay between zones, a gateway, the spend and a node together added 1.6 to 2.3 ms at the median, and 3.2 at p99 in the quietest run.

### One gateway core at saturation

`experiments/pacing` gave one gateway one core, 100 real nodes and a ledger in memory, on a quiet 32-core EPYC guest without IFMA. Each rate lasted 3 s, of which the second half was scored. The commits ran in turn.

| p99 wait, ms | 2,000 a second | 3,000 | 3,500 | 4,000 | 5,000 |
|---|---|---|---|---|---|
| `68e117b` | 55, 32, 25 | 180, 51, 53 | 519, 87, 377 | 1,413; 1,103; 1,054 | Over 2,000 |
| `c7a4d3a1` | 7.1, 12, 8.2 | 54, 35, 17 | 33, 42, 72 | 39, 48, 42 | 325, 570, 494 |

So a core holds 4,000 to 5,000 questions a second where it held 3,000 to 3,500. **That is about 1.3 to 1.4 times, and twice was asked.**
With IFMA, a saturated gateway's profile is about a sixth X25519, a fifth writes to links, and a quarter the paced chunks, half of which we take for cache misses.

## A last pass

We profiled the roles behind the relay again, with the kernel, on `peak.json` at 480 a second on 16 nodes. The eight cores had IFMA and were full, so only the shares count.

| Role | Its largest parts |
|---|---|
| Node, with the drill's engine | The wheel 25%, a third of which is sending datagrams. Opening the envelope's key 18%, in the standard library. Sleeping and waking 12% |
| Gateway | Writes to links 24%. Sleeping and waking 15%. Opening requests 9%. The runtime's monitor thread 3.5% |
| Ledger | Writing and syncing the journal 41%. Sockets 13% |
| Issuer | Signing 29%. Sleeping and waking 19% |
| Platform | 7% of a node in all, of which sleeping and waking is a third |

Only the monitor thread was waste. The gateway's watch asked for `TCP_INFO` by an ordinary system call at most of its ticks, and each such call sets that thread polling again.
These variants ran side by side in `experiments/pacing`, three times, at 1,200 a second on four gateways and 39 nodes:

| µs an answer | Gateway | Node | Verdict |
|---|---|---|---|
| As before | 553, 582, 614 | 791, 862, 833 | |
| **A raw `getsockopt`** | 526, 581, 598 | | Ships. It saves 0 to 5% at 300 a second a gateway. At 800 [its gain is within the drift](strides.md#a-seat-at-the-edge-of-a-stride) |
| That, and timer slack as in the ledger | 535, 575, 591 | | No further gain |
| That, and a profile-guided build, from this very load | 554, 595, 617 | 782, 845, 824 | No gain in a gateway, and 1 to 2% of a node. Every build would compile the standard library again |
| 16 MiB more garbage between a node's collections | | 785, 847, 823 | 1 to 2%, and only while its heap is young |

We found nothing safe in the ledger or the issuer, and nothing that shortens the warm p99.
The AVX2 kernel could pair the products of its reduction, as in Karatsuba's method. By its count of instructions that saves a tenth of a square, or under 1% of the fabric, and it was not built.

## The last comparison with `68e117b`

`68e117b` and `0f2148a8` played these in turn, three times, each with its own drill, on a 32-core EPYC guest without IFMA:

    python3 experiments/cpu/cuts.py peak:2400:80:25 mobile:1500:100:40 peak:5000:200:30 mobile:4000:200:30

**All four are cuts,** with no faults, `--probes 0.05`, and replays within 5 s. No promise broke. CPU is in µs an answer and waits are p99s in ms, on the cellular link for `mobile`. The control has two trips.

| Cut | Commit | Stolen, % | Busy, % | Relay | Node | Gateway | Issuer | Ledger | All | Warm | Cold, or any for `mobile` | Photo | Chunk (p50) | Control | Failed |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| `peak`, 2,400/s | Old | 12.7 | 52 | 2,090 | 1,260 | 1,081 | 571 | 754 | 5,844 | 41.2 | 45.6 | 162 | 21.8 (5.6) | 10.6 | 0 |
| | | 0.1 | 53 | 1,929 | 1,080 | 943 | 500 | 846 | 5,372 | 19.1 | 21.3 | 49 | 14.1 (5.1) | 6.9 | 0 |
| | | 1.6 | 57 | 2,126 | 1,187 | 1,061 | 536 | 866 | 5,858 | 20.0 | 25.3 | 42 | 14.7 (5.1) | 7.4 | 0 |
| | New | 0.5 | 39 | 1,151 | 940 | 626 | 499 | 402 | 3,696 | 19.4 | 25.1 | 50 | 20.6 (7.2) | 8.2 | 0 |
| | | 0.3 | 38 | 1,146 | 956 | 626 | 490 | 406 | 3,702 | 19.0 | 23.7 | 51 | 20.9 (7.6) | 6.4 | 0 |
| | | 0.6 | 39 | 1,151 | 943 | 631 | 497 | 405 | 3,708 | 20.0 | 22.5 | 49 | 20.5 (7.6) | 6.9 | 0 |
| `mobile`, 1,500/s | Old | 12.1 | 43 | 2,931 | 1,662 | 1,294 | 588 | 997 | 7,608 | 116.4 | 166.8 | 178 | 20.2 (5.3) | 12.2 | 0 |
| | | 0.1 | 46 | 2,880 | 1,469 | 1,198 | 535 | 1,033 | 7,233 | 85.5 | 144.9 | 174 | 12.5 (5.1) | 5.6 | 0 |
| | | 0.2 | 40 | 2,795 | 1,526 | 1,209 | 529 | 1,040 | 7,219 | 87.7 | 146.6 | 178 | 14.3 (5.2) | 5.9 | 0 |
| | New | 1.8 | 34 | 1,702 | 1,169 | 792 | 524 | 494 | 4,808 | 87.4 | 148.7 | 298 | 15.9 (6.9) | 7.1 | 0 |
| | | 0.1 | 30 | 1,574 | 1,087 | 741 | 475 | 468 | 4,460 | 84.0 | 145.9 | 288 | 11.8 (6.7) | 5.1 | 0 |
| | | 3.8 | 33 | 1,700 | 1,244 | 806 | 514 | 507 | 4,901 | 91.3 | 152.2 | 311 | 20.6 (8.0) | 10.0 | 0 |
| `peak`, 5,000/s | Old | 11.0 | 73 | 1,634 | 1,387 | 851 | 625 | 330 | 4,899 | 11,440 | 11,920 | 12,770 | 1,866 (89) | 32.1 | 32,918 |
| | | 6.2 | 77 | 1,489 | 1,295 | 799 | 561 | 318 | 4,520 | 11,320 | 11,810 | 15,640 | 1,245 (82) | 17.8 | 5,041 |
| | | 1.6 | 81 | 1,469 | 1,248 | 799 | 552 | 349 | 4,469 | 1,878 | 2,454 | 5,980 | 1,089 (65) | 10.7 | 7,748 |
| | New | 10.9 | 68 | 1,292 | 1,139 | 540 | 669 | 213 | 3,918 | ∞ | ∞ | ∞ | 281 (44) | 16.6 | 24,095 |
| | | 0.4 | 80 | 1,199 | 948 | 542 | 491 | 221 | 3,445 | 1,970 | 4,100 | 1,655 | 143 (24) | 10.2 | 0 |
| | | 0.5 | 79 | 1,199 | 937 | 535 | 494 | 218 | 3,427 | 4,137 | 4,309 | 3,848 | 182 (27) | 9.7 | 1 |
| `mobile`, 4,000/s | Old | 9.9 | 68 | 2,305 | 1,707 | 1,078 | 655 | 495 | 6,331 | 1,381 | 1,373 | 1,724 | 630 (27) | 16.2 | 31,144 |
| | | 11.4 | 67 | 2,396 | 1,727 | 1,071 | 649 | 506 | 6,445 | 1,251 | 1,286 | 1,395 | 760 (28) | 16.2 | 34,521 |
| | | 4.4 | 74 | 2,383 | 1,581 | 1,031 | 626 | 523 | 6,226 | 1,030 | 1,033 | 1,118 | 546 (23) | 17.3 | 21,781 |
| | New | 0.2 | 78 | 1,649 | 1,104 | 616 | 506 | 252 | 4,182 | 4,563 | 4,542 | 2,216 | 166 (21) | 9.7 | 1 |
| | | 0.3 | 80 | 1,652 | 1,123 | 626 | 486 | 257 | 4,199 | 3,017 | 2,613 | 4,620 | 129 (21) | 9.8 | 2 |
| | | 2.7 | 77 | 1,650 | 1,149 | 620 | 495 | 251 | 4,224 | 2,152 | 2,161 | 2,425 | 147 (22) | 11.7 | 1 |

The last two cuts have about 141,600 and 114,800 questions. Three of the new commit's four failures at 4,000 a second were interrupted answers.

- **The medians give 0.63 and 0.66, and half was asked.** The host stole more during the old commit's runs. The two quietest `peak` runs give 0.69, and the two quietest `mobile` runs 0.62.
- **A chunk's p99 at 2,400 a second is now 21 ms, where `2ad021b5` had 11 to 14.** We put that down to [the new shifts](strides.md#a-seat-at-the-edge-of-a-stride).
- **A warm photo on the cellular link has a p99 of about 300 ms, and had 178.** Each run has only a few dozen such probes, from the same seed. We have not traced it.
- **Neither commit holds its waits at the two high rates.** The new one answered nearly all in five runs of six, and the old one in none. We did not record which role was behind.
