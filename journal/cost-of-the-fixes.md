# What the fixes of the ledger, the quota and the log cost

`python3 experiments/cpu/cuts.py peak:2400:80:25` ran three times on `dd575e06` and on `7a911351`, in turn, on 32 cores of an AMD EPYC. No run broke a promise. These are microseconds of CPU for an answer.

| Version | Time stolen by the host | Relay | Node | Gateway | Issuer | Ledger | All |
|---|---|---|---|---|---|---|---|
| `dd575e06` | 23% | 1,367 | 1,168 | 679 | 556 | 375 | 4,253 |
| | 23% | 1,408 | 1,139 | 713 | 592 | 340 | 4,298 |
| | 31% | 1,321 | 1,191 | 632 | 595 | 333 | 4,196 |
| `7a911351` | 22% | 1,320 | 1,211 | 690 | 666 | 378 | 4,374 |
| | 1% | 1,100 | 950 | 607 | 562 | 386 | 3,679 |
| | 4% | 1,164 | 1,008 | 647 | 593 | 394 | 3,884 |

The two lower totals come from a quieter host, and are no gain. In the one run with as much stolen time, an answer costs 3% more than the old median, and the issuer 13% more. It now calls every other issuer for each request.
The waits varied too much to compare. The grammar's and the JPEG check's costs on llama.cpp were not measured end to end.

## With the fixes of resumes, overload and pacing

The same machine then ran `4e9a8c19` and `dd575e06` in turn, three times each. No run broke a promise.

| | `dd575e06` | `4e9a8c19` |
|---|---|---|
| `peak:2400:80:25`: microseconds of CPU for an answer | 3,580, 3,933, 3,704 | 3,627, 3,917, 3,622 |
| The issuer's part | 467, 504, 490 | 552, 593, 552 |
| A chunk's added delay, p50 in ms | 6.9, 9.4, 7.6 | 16.4, 17.1, 16.4 |
| `mobile:4000:200:30`: failed questions of 114,742 | 2, 8, 21 | 0, 6,349, 78 |
| Time stolen by the host in those runs | 0.3%, 2.5%, 3.3% | 0.2%, 12.5%, 3.4% |

The total is unchanged within the noise. The second load keeps the machine nearly 80% busy. We had not kept its failures' codes, so it ran again, three times each in turn.

| | `dd575e06` | `4ee5a38a` |
|---|---|---|
| Failed questions | 17,452, 20,489, 37,724 | 67, 10, 13 |
| Of those, cut in mid-answer | 32, 1, 89 | 26, 3, 5 |
| Time stolen by the host | 6.8%, 10.3%, 23.0% | 3.0%, 1.1%, 1.6% |
| How late the light phones asked, at p99 in s | 7.6, 1.6, 10.0 | 1.2, 4.7, 2.3 |

The failures follow the stolen time in both versions, so these runs show neither to be better. Every cut answer had met its call's own deadline. None was lost by a node, a gateway or a relay.
First outputs waited 9 to 15 s at p99. We have not traced how much of that is the fabric's queue, and how much the late phones'.

`zone-loss.json` at `one_machine` ran three times on `dd575e06` and on `63075cc0`, in turn. No question failed in any run. These are its two rows on the wait for a first output, at p99 in ms.

| | `dd575e06` | `63075cc0` |
|---|---|---|
| In the cut's first 10 s, at most 1,000 | 805, 548, 503 | **1,268**, 530, 590 |
| Afterwards, at most 100 | 73, **360**, 67 | 62, **1,410**, 84 |

So the old release passed twice, and the new code once. Its slowest chunk came 1.1 to 1.2 s late, against under 0.2 s.

We then traced shortened copies of that workload, with 18 nodes on six cores of a busy machine. The full scale starved those cores before any cut.

| | `dd575e06` | The new code |
|---|---|---|
| Answers that broke, at 100; 200; 400 questions a second | 15 to 17; 117; 229 | 0; 0; 0 |
| Seconds until the lost seats were out, if the log kept its leader | 0.54 to 0.61, in four runs | 0.58 to 0.69, in five |
| If the leader was in the lost zone | 1.18 to 1.31, in three | 1.26 to 1.40, in three |
| p99 wait in the cut's first 10 s, at 100 a second, in ms | 209, 438, 430, 487, 304 | 441, 238, 257, 514, 282 |

**The late chunks are those of answers that used to break.** A node in the lost zone can now finish its answers through that zone's gateway, since [a resume needs no ledger](bugs/ledger-outage-blocks-resumes.md).
The phone takes three or more resumes, and mostly 1 to 2 s, to find that way. The old release gave those answers up and the drill asked again, which counts neither as a late chunk nor as a failure.

Chance decides whether the leader is in the lost zone, and questions that keep drawing dead seats wait until those are out. That would explain the 1,268, but that run's logs were not kept.
The 1,410 is not explained. The old release's one failure was in the same row, and in the run beside it.
The trace also found [an older fault](bugs/repeated-message-waits-for-lost-replica.md).

## With the fixes of spare slots, regions and calls

`43fe29db` and `dd575e06` ran three times each in turn, on the same kind of machine. No run broke a promise.

| | `dd575e06` | `43fe29db` |
|---|---|---|
| `peak:2400:80:25`: microseconds of CPU for an answer | 3,620, 3,441, 3,678 | 3,456, 3,712, 3,797 |
| The issuer's part | 477, 459, 486 | 534, 576, 587 |
| A chunk's added delay, p50 in ms | 8.4, 6.6, 7.8 | 17.4, 17.4, 17.5 |
| `mobile:4000:200:30`: failed questions of 114,742 | 10,974, 14,069, 7 | 4, 116, 1 |
| Of those, cut in mid-answer | 23, 0, 2, from the report's share | 3, 47, 0, all at their own deadlines |
| Time stolen by the host in those runs | 5.9%, 5.1%, 1.8% | 1.9%, 10.2%, 0.1% |

By the medians an answer costs 3% more, which is within the runs' spread. The issuer costs 21% more, which is not.
Only the run with almost no stolen time cut no answer, so three clean runs in a row are still not shown.

## The zone cut again

`zone-loss.json` at `one_machine` ran three times on `dd575e06` and on `f2153d41`, in turn. The host stole at most 1.3% of the time. All six runs passed, and only one question failed, on the old release.

| | `dd575e06` | `f2153d41` |
|---|---|---|
| p99 wait in the cut's first 10 s, at most 1,000 ms | 484, 524, 460 | 396, 562, 521 |
| Afterwards, at most 100 | 64, 63, 65 | 67, 58, 54 |
| Microseconds of CPU for an answer | 4,612, 4,513, 4,423 | 4,631, 4,587, 4,488 |

## With the last fixes

`peak:2400:80:25` ran three times on `dd575e06` and on `e8bd9055`, in turn. No run broke a promise, and the last of each missed a limit on its waits.

| | `dd575e06` | `e8bd9055` |
|---|---|---|
| Microseconds of CPU for an answer | 3,597, 3,518, 4,227 | 3,999, 4,283, 4,454 |
| The issuer's part | 487, 478, 549 | 626, 645, 651 |
| Time stolen by the host | 0.1%, 0.1%, 13.2% | 11.6%, 10.9%, 11.6% |

By the medians an answer costs 19% more. But the host stole time in every run of the new code and in only one of the old, and that one lies among the new code's. So we ran all six again, and the host then stole at most 0.6% of the time. Every run passed.

| | `dd575e06` | `e8bd9055` |
|---|---|---|
| Microseconds of CPU for an answer | 3,511, 3,610, 3,595 | 3,667, 3,785, 3,619 |
| The issuer's part | 483, 503, 492 | 582, 604, 568 |
| A chunk's added delay, p50 in ms | 6.6, 6.7, 6.9 | 17.4, 17.5, 17.4 |

By those medians an answer costs 2% more, and the issuer 18% more, much as before the last fixes.

## The new ledger, memory and chats, beside `3c689641`

`21c67af5` and `3c689641` took turns on a quiet guest of 32 cores, on 25 s of `peak.json` at 2,400 questions a second on 80 nodes, with `--probes 0.1` and the drill's engine. No question failed.
The host stole 3% of the time in the release's third run, and under 0.4% in the others.

| | `3c689641` | `21c67af5` |
|---|---|---|
| µs an answer, all roles | 3,911; 3,766; 3,982 | 3,627; 3,390; 3,695 |
| The ledger's | 414; 397; 404 | 199; 182; 206 |
| The issuers' | 604; 585; 614 | 587; 541; 598 |
| Added wait, p50 in ms | 10.0; 9.9; 11.1 | 8.8; 8.3; 9.1 |
| p99 | 23.4; 23.3; 28.6 | 21.0; 19.9; 21.0 |

The fixes cost this path nothing. The ledger's half and the millisecond are the sync that ballots no longer wait for, which [its entry](ledger-lives.md) times by itself.
The drill's questions are not real photos, and no model ran. So this leaves out the 7 ms that phone and node each now take to check a JPEG of 300 KB, and vLLM's path.
