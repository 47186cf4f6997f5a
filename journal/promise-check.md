# Checking every promise on the final code

## Problem

The tests were written beside the code. Since the [third check](#the-third-check) that code gained approvals, chats that keep their seat, resuming, QUIC,
random keys, a new controller and confinement. This check starts from the design, the README and the manual, and uses a new workload and a new judge.
The judge is model-written. Its author had written none of the product when the check began, and then made the two fixes below.

## Result

**No promise was broken on `e9eb890`**, and no run on it failed. Each line is one run, on virtual machines of 4 or 8 cores.
One later commit, `0f94472`, changed the issuer's arithmetic for processors without IFMA. On it we repeated only Flips, with IFMA on and off, and found no violation.

| Run | Questions | Faults | Outcome |
|---|---|---|---|
| The drill, `hosts-chats.json`: 210 nodes on three machines | 61,057 | 10 on servers. Then a machine paused and was cut off, and there were five real power losses, with an old and a wiped disk. The last two took two zones together | Passed. 2 missed their deadline, after that double loss. No replayed token was accepted, and 44,920 were refused as spent. One answer broke in the window that allows one: it began at 39 s, and its node lost power at 50 s |
| [Faults](#the-judge) | 13,530 | 303 on servers and 1,887 on links | No violation. 136 answers broke, each with its own node. 2,200 copied tokens got 2,199 answers. All were ready 3.6 s after the outage |
| Keys | 8,041 | 247 and 1,202, through seven gateway rotations and five of the token key | No violation, and no error |
| Flips | 1,075 | 65 flipped bits | No violation. 6 answers broke with their nodes |
| Power | 2,232 | Two real power losses of every replica at once | No violation. 11 of 11 releases were kept, 824 copied tokens got 815 answers, and 18 sleeping wallets were whole |
| Upgrade | 18,915 by `65151fa`'s phones, 1,825 by new ones | 57 restarts, and a rollout | No violation, and no error. 6,120 copied tokens got 6,120 answers. The monitor raised `floor`, rightly, since we drained a third of the seats at a time |

## What it found

| Fault | Cause and fix |
|---|---|
| After one flipped bit, a ledger replica never started again. Its peers then could not restart either, so the next outage stopped the shard for good | Its record of digest keys had no checksum, so a changed digit looked like a changed key. A platform's approval serial had the same fault: 1 became 5, and it refused every release. Both now have a checksum, and a damaged one counts as missing (`b1b2627`) |
| With token keys of 23 s, 86 of 6,439 questions failed, all just after a key had ended | A phone whose view was some seconds old went on taking that key's tokens until the question had had its four. `token-expired` now fetches a view first (`170d846`). The same seed then gave 0 of 6,504 |
| The changelog's steps left out a restart of the relays, and the approval of the new node | They were added |

The first two have tests that failed before the fix. The drill flips bits too, and had not hit those files, so the judge now flips one in every kind of stored file.

## The judge

It is not kept. It runs `blindlot up` with 24 nodes, and uses only the commands, the Go client and the log's tiles, which it hashes and parses itself.
The nodes front its own model server. Each answer is a hash chain of the whole chat, and names the run, the server process and the release that wrote it.
Half the phones reach the relays through a link that pauses for up to 5.8 s, resets, or loses its flows in silence, by TCP and UDP.

| Run | Does |
|---|---|
| Faults | Relays, gateways, issuers, log, witnesses and each shard have a loop of kills, stops, pauses, and old, empty and flipped disks. Platforms then join, during a rollout and a revocation. Then everything is killed, and eight servers return with old or empty disks |
| Keys | The same loops, while gateway keys last 19 s and token keys 23 s |
| Flips | Flips a bit in each kind of stored file of each role, in turn |
| Power | The machine that holds every replica and the phones' state loses power twice, under load |
| Upgrade | A running `65151fa` is upgraded one server at a time by the changelog's steps. That release's phones ask throughout, and the new client takes over 40 of their folders |

| Promise | How it is judged |
|---|---|
| P1 | Each answer's seat and measurement are in the manifest under its checkpoint, the measurement is in the approval, and the fleet is above its floor. The answer's own words show that this release and this seat wrote it. None is sealed to a release 30 s after its revocation. 80 receipts a run verify offline |
| P2 | Each checkpoint is a prefix of the final log, and no device's goes back. Each acknowledged release is in that log and in force, and revoked ones and retired seats stay so |
| P3 | A wallet is copied three times, and no copy can buy tokens. Two race, and the third asks after faults, power loss or the upgrade. Together they get no more answers than there were tokens |
| Nothing stored is lost | One wallet in five sleeps until the end, and must then get an answer for every token |
| P4; a chat is one draw | No later turn or retry changes seat unpaid, across restarts of the app. Moves fit the budget. First draws pass a χ² test with 23 degrees of freedom |
| P5 | Each answer is computed again, and is one whole run. Each broken one is the start of one, with a typed error. Every call ends by its deadline. No stored file or log has the questions' marker |
| Resuming | No question may fail while only links and servers other than platforms do. At any time, an answer may break only if its own node was killed. No question runs more often than it was sealed |
| Rule 32; catching up | Every server is ready again with no operator, and none dies unprovoked |
| Rule 33 | Keys rotate while their holders lose disks, survive a restart of all, and are gone from every disk once they have ended |
| Rules 34 and 35 | Only in part: failed seats leave and return, a rollout goes on through faults, and provisioning is repeated under load |

**It can fail.** A build had five planted bugs: a ledger that forgets, a later turn that draws again, a draw that skips a tenth of the seats, an answer that ends with its connection,
and a broken stream that ends cleanly. The judge reported 204 wallets with more answers than tokens, 4,500 unpaid moves, a χ² of 963 and 4,134 wrong answers.
The last bug hid the fourth's errors, so that one showed only as cut answers. We did not make its checks of P1, P2 or plaintext fire.

## Runs before the final commit

None is left out.

| Run | Commit | Outcome |
|---|---|---|
| `hosts-chats.json`, 210 nodes. Five power losses, the last two together, with an old and a wiped disk | `42a5763` | Passed. 34 of 60,814 questions failed, all after two zones had gone together |
| The same, with a zone cut off at 90 s | `b1b2627` | **Failed.** We could not end the partition until after the run, so that zone's notes were not collected, and its servers were still unready. None of 61,098 questions failed |
| Faults; Keys | `ff1d3c1` | **Failed**, on the ledger's record of keys. We stopped both |
| Keys | `b1b2627` | **Failed**, on expired tokens |
| Faults, with two seeds; Flips; Upgrade | `b1b2627` | No violation |
| Keys, with two seeds; Faults; Flips | `55aa7e1` | No violation |
| Power | `55aa7e1` | Not judged: we could not cut the power a second time |
| Power | `ff1d3c1` | The judge's mistake: it had not synced its copies of wallets, and the power cut took them. With the copies on another disk, no violation |
| Upgrade, twice | `ff1d3c1` | The judge's mistakes: it took nodes for servers, and then waited for a platform whose only seat it had retired. In the second run none of 23,346 questions failed |
| Faults | `ff1d3c1` | Did not start. That machine gives outgoing connections the ports from 16,384, and some had taken ports that `up` had chosen |

## Left

- A question that has used its four tokens, while an earlier message of it is still open on a silent link, goes on resuming until its deadline. It could fail at once.
- While a zone was cut off from the phones too, later turns had a p99 added wait of 3.4 s, against 1.6 s for other warm questions. Our guess is that the drill's pool of tokens
  ran dry on the silent issuer, and the phones then made their random pauses. We did not prove that.
- `blindlot up` assumes the usual range of ports for outgoing connections, and takes a minute to report a clash.
- Not checked here: hostile servers, speed, overload, hung and full disks, wrong clocks, successors of the trust root, quota, the proxy, the mobile binding, and real model servers.
  The judge verifies no signature and reads no process's memory. Its faults run on one machine, and the drill's on three, of which the phones' never failed.
  The drill's phones ran short of CPU, so its waits mean nothing. No other workload was played here.
- The upgrade ran on a development fleet, where `release` signs the second approval by itself, and no key rotated during it.

## The third check

The tests were written beside the code. Since the [second check](#the-second-check) that code gained a relay's pulse, moves between gateways, new admission,
a reserve of descriptors, changes to rollouts and the log's clock, one write for a view and its draw, and another signature check. This check starts from the design,
the README and the manual. It aims new workloads at those parts, and adds a judge for promises that no check had covered. The checker, a model, wrote none of the product.

### Result

**No promise was broken on `fe4cb46`**, the last commit that changed behaviour, on one machine or on sixteen. **Two workloads failed**:
`dead-relays.json` on missed deadlines, and `hosts-outages.json` because its generator ran out of CPU. Each line below is one run, and none is left out.

| Run on `fe4cb46` | Questions | Faults | Outcome |
|---|---|---|---|
| 16 machines, `hosts-outages.json` | 56,101 | Real power loss on single hosts, on all ledger hosts, and on all ledger, log and front hosts together. Seven returns with old or wiped disks. Four pauses, a one-way and a two-way partition | **Failed.** After the last outage the generator, on four cores, shed 42 questions and 1,057 bad requests. Both rows held. 4 other errors |
| The same, with eight cores for the generator | 56,101 | The same | Passed, which does not clear the first run. 6 errors, all after faults began to overlap. 15 releases were acknowledged and kept. Of 46,279 replayed tokens, 45,660 were refused as spent, and the rest met an outage |
| 16 machines, `hosts-limping.json` | 37,899 | 32, a rollout and 4 attacks. The front hosts lost 0.7% of packets, and repeated and reordered others | Passed. All 679 errors were the targets' |
| `dead-relays.json` | 9,101 | 12 | **Failed.** 5 questions missed their deadline, where one may |
| The same, [by a second reader](replaced-workloads.md#one-more-run) | 9,100 | 12 | Passed, with that one |
| `relays-in-turn.json` | 20,659 | The same 12, 18 s apart | Passed, with no error |
| `limping-gateways.json` | 16,881 | 96, and 3 attacks | Passed. 255 errors, and none of an untargeted phone in the 71 s that its rows cover |
| `three-surges.json` | 43,861 | 6 | Passed. 1,117 errors, and none in the rows' windows, from 18 s after each surge |
| `two-rollouts.json` | 17,106 | 31, two rollouts and a revocation | Passed, with no error |
| `wrong-disks.json` | 16,727 | 22 | Passed. One error, as the whole ledger lost power |
| `faults-in-overload.json` | 114,820 | 10, and 3 attacks | Passed. 89,000 errors at 13 times the usual load, and none in the last 23 s |
| `silent-machines.json` | 7,037 | 6 | Passed, with no error |
| `stutter.json` | 15,799 | 111 pauses | Passed, with no error |
| `attacks-in-faults.json` | 17,173 | 50, and 10 attacks | Passed. 1,715 errors, and none of an untargeted phone in the 104 s that its row covers |
| `attacks-in-overload.json` | 62,684 | 17, and 4 attacks | Passed. 1,591 errors, and none in the last 18 s |
| `busy-nodes.json` | 19,032 | 19, and 2 attacks | Passed. 11,923 errors, and none in the last 15 s |
| The tap | 5,562 | 221 on processes, and 5,548 disturbed or forged replies | No violation |
| The tap, with servers and nodes of `ab1a019` | 2,702 | 97, and 2,686 | No violation |
| The black box | 4,489 runs of `ask`, 527 chats | 261 | No violation. 6 streams were cut, each with an error |
| The same, starting on `ab1a019` | 4,895 runs of `ask`, 635 chats | 310. Each restart upgraded a server, and both releases' `ask` shared each device | No violation. 8 streams were cut |
| The short-lived cluster | See [below](#the-judges) | 65, and two outages | No violation |
| Folders left by `ab1a019`; by `4bae77e` | 30 devices each | Every process killed | All opened whole |

The sixteen were virtual machines of 1 to 8 cores, with 36 nodes at 260 questions a second. The other drills ran at `small`, on four cores each of a
busy 32-core machine. The seven workloads from `wrong-disks.json` down are older than this check, and unchanged. The drill's checker found nothing under any of its 13 keys in any run.

### The judges

The drill's checker takes draws and seals from the client's own reports, verifies no signature, bounds redraws only over a whole run, and reads no memory.
It also cannot see the ledger accept the same bytes twice, since the node refuses the second. Four programs, which are not kept, cover these.

**The tap** stands between 24 real clients, on their default transport, and the relays of `blindlot up`. It holds the gateways' seed and opens the outer layer
with the standard library, so it sees each seat, token and verdict. It holds, drops, cuts, flips, swaps and repeats replies, says "unspent" of spent tokens, forges
sealed refusals, and replays a quarter of all questions. It sends pulses that go on, stop or flood. The nodes front a model server that notes each run and names it in each chunk.

**The black box** judges only what `ask --json`, `proxy` and `release` print, against the log's tiles, which it hashes and parses itself. Ledger, log, witnesses,
front servers and nodes each have a loop of kills, pauses and wrong disks, while a release is rolled out and the old one revoked.

**The short-lived cluster** has token keys of 20 s, gateway keys of 17 s, a quota of 200, and 700 descriptors a process. Its servers return with disks from several epochs ago.
Its judge holds the hardware authority's key and the offline keys, and gives real clients a transport that forges and a storage that fails.

**The upgrade script** compares what an earlier release wrote with what this one reads.

| Promise | Checked by the drill, and by |
|---|---|
| P1. A phone seals only to logged software, or refuses | Black box: each answer's seat and measurement are in the manifest under its checkpoint, and the digest shows which release really answered |
| Every check of a bundle counts | Short-lived: 555 phones were offered bundles with one of 15 things wrong, on fetching or after a stale key, and sealed to none. 163 were offered sound ones, and all sealed. Some keys and signatures had parts of small order, with `crypto/ed25519` as the judge |
| Five of seven witnesses, and the log's key, must sign | Tap: 15,683 views with four good cosignatures or a bad log signature were refused, and 5,242 with five were taken |
| Nothing is sealed under a stale manifest, or below the floor | Tap: no question left such a phone, even with a draw prepared before its clock moved 11 minutes |
| Installed apps follow a successor of the trust root, and only a signed one | Short-lived: one signature published nothing. 210 views with a successor altered or left out were refused. Phones that slept through two successors obeyed the second, which cut a manifest's life to 30 s |
| Questions flow while the log is down, until the manifest expires | Short-lived: the log, and later three witnesses, stopped for 40 s. No question asked in the first 17 s failed, and none left a phone after 31 s. 482 ended in `stale-log`, and none failed from 12 s after the restart |
| A revoked release is unused 30 s later | Black box, and `seals_to_revoked` |
| P2. Checkpoints are consistent, and an acknowledged release survives | Black box: each is a prefix of the final log, and none went back. 40 of 40 releases survived |
| P3. A token is accepted once | Tap: none had two verdicts that show a yes, of 9,632. Black box: 480 copied devices each needed another token after the ledger was damaged, and none of 39 races had two winners |
| A token lasts one to two lives of its key, and no old disk reopens an epoch | Short-lived: 1,496 spent tokens and 1,496 altered ones were refused. Of as many unspent ones, none expired within 17 s or was taken after 50 s. All 374 questions were answered while keys rotated |
| Issuers together sign no more than the quota | Short-lived: 228 accounts asked all three at once while issuers and ledger restarted. They got 168 to 200 tokens each, and a phone was then told `quota-exceeded` |
| No inference is unpaid | Tap: no question ran more often than it had tokens |
| P4. A question has one free draw, and the budget never holds more than 4 | Tap: the seats on the wire fit the budget after every question, across restarts of the app and questions asked again. Black box: χ² of 26.2 and 15.1, with 15 degrees of freedom. Its three earlier runs gave 7.8, 17.6 and 13.5, so 80.2 in all with 75 |
| A draw and a token are stored before they are used | Short-lived: 1,932 saves failed, before or after the write. In 7,375 requests every seat had been stored and every token removed, and the budget held |
| A copy is the same attempt, and nothing marks a device | Tap: a copy had the same seat and token, and went to one more relay at most. No token served two questions. The only new headers were the pulse's two, which are constant |
| P5. One right answer, or a typed error | Tap: each answer was one whole run of its own question, and each broken one the start of one. Black box: every digest was computed again |
| Nothing holds a question | No file had the marker. Nor had the memory of any server or restarted node, where 27 of 32 nodes had it before their restart |
| Idle connections keep nobody out | Short-lived: relays, issuers and a witness each took 2,100 connections that were left open. All stayed ready, and 103 new phones were answered meanwhile |
| Recovery needs no operator | Every restarted server became ready, and none died unprovoked. All four workloads with an overload recovered from it |
| Stored formats stay readable | Wallets and budgets were equal, old tokens were taken and spent ones refused, the log extended the old one, and receipts verified. A retired seat and a revoked release stayed so |

**They can fail.** Builds with planted bugs made the short-lived cluster's judge report a seal to another seat's certificate or to a badly signed quote, a seal under a stale manifest, a token accepted twice,
an exceeded quota, a draw or token not stored, an overspent budget, and a successor with one signature. It missed a comparison of signatures that skipped the last byte of R:
changing that byte also changes the challenge, and we forged no signature for it. We did not make its checks of a token's life or of descriptors fire.
The other three judges were tried against planted bugs in the second check, and not again.

### Runs before the final commit

None broke a promise.

| Run | Commit | Outcome |
|---|---|---|
| Each one-machine run above but `dead-relays.json`, once, and `hosts-limping.json` on loopback | `6ee7f24` | Passed |
| `dead-relays.json` | `6ee7f24` | **Failed**, with 11 missed deadlines in 9,102 |
| `uneven-rollout.json` | `6ee7f24` | **Failed**, with no error. It ordered a second rollout before the first had ended, and the drill went on waiting for the first |
| `dead-relays.json`; `hosts-outages.json` on loopback | `e9da749` | **Failed.** Their generators shared four cores with other tests, and shed 6,869 and 1,493 requests |
| `limping-gateways.json`; `hosts-outages.json` on loopback | `e9da749`; `6ee7f24` | Stopped in their first minute, to free the cores |
| The short-lived cluster, three times; the tap | `e9da749` | The judges' own mistakes: a misread state record, a replay of the wrong token, and the pulse's second header taken for a mark. The third run of the first, of its token phase alone, was clean |
| Both upgrades, and the black box starting on `ab1a019` | `e9da749` | No violation |

We judged both files that failed on `6ee7f24` to be wrong, and wrote replacements. **For `dead-relays.json` that was a wrong guess.** Each lost question had met two or three faults,
but most met the last only because they had been slow to leave an earlier one. [A second reading](replaced-workloads.md) rejected that replacement, and accepted `two-rollouts.json`.

That run also showed a fault in the drill. A phone without tokens gave its batch to the pool and was lent none, so each lost attempt sent it back to the issuer. `16c4674` fixed that.

### Left

- **`dead-relays.json` failed in two of its three runs on adequate cores, and is unchanged.** In the last, each of the five was a warm question with a slow first output that lost two or three attempts.
  A silent gateway costs 1.5 s once padding has begun the reply, a relay that goes silent in the middle of an answer costs 2 s, and the node's work so far is lost with the attempt.
- On sixteen machines, one question whose seat was cut off waited 15 s for that same seat. An empty redraw budget would explain it, but its history was not kept.
- The drill calls a rollout that another has replaced "never finished".
- Not checked: speed, the ledger at 100 million tokens, quota across midnight, successors that change the log's key, a witness or the hardware authority,
  the mobile binding, real model servers, and linking by time or size. Keys and manifests expired after seconds, not after their default lives.
- The four judges and overload ran on one machine only, and no run had more than 37 nodes.

## The second check

It ran on `1d9526b`, on one machine and on sixteen, and again on one machine on `e9a03a3`. It brought the tap, the black box, the upgrade script, `hosts-stutter.json`
and six of the seven older workloads above, and found no broken promise. With bundles withheld during an overload, 683 of 5,210 draws met a bad seat: 1.005 times the fair share.

| What it found | Cause and fix |
|---|---|
| `faults-in-overload.json` failed in all four runs. Three had 0.86% to 3.4% errors after the surge, against 0.1%, and in each an attack found nothing to act on | [Admission](admission.md#on-one-core-at-thirteen-times-the-load) |
| A photo sent 0.4 s before a relay lost power failed 24 s later, with no second attempt | [The pulse](silence.md) |
| `stutter.json`, `wrong-disks.json` and a timeline on loopback failed on starved cores, where the generator shed questions | The generator got longer to work off a burst. `stutter.json` also paused one machine twice at once, and was [corrected](speed-review.md) |
| The upgrade script's copies of devices spent their originals' next tokens | Its own mistake, also [corrected](speed-review.md) |

Builds with up to eleven bugs made the tap report a token accepted twice or on two questions, an unpaid run, an overspent budget, a false count of attempts,
a cut answer, a header, plaintext, a forged view, and a seal below the floor. The black box caught its lost releases, replays, races, cut streams and plaintext,
and five forged lines in its record. The upgrade script caught a damaged state, an altered log and an accepted token. We did not make these fire: a call that never returns,
a copy that differs, the moved clock, the revoked release, and the checks of recovery.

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

Its black box mistook `live_seats` for the count under the answer's checkpoint, and was then made to accept any earlier manifest's. The present one wants a manifest
between the device's last answer and this one, in which the seat is live.
