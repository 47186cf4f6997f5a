# Checking every promise on the final code

## Problem

The tests were written beside the code. Since the [fourth check](#the-fourth-check), a seat's next node starts while the last keeps its answers. The client has new rules
for silence, shares refusals between calls, pads less, and draws from a stored view without checking its signatures. Issuers sign with AVX2. The ledger's probes, the pace,
the relay's sockets, rollouts and the drill's links and light phones have changed too. This check starts from the design, the README and the manual, and aims new runs and seeds at those parts.
The checker, a model, wrote none of the product.

## Result

**No promise was broken on `67d6821`.** Each line is one run, on virtual machines of 3 to 8 cores. The judge's counts leave out what copied wallets asked.

| Run | Questions | Faults | Outcome |
|---|---|---|---|
| The drill, `hosts-chats.json` with a new seed: 210 nodes on four machines, two phones in five real | 61,326 | 10 on servers. Then five real power losses, with an old and a wiped disk, a partition of 20 s and a pause. The last two losses took two zones together | Passed, with no error. 1,691 answers were interrupted and asked again, none in the 40 s when only servers and links failed |
| [Faults](#the-judge) | 11,263 | 321 on servers and 3,286 on links | No violation. 137 answers broke, each with its own node. 2,896 copied tokens got 2,893 answers |
| Rolls | 28,370 | Two rollouts, 57 restarts, 573 pauses, and 8,245 on links | No violation, and no error. The slowest first byte took 4.3 s |
| Links | 2,523, and 2,727 by `25954dc`'s client | 1,462 on links | No violation, and no error. The slowest first bytes took 1.0 and 0.8 s |
| Keys, with IFMA off | 6,113 | 222 and 1,746, through at least six gateway rotations and five of the token key | No violation, and no error |
| Flips | 1,004 | 65 flipped bits | No violation. 2 answers broke with their nodes |
| Power | 2,587 | Two real power losses of every replica at once | No violation. 10 of 10 releases were kept, 1,008 copied tokens got 1,004 answers, and 21 sleeping wallets were whole |
| Upgrade | 19,230 by `65151fa`'s phones, 1,879 by new ones | 57 restarts, and a rollout | No violation, and no error. 6,840 copied tokens got 6,839 answers. The monitor raised `floor`, rightly, since we drained a third of the seats at a time |
| [`zone-loss.json` and `mobile.json` on 130 machines](half-scale.md#a-lost-zone-and-phones-links-again) | 841,967; 1,074,717 | A zone cut off for 40 s; seven crashes and pauses | No violation, and no error. **Both failed rows on waits** |

The ledger passed 100,000 simulated schedules from seed 31,900,000, with 39 million attempts and 356,489 damaged disks. The log passed as many, with three replicas and with five.

Sixteen fuzz tests cover the parsers and the arithmetic that changed. Each ran for a minute and found nothing. Several had spent that minute shrinking their first new input,
and three made under ten executions, so all ran for another with shrinking off. `make fuzz` bounds it already.

## What it found

Both came up in a rehearsal, and were fixed before the final commit.

| Fault | Cause and fix |
|---|---|
| After a silent change of network, a later turn with a long history waited a second for each 32 KiB of it. Two missed a deadline of 30 s with every relay up. Side by side, the slowest first byte took 27.5 s, against 0.6 s with `25954dc`'s client | A part's hedge took [another dead connection](lost-zone.md), and was then allowed the time of a slow upload. A silence now drops every idle connection (`f9281c4`). The same seed then gave 0.8 s |
| The drill reported hundreds of unfair draws and wrong answers, all in light phones' histories | A light phone whose answer started again went on recording its first seat (`95b667a`). The real client's histories had none |

The first was no wrong answer, so the judge saw it only where it passed a deadline. Links now fails any first byte that takes over 5 s.

## The judge

It is model-written, and not kept. It runs `blindlot up` with 24 nodes, and uses only the commands, the Go client and the log's tiles, which it hashes and parses itself.
The nodes front its own model server. Each answer is a hash chain of the whole chat, and names the run, the server process and the release that wrote it.
Half the phones reach the relays through a link that pauses for up to 5.8 s, resets, or loses its flows in silence, by TCP and UDP.

New in this check, links also fail just before an answer ends, so that a stopping node may be the one that holds it. Chats have up to twelve turns, and bodies cluster at 4, 17, 34 and 64 KiB.
A phone sometimes makes up to four calls at once. One in eight sleeps for up to 47 s, and starts again from its stored view.

| Run | Does |
|---|---|
| Faults | Relays, gateways, issuers, log, witnesses and each shard have a loop of kills, stops, pauses, and old, empty and flipped disks. Platforms then join, during a rollout and a revocation. Then everything is killed, and eight servers return with old or empty disks |
| Rolls | Two rollouts in a row, the second with those loops on relays, gateways and one shard. No question may fail. Then every relay and gateway runs in fits |
| Links | Only links fail, and an earlier commit's client asks beside the new one |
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

**It can fail.** In the fourth check a build had five planted bugs: a ledger that forgets, a later turn that draws again, a draw that skips a tenth of the seats, an answer that ends with its connection,
and a broken stream that ends cleanly. The judge reported 204 wallets with more answers than tokens, 4,500 unpaid moves, a χ² of 963 and 4,134 wrong answers.
The last bug hid the fourth's errors, so that one showed only as cut answers. We did not repeat that, and have not made its checks of P1, P2 or plaintext fire.

## Runs before the final commit

None is left out.

| Run | Commit | Outcome |
|---|---|---|
| `hosts-chats.json`, with the same real faults | `a6fd16d` | **Failed**, on light phones' records: 484 draws and 859 answers. None of 61,344 questions failed |
| Keys; Rolls | `a6fd16d` | **Failed**, each on one later turn that missed its deadline. Rolls also gave each rollout 150 s, which was the judge's mistake: they take about 175 s, and now get 240 |
| Faults; Upgrade | `a6fd16d` | No violation, but first bytes took up to 29.5 and 16.2 s |
| 3,000 schedules of each simulation | `a6fd16d` | Passed |
| Links | `50d2224`; `24508a3` | No violation. The slowest first byte took 27.5 s, and after the fix 0.8 s |
| `zone-loss.json` at 3,000 a second | `24508a3` | **Failed**, on 1,443 of light phones' records and on a row of waits. No question failed |
| Faults; Keys, with the rehearsal's seeds | `95b667a` | No violation |

## Left

- The judge sees that no answer broke in a rollout, but not which resumes reached a former node. A gateway that starts after a node has vacated cannot reach it,
  as [the protocol](../internal/wire/nodestate/doc.go) says. Rolls restarted gateways during a rollout and lost no answer to that, but did not aim at it.
- Nothing altered a phone's stored view, and no run was an overload, so shared refusals met only relays that ran in fits.
- The simulations ran without their weakened rules. `FuzzHostileServers` made only 1,308 executions in its two minutes, and `FuzzSign` 2,248.
- Not checked here: hostile servers, hung and full disks, wrong clocks, successors of the trust root, quota, the proxy, the mobile binding, and real model servers.
  The judge verifies no signature and reads no process's memory. Its faults run on one machine, and in the drill the phones' machines never failed.
- The upgrade ran on a development fleet, where `release` signs the second approval by itself, and no key rotated during it.

## Later checks

Since `04e153e`, models that wrote none of the product have read the code behind each promise and tried to break it. They did, many times: [bugs/](bugs/README.md) has each case.
They also recorded what clients sent and got back under random faults, on one machine, and judged that with checkers of their own. Those scripts are not in this repository.

| Commit | Calls | Faults | Result |
|---|---|---|---|
| `9d870d3` | 68,000, in seven runs | Among them wrong clocks, lost unsynced writes, and six minutes without the log | No wrong answer, token accepted twice, fork or lost entry. The 348 calls that failed in repeated blackouts were not traced one by one |
| `b4db999` | 22,374, in three runs | 223 | The same. In one run on starved cores 329 calls failed, and not all were traced |
| `65a7568` | 4,931, in one run | 59 | No rule of the checkers was broken. 11 calls failed |

Random faults found few of the bugs. These runs had no hostile server, so they say nothing of steering.

### After the ledger got lives

A model that wrote none of the change ran the same scripts on real processes, on four shared cores. They gained faults of whole shards, unnamed chats, and phones of `3c689641`.

| Run | Calls | Faults | Result |
|---|---|---|---|
| Two shards, with old phones | 6,473 | A cut, a stop and a pause of up to 7 s, two breaks, a stop of 45 s | No new phone failed. They waited up to 5.3 s after a break, and 13.1 s beside the stopped shard. 65 calls of old phones failed |
| Rollouts and short keys, with old phones | 12,903 | 87 at random, three at once, and no break | No rule was broken. 5 answers broke beside a fault of a node or platform |
| Four pools in two regions | 9,454 | 51 at random | 22 answers broke beside a fault of a node or platform. One rule had to change, below |
| One shard, with old phones | 3,888 | Three breaks on empty disks, beside faults of other servers | No new phone failed, and they waited up to 5.4 s. All 254 calls of old phones after the first break failed, 75 as `steering-suspected` |
| The same on old disks, after the fix below | 4,281 | The same | No new phone failed. **Five waited 11 to 13.4 s**, while an issuer was paused |
| Two shards and a rollout, on `4d8680fd` | 4,986 | 39, with two breaks | 5 answers broke with `seat-unavailable`, and 28 calls of old phones failed. **One new phone waited 10.9 s** |

No token was accepted twice, in 667 tries after a break either. There was no wrong answer, fork or lost entry.

"A later turn starts at its chat's seat" failed five times, each when another unnamed chat had moved the sender. It now covers named chats only. Every unnamed request must go to the seat that its sender drew last, and a sender may have one free draw and two moves.

**Old phones burnt their quota.** Beside a stand-in they stay with the dead key. Each question used up four tokens, and issuers sold more: 68 to one phone in 80 s. Issuers now refuse an earlier key that every shard has lost, and no phone then used over 11.
The price is that those questions fail at their deadline. If only some shards broke, old phones still use more tokens, 1.8 a call with one of two.

**A silent issuer holds a visit.** The five late calls came from two phones with no token. By the code, a visit lasts until every issuer has failed, so refusals from the sound ones leave the phone waiting for the paused one.
One visit began before the break. The other began just after it, and may have met the new refusal. This is open. Ending a visit at `stale-key`, and asking again after `ledger-unavailable`, were not tried.

**Two more waits.** The last run's late phone sent the dead key's token three times in half a second, then paused twice for 5 s, and was answered 14 s after the shard's return. The cause of those pauses was not traced.
And `TestAShardThatStaysStoppedCostsTwentySeconds` failed 8 of 16 runs on `4d8680fd`, and 3 of 12 without the issuers' fix, by up to 2.5 s. In four traces the key changed after 13 s, and waiting phones were answered by 18.2 s.
Each overrun was a new question that took 2 to 3 s with one attempt, which fits the random pauses of a phone with no reserve. The test [now counts that visit apart](lives-in-the-log.md).

**Receipts gave nobody too much.** Accounts sent each batch to three issuers that were cut off from each other, while ledger replicas paused, stopped and crashed. None of 1,672 got over its quota of 96, of which 475 met replicas of both releases in life 0.
A false refund needs every claimant of a receipt to be refused, and then every reader of its seal, although all readers share one owner. But copies that arrive together are each charged, which left accounts as few as 32 tokens. Sent in turn, they left at least 84.

## The fourth check

It ran on `e9eb890`, after approvals, chats that keep their seat, resuming, QUIC, random keys, a new controller and confinement. It brought the judge and `hosts-chats.json`,
and found no broken promise in 107,000 questions. Of the drill's 61,057, two missed their deadline, after two zones had lost power together.

| What its rehearsals found | Cause and fix |
|---|---|
| After one flipped bit, a ledger replica never started again. Its peers then could not restart either, so the next outage stopped the shard for good | Its record of digest keys had no checksum, so a changed digit looked like a changed key. A platform's approval serial had the same fault. Both now have a checksum, and a damaged one counts as missing (`b1b2627`). The drill's flips had not hit those files, so the judge flips a bit in every kind |
| With token keys of 23 s, 86 of 6,439 questions failed, all just after a key had ended | A phone whose view was some seconds old went on taking that key's tokens until the question had had its four. `token-expired` now fetches a view first (`170d846`). The same seed then gave 0 of 6,504 |
| The changelog's steps left out a restart of the relays, and the approval of the new node | They were added |
| `blindlot up` did not start on a machine whose outgoing connections take ports from 16,384 | A local cluster now avoids the host's range (`b1c9a1c`) |

Five more runs were spoilt by the checker: a partition that it could not end, a power cut that it could not make, wallets that it had not synced, and two wrong upgrade scripts.
It left one observation. A question that has used its four tokens, while an earlier message is still open on a silent link, goes on resuming until its deadline.

## The third check

It ran on `fe4cb46`, on one machine and on sixteen, with at most 37 nodes, and found no broken promise in sixteen runs of the drill. **Two of them failed.**
In `hosts-outages.json` the generator ran out of CPU, and with twice the cores it passed. `dead-relays.json` missed 5 deadlines in 9,101, where one may, and had missed 11 on an earlier commit.
We judged that file to be wrong and wrote a replacement. **That was a wrong guess**: most lost questions met their last fault only because they had been slow to leave an earlier one.
[A second reading](replaced-workloads.md) rejected the replacement, and accepted `two-rollouts.json` for `uneven-rollout.json`.

Its four judges, which are not kept, covered things that no later check has repeated.

| Judge | What it saw |
|---|---|
| The tap stood between real clients and the relays, opened the outer layer, and disturbed or forged 5,548 replies | No token had two yeses, of 9,632. The seats on the wire fit the budget. 15,683 views with four good cosignatures or a bad log signature were refused. Nothing was sealed under a stale manifest or below the floor |
| The black box read only what the commands print, through 571 faults | 40 of 40 releases survived, and none of 39 races had two winners |
| The short-lived cluster had keys of 17 and 20 s, a small quota, and a forging transport | 555 phones were offered bundles with one of 15 things wrong, and sealed to none. Phones followed only signed successors of the trust root. No account got more than its quota. Through 1,932 failed saves, every draw and token was stored before its use |
| The upgrade script compared what an earlier release wrote with what this one read | Wallets, budgets, spends, the log and receipts were whole |

No restarted node's memory had a question's marker, where 27 of 32 had it before. Planted bugs made these judges fire, but for a comparison of signatures that skipped one byte, for which we had forged none.

## The second check

It ran on `1d9526b`, on one machine and on sixteen, and again on one machine on `e9a03a3`. It brought the tap, the black box, the upgrade script and `hosts-stutter.json`,
and found no broken promise. With bundles withheld during an overload, 683 of 5,210 draws met a bad seat: 1.005 times the fair share.

| What it found | Cause and fix |
|---|---|
| `faults-in-overload.json` failed in all four runs. Three had 0.86% to 3.4% errors after the surge, against 0.1%, and in each an attack found nothing to act on | [Admission](admission.md#on-one-core-at-thirteen-times-the-load) |
| A photo sent 0.4 s before a relay lost power failed 24 s later, with no second attempt | [The pulse](silence.md) |
| `stutter.json`, `wrong-disks.json` and a timeline on loopback failed on starved cores, where the generator shed questions | The generator got longer to work off a burst. `stutter.json` also paused one machine twice at once, and was [corrected](speed-review.md) |
| The upgrade script's copies of devices spent their originals' next tokens | Its own mistake, also [corrected](speed-review.md) |

Builds with up to eleven planted bugs made the three judges fire on all but a few of their checks.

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

Its black box mistook `live_seats` for the count under the answer's checkpoint, and was then made to accept any earlier manifest's. The later one wanted a manifest
between the device's last answer and this one, in which the seat is live.

## The check on `662b363`

A model that had written none of the code recorded 7,873 calls under 72 faults. It saw no wrong answer, fork, lost release, plaintext or token accepted twice. Its rule on uniform draws did not run.
The run failed, since [a log replica never started again](bugs/emptied-raft-file-never-starts.md). Upgrades under load to `e01c992`, from both releases, failed 0 of 10,677 questions.
