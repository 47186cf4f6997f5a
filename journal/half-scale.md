# Half scale, with each role on its own hosts

## Problem

[The earlier runs](separate-machines.md) reached 60,000 questions a second by putting each relay on its phones' host, which hid the cost of the phone's hop.
Now phones use QUIC and nodes pace their chunks, and we wanted the hop back, with a control that says what the test network adds by itself.
The aim was `peak.json`, `rollout.json` and `mobile.json` at `full`, and a zone cut off for real at a tenth.

## Why not the full scale

Each host's packets pass through a single-threaded tunnel on its own cores. At a tenth of the scale, with 286 questions a second for each relay host, the control's two-trip p99
was already 171 to 207 ms. More hosts of that size would not lower it, and smaller shares need more hosts. From the rehearsals, `full` needed 1,750 to 2,100 cores, most of them for phones and tunnels.

We had hoped that [light phones](drill-phones.md) would be four times cheaper than real ones. They are 1.4 times cheaper, since QUIC and the kernel cost more than the checks that they skip.
So we ran half: 30,000 a second, 1,000 nodes and 20 million devices, on 236 hosts and about 1,050 cores. `rollout.json` was not run there.

## A zone cut off, three times

6,000 a second on 180 nodes, with one zone of three cut off for 40 s by the network itself. Each row changes both the layout and the code, so neither gain stands alone.

| Run | Limit met first | Errors | p99 wait in the cut | Promises |
|---|---|---|---|---|
| 1 | The surviving relays' hosts were full | 0.93% in the worst 10 s | Up to the deadline | Held |
| 2 (`82409d6`), more relays | The surviving nodes' hosts were full | 0.13% | 3 to 18 s | **Four questions ran twice on one node** |
| 3 (`94284a4`), 42 relays, 12 gateways, 9 hosts for nodes | No host was over 75% busy | 5 of 672,680, and 5 in 100,000 in the worst 10 s | 2,986, 1,795, 798 and 790 ms in each 10 s | Held |

Run 1 showed that waits for overload doubled without end, even for a question that had its seat. [They are bounded now](client.md).

Run 2 found the only broken promise of these runs, which no drill on one machine had found. A question left a seat that seemed dead, drew it again, and was sealed under a new secret,
so the node could not tell that it was the same question. A question now keeps one secret for each seat, and a test plays that order. We did not confirm that all four came that way.
Run 3 had none, but it was also less starved, so it is weaker evidence than the test.

In run 3 the cut came about 10 s later than the workload's own event would, so its row for the first 10 s scored a quiet time. The wait stayed near 800 ms until the cut ended,
where on one machine it returns to 45 ms after 10 s. We do not know why. One guess is the phones' first tries at the 14 silent relays, since each phone learns that for itself.

## A rollout on 2,000 platform processes

50 hosts, 6,000 a second, and the log's leader killed halfway. The first try never came up: every platform fetched the node binary from the log, whose three tunnels could not carry it.
Platforms now fetch it from each other. The second try (`232f37f`) passed, with no error and no broken answer in 2.09 million questions, and took 280 s.

## Half scale

Both at `94284a4`, one run each, with one question in twenty on the real client.

| | `peak.json` | `mobile.json` |
|---|---|---|
| Questions | 7,264,174 | 5,364,037 |
| Failed | 0 | 229,310, with 41,638 that the generator shed |
| Answers interrupted | 69, in a run that crashes a node | 22,195 |
| Broken promises | 0 | 0 |
| Warm p99 in the first minute | 246 ms | 901 ms |
| Control, one and two trips | 186, 272 ms | 311, 424 ms |
| Generator late, p99 | 24 ms | 264 ms |
| Fabric µs an answer: relay, node, gateway, issuer, ledger | 1,957; 1,178; 801; 198; 89 | 2,202; 1,313; 916; 212; 92 |
| The generator's µs an answer | 4,466 | 6,215 |
| The median host: busy, stolen | 57%, 3% | 63%, 4% |

`peak.json`'s wait is 0.9 of the two-trip control, but a control of 272 ms can hide anything that the fabric adds.

In `mobile.json`, six hosts for light phones were 82 to 85% busy or had up to 38% of their time stolen. They fell behind, held up to 14,580 open questions where the others held 1,900,
and ran out of files. In the last 5 s no other host had a failure. We did not split the whole run's errors by host, so we cannot say that the fabric caused none.
A starved host also makes its own load worse: silence looks like a dead relay, and each resume opens more sockets. That run had 852,660 resumes. A real phone has one question to spend them on,
and a host of simulated ones has thousands.

## A lost zone and phones' links, again

After [the work on a lost zone](lost-zone.md) and the new light phones, on hosts of 1 to 4 cores. Each column is one run.
The first had 54 hosts and 153 cores. The others had the same 130 hosts and 400 cores: 45 for relays, 24 for gateways, 15 for nodes, 9 for three ledger shards,
3 for issuers and the log, 1 for witnesses, 30 for light phones and 3 for real ones, which asked 6 or 7% of the questions. Hosts were about 3 ms apart.
The network itself cut one zone from the other two for 40 s, within 2 s of the workload's time, and phones still reached it.

| | `zone-loss.json` (`24508a3`) | `zone-loss.json` (`67d6821`) | `mobile.json` (`67d6821`) |
|---|---|---|---|
| Questions a second; nodes | 3,000; 90 | 7,500; 225 | 6,000; 200 |
| Failed | 0 of 335,675 | 0 of 841,967 | 0 of 1,074,717 |
| Answers interrupted, and asked again | 1,620 | 3,984 | 0 |
| Promises | [A fault in light phones' records](promise-check.md#what-it-found) | Held | Held |
| Fabric µs an answer | 5,199 | 5,476 | 6,726 |
| Of that: relay, gateway, node, issuer, ledger | 2,517; 1,042; 1,178; 239; 172 | 2,696; 1,189; 1,086; 243; 218 | 3,406; 1,409; 1,268; 279; 303 |
| The generator's µs an answer | 2,931 | 2,748 | 3,360 |
| Late at p99, ms: real phones, light ones | 8; 122 | 14; 168 | 6; 28 |
| Busy: the median host of the busiest role, and the busiest host | 58%; 76% | 51%; 65% | 52%; 65% |
| Most time stolen from a host | 21% | 55% | 57% |

**All three failed a row on waits.** These are the p99 waits of warm text in each 10 s of `zone-loss.json`, in ms. The control crosses zones, so it has no figure during the cut.

| | Before the cut | Its first 10 s (limit 1,000) | The rest of it (limit 100) | After it (limit 100) |
|---|---|---|---|---|
| 3,000 a second | Not scored | 430 | 158, 88, 110 | 62, 110, 54, 63 |
| Its two-trip control | | | | 45, 46, 48, 61 |
| 7,500 a second | 208, 201, 99 | 951 | 218, 223, 197 | 79, 88, 45, 46 |
| Its two-trip control | 263, 252, 130 | | | 1,051 as the cut ended; 39, 37, 36 |

Run 3 above had 2,986 to 790 ms in the cut, and five errors. The layout and the rate differ, and so the code cannot have all the credit.

In `mobile.json`'s first minute, text on the cellular link had a p99 of 245 ms when warm and 273 ms in all, against limits of 90 and 150. The control had 156 ms for one trip and 221 for two.
Under the faults it had 301, 265, 237, 201, 287 and 197 ms in each 20 s, where 800 are allowed, while the two-trip control fell from 143 to 55. Every other row that counts held.
At half scale this workload had lost 229,310 questions, with its generator overrun.

We meant to keep the control under 100 ms. The smaller run did once the cut was over, so we kept about its load for each host, and took two and a half times the hosts.
That was a wrong guess: in both larger runs the control began far above 100 ms, and fell to a quarter or less at a steady rate. The hosts with stolen time are one suspect, and freshly started
processes and tunnels another. We tested neither. So these runs show errors and CPU, and their early waits show little. A longer warm-up would be the first thing to try.

## On one machine

An idle 32-core guest without IFMA, each pair of commits in turn, three times. Each cell gives every run, or else the median.

| `surge.json` at `small` | Answered | Errors after the surge (limit 0.01%) | Issuer, µs an answer | Fabric |
|---|---|---|---|---|
| The release, | 27,600 to 29,000 | Passed | 1,093 | 3,529 |
| against `55aa7e1` | 18,400; 21,800; 21,900 | 5.2%, 0.05%, 0.23% | 1,957 | 5,182 |
| Without `mont`'s assembly, | 18,393; 20,891; 16,432 | 2.7%, 2.2%, 8.5% | 2,372; 2,029; 2,611 | 6,306; 5,504; 7,407 |
| against with it | 21,629; 20,423; 22,598 | 0.59%, 0.45%, 0.26% | 1,585; 1,665; 1,394 | 5,180; 5,441; 4,871 |

We had blamed QUIC for `surge.json`, but the issuer had become the largest cost. We had deleted its assembly for processors without IFMA, and every guest that we then tested on had IFMA.
Restoring it takes a third off the issuer and answers 18% more, by itself. The workload still fails.

`mobile.json` at `one_machine` failed three runs of three at `55aa7e1`, with a warm p99 of 413 to 752 ms and 7.6 ms of fabric CPU an answer. It was not run again with the assembly.
There are two suspects, neither tested. Phones and fabric may simply fill the machine. Or a relay may think itself short of CPU and refuse QUIC for 10 s, which `blindlot_relay_quic_refused_total` would show.

## At `small`

At `936a23b`, on guests of 6 and 8 cores, 31 workloads ran once or more. None broke a promise, and `dead-relays.json` passed ten runs of ten. Those that failed are in [the manual](../docs/performance.md#workloads-that-fail).
`hosts-stutter.json` did not start at first, and a ledger replica lost its port in `overload.json`: those guests give outgoing connections ports from the range that a local cluster uses.
The ledger and the log each passed 100,000 simulated schedules.

## What to do next

The release took 2,243 µs an answer at 60,000/s, with its relays on loopback, so the two figures are not alike. Side by side on one machine the rise is 1.7 times.
The relay's QUIC and the node's pacing are most of it. Both are wake-ups and packets, and neither has a quick cure: see [relay-cpu.md](relay-cpu.md) and [pace.md](pace.md).
For the waits at scale, a faster network matters more than any change here. Leave the hosts for phones under 60% busy.
