# Checking every promise on the final code

## Problem

The tests were written beside the code. Since the [first check](#the-first-check) that code gained load shedding, copies of a question through a second
relay, its own HTTP transport and its own signature checks. This check starts from the design, the README and the manual, aims new workloads at those
parts, and adds judges that do not take the client's word.

## Result

**No promise was broken on `1d9526b`**, on one machine or on sixteen. **One workload failed**, on errors after an overload.

**Nor was one broken on `e9a03a3`**, the last commit that changed behaviour. It only makes `up` and the drill [wait longer at their start](end-to-end-tests.md#ready-too-soon), so every server and the client are as on `1d9526b`.
The runs on one machine were repeated on it, but for the one with withheld bundles. Those on sixteen machines were not. The drills had the same verdicts, and the tap, both black boxes and the upgrade script found no violation.
`faults-in-overload.json` failed a fourth time: it had no error after the surge, but an attack again found nothing to act on.

| Run on `1d9526b` | Questions | Faults | Outcome |
|---|---|---|---|
| 16 machines, faults from outside | 47,213 | Real power loss on single hosts, on all ledger hosts, on all log hosts, and on those and all front hosts together. Seven returns with old or wiped disks. Three pauses, a two-way and a one-way partition | Passed, with no error. 18 releases were acknowledged and kept. Of 39,662 replayed tokens, 38,977 were refused as spent, and the rest met an outage |
| 16 machines, `hosts-stutter.json` | 36,718 | 54 pauses, 5 wrong disks, 4 attacks, a rollout. The front hosts lost 1% of packets, and repeated and reordered others | Passed. All 606 errors were the targets' |
| `stutter.json` | 15,799 | 111 pauses | Passed, with no error |
| `wrong-disks.json` | 16,727 | 22, with a rollout, a rotation and a revocation | Passed, with the [one error](#left) that a row allows |
| `attacks-in-faults.json` | 17,173 | 50, and 10 attacks | Passed. 1,676 errors, and none of an untargeted phone in the 104 s that its row covers |
| `busy-nodes.json` | 18,785 | 19, and 2 attacks | Passed. 11,067 errors in the overload and its wake, and none in the last 15 s |
| `attacks-in-overload.json` | 67,889 | 17, and 4 attacks | Passed. It answered 370 to 580 a second while it shed. 24,424 errors, and none in the last 18 s |
| Bundles withheld during overload | 68,635 | The attack alone | Passed. 683 of 5,210 draws met a bad seat: 1.005 times the fair share |
| `faults-in-overload.json` | 118,173 | 10, and 3 attacks | **Failed.** 3.4% errors from 30 s after the surge, against 0.1%. Two attacks found nothing to act on |
| The first row's timeline, on loopback | 11,399 | Kills for power loss, a pause for one partition | Passed, with no error |
| The tap | 7,349 | 226 on processes, and 6,921 disturbed or forged replies | No violation. 539 of 9,929 attempts had a copy |
| The black box | 4,401 runs of `ask`, 562 chats | 280 | No violation. 7 streams were cut, each with an error |
| The same, starting on `4bae77e` | 4,044 runs of `ask`, 614 chats | 268. Each restart upgraded a server, and both releases' `ask` shared each device | No violation. 6 streams were cut |
| Folders left by `4bae77e` | 30 devices | Every process killed | All opened whole |

The sixteen were virtual machines of 1 to 4 cores, with 27 nodes at 210 questions a second. The other drills ran at `small`, on four or five cores each
of a busy 32-core machine. The drill's checker found nothing under any of its 13 keys in any of them, the failed one included.

The run with withheld bundles was added because one slice of `attacks-in-overload.json` had 20 of 81 draws on bad seats, where 11 are fair and 27 allowed.
With 64 times as many draws there was no bias.

## The judges

The drill's checker takes draws and seals from the client's own reports, verifies no signature, bounds redraws only over a whole run, and reads no memory.
It also cannot see the ledger accept the same bytes twice, since the node refuses the second, and that is just what a copy is. Three programs, which are not kept, cover these.

**The tap** stands between 24 real clients, on their default transport, and the relays of `blindlot up`. It holds the gateways' seed and opens the outer layer
with the standard library, so it sees each seat, token and verdict. It holds, drops, cuts, flips, swaps and repeats replies, says "unspent" of spent tokens, forges
sealed refusals, and replays a quarter of all questions. The nodes front a model server that notes each run and names it in each chunk.

**The black box** judges only what `ask --json`, `proxy` and `release` print, against the log's tiles, which it hashes and parses itself. Ledger, log, witnesses,
front servers and nodes each have a loop of kills, pauses and wrong disks, while a release is rolled out and the old one revoked.

**The upgrade script** compares what the last release wrote with what this one reads.

| Promise | Checked by the drill, and by |
|---|---|
| P1. A phone seals only to logged software, or refuses | Black box: each answer's seat and measurement are in the manifest under its checkpoint, and the digest shows which release really answered |
| Five of seven witnesses, and the log's key, must sign | Tap: 12,362 views with four good cosignatures or a bad log signature were refused, and 4,080 with five were taken |
| Nothing is sealed under a stale manifest, or below the floor | Tap: no question left such a phone, even with a draw prepared before its clock moved 11 minutes |
| A revoked release is unused 30 s later | Black box, and `seals_to_revoked` |
| P2. Checkpoints are consistent, and an acknowledged release survives | Black box: each is a prefix of the final log, and none went back. 40 of 40 releases survived |
| P3. A token is accepted once | Tap: none had two verdicts that show a yes, of 8,552. Black box: 443 copied devices each needed another token after the ledger was damaged, and none of 44 races had two winners |
| No inference is unpaid | Tap: no question ran more often than it had tokens |
| P4. A question has one free draw, and the budget never holds more than 4 | Tap: the seats on the wire fit the budget after every question, across restarts of the app and questions asked again. Black box: χ² of 13.7 and 8.1, with 15 degrees of freedom |
| A copy is the same attempt, and nothing marks a device | Tap: a copy had the same seat and token, and went to one more relay at most. No token served two questions. No other header was sent |
| P5. One right answer, or a typed error | Tap: each answer was one whole run of its own question, and each broken one the start of one. Black box: every digest was computed again |
| Nothing holds a question | No file had the marker. Nor had the memory of any server or restarted node, where 15 of 16 nodes had it before their restart |
| Recovery needs no operator | Every restarted server became ready, and none died unprovoked. After overload this held in two workloads of three |
| Stored formats stay readable | Wallets and budgets were equal, old tokens were taken and spent ones refused, the log extended the old one, and receipts verified. A retired seat and a revoked release stayed so |

**They can fail.** Builds with up to eleven bugs made the tap report a token accepted twice or on two questions, an unpaid run, an overspent budget, a false count of attempts,
a cut answer, a header, plaintext, a forged view, and a seal below the floor. The black box caught its lost releases, replays, races, cut streams and plaintext,
and five forged lines in its record. The upgrade script caught a damaged state, an altered log and an accepted token. We did not make these fire: a call that never returns,
a copy that differs, the moved clock, the revoked release, and the checks of recovery.

## Runs before the final commit

None broke a promise. Each other workload passed once, as did the three judges.

| Run | Commit | Failure |
|---|---|---|
| `faults-in-overload.json` | `b86953c` | 3.4% errors after the surge, which it took 30 s to recover from. The generator shed questions, and an attack found nothing to act on |
| The same | `bc7598c` | 0.86% errors. It recovered in 15 s. Two attacks found nothing |
| `stutter.json` | `434cc5a`, about | 69% failed, nearly all shed by a generator that shared its four cores with a test suite and fuzzers. The file also paused one machine twice at once, and was [corrected](speed-review.md) |
| `wrong-disks.json` | The same | Stopped at its start, for want of cores |
| `wrong-disks.json`, and the timeline on loopback | `b86953c` | The generator fell 2 s behind as a whole cluster restarted on its cores, and shed 324 and 92 questions. It has since been given longer to work off a burst |
| The upgrade script | `b86953c`, about | Its own mistake: copies of devices spent their originals' next tokens. It was [corrected](speed-review.md) |

## Left

- **`faults-in-overload.json` failed in all four runs, three of them on errors.** [The causes were found later](admission.md#on-one-core-at-thirteen-times-the-load). At 13 times its usual load, one core mostly gave 40 to 100 answers a second, against 110 before. Its usual load may itself be
  near that core's limit, since the median wait was 87 to 125 ms before the surge. We have not shown that to be the cause. Its generator also ran out of file descriptors.
- **A photo waited out its deadline, probably on a dead relay.** In `wrong-disks.json` one left 0.4 s before a relay lost power, and failed 24 s later with no second attempt.
  The client allows a second for each 32 KiB of a question, however fast the link, which would explain it.
- Not checked: speed, the ledger at 100 million tokens, successors of the trust root, key epochs that expire by themselves, quota, a log outage longer than a manifest's life,
  forged bundles beyond the drill's, the mobile binding, real model servers, and linking by time or size.
- The tap, the black box and overload ran on one machine only, and no run had more than 37 nodes.

## The first check

It ran on `7c9f9e2`, on one machine, with `overlapping-faults.json`, `troubled-rollout.json`, `slow-links.json`, `real-faults.json` and an earlier black box, and found no broken promise.
A device's state lost no acknowledged save in 304 kills and 150 power cuts on ext4, where 128 of 150 cuts did harm without the sync. That was not repeated.

| What it found | Cause and fix |
|---|---|
| A shard stopped for 30 s with two replicas that had said `ready` | A server was ready once all the conditions added *so far* held, which could be before its journal was loaded. Now it is starting until its role has added its last condition |
| `processes.json` kept dead process IDs | A dead process exists until its parent waits for it. The server's own port is now asked each time |
| `memory_ratio` subtracted the last free heap of a server that did not answer | Outside the baseline it now counts in full |
| A question kept resending its token to a shard with no quorum | It now tries another token |
| `troubled-rollout.json` failed once, with 37% errors in its first 52 s | The load average was over 200 and the generator 7 s late. We blame the machine, and have not proved it |

Its black box mistook `live_seats` for the count under the answer's checkpoint, and was then made to accept any earlier manifest's. This one wants a manifest
between the device's last answer and this one, in which the seat is live.
