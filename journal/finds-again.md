# The scripts of old bugs, run again

**The problem.** The ledger, the seats of unnamed chats and the model's path were all rebuilt after v0.6. Each of 312 model-written scripts shows one old bug on the real programs, so any of them could show that a bug had come back.

**Method.** Each ran once on `42fad32b`, up to 22 at a time on six cores of a busy machine. The programs were built once. After the first six minutes the scripts' folders were on a tmpfs, so most runs had no real disk.
The 20 scripts of v0.6's own bugs ran again on `9e19b4cd`, and all exited with 0, one of them as the copy that is named below.

| First run | Scripts |
|---|---|
| Exited with 0 | 268 |
| A changed rule or a right fix stops it, and an adapted copy passes | 19 |
| The same, and a Go test stands for it | 6 |
| Shows a limit that the manual states | 11 |
| Its set-up failed for a slow disk or a missing program, and its second run passed | 6 |
| Failed on starved cores, and passed on quiet ones | 2 |
| Did not run | 0 |

None showed lost data, a wrong answer or a token that was accepted twice. One of the last two showed [an open bug](#one-pause-on-a-slow-link). No code changed.

Four of the 268 take arguments. `clocks-under-load` played its four modes, and `what-users-feel` its 40 failures, in four fleets. `soak-of-five` had 5,382 calls and 72 faults, and `soak-without-the-log` 3,561 and 39. Neither broke a rule.
One call of the latter was `interrupted`, while two faults met. A script whose chats have no names now tests only their sender's seat, so its pass says less than it did.

## Starved cores

| Script | Exit | What it showed | Then |
|---|---|---|---|
| `absent-phone-stalls-relays` | 1 | 40 of 309 questions ended in `busy`, beside 1,000 readers of the log. The cores were 93% busy | None failed at 37%. The control failed too on full cores, with 3 questions over 2 s |
| `one-pause-blinds-the-hedge` | 1 | 1 of 192 questions missed its deadline of 6 s. Three of six more runs on those cores failed, with 2 to 4 questions | The control passed on busy cores, and four runs of four on quiet ones |

### One pause on a slow link

The control passed, so "the machine was busy" did not explain it. We traced each request with the phone's estimate of its round trip.

| Run | Estimate before the pause: median, most | After it | Longest time to seal |
|---|---|---|---|
| Quiet, twice | 3 ms, 100 ms | 84 ms, 730 ms | 2.8 s |
| Starved, and failed | 171 ms, 1,228 ms | 523 ms, 2,931 ms | 7.5 s, which was its deadline |

[The old fix](bugs/one-pause-blinds-the-hedge.md) holds: no measurement counts for over four times the usual trip. But one pause gives a measurement for each request that it held up, and the deviation grows with them.
Three took one phone from 426 ms to 2.6 s. A phone at 2.9 s then waited 5.8 s on the silent relay, and the four questions that had shared its request for a view each went back to that relay.
Starved cores only supplied the slow link, so a phone whose trip is really half a second should meet the same. We did not run that case.

Counting one measurement for each pause, as TCP takes one for each round trip, should end it. That changes when every slow link hedges, and was not built.

## Limits that the manual states

Each exited with 1.

| Script | What it showed | Where it is stated |
|---|---|---|
| `stopped-shard-starves-small-quotas` | 18 of 40 accounts with a quota of 10 got no token | [Known issues](../docs/known-issues.md), and [why](issuers-in-faults.md#a-stopped-shard) |
| `known-J9-two-disks-lose-tokens` | 200 of 200 tokens were lost, and the account got 250 on a quota of 200 | [Promises](../docs/promises.md): a break loses tokens, and adds two batches |
| `known-J9-issuers-lose-coming-keys` | 14 of 14 keys were given up with every issuer's disk | [Keys](../docs/operations/keys.md) |
| `known-j5-restart-with-one-down` | A log of three stopped, and the shard waited for it | Known issues |
| `known-j7-innocent-rejected` | 3 of 3 questions beside a crash ended in `model-failed` | Known issues |
| `known-j16-zone-cut-without-log` | 76 of 483 questions failed | Known issues: with no new manifest, dead seats stay listed |
| `known-j28-rollout-costs-redraws` | 35 of 1,173 questions paid in a rollout, and 10 of 1,009 before | Known issues: small, busy nodes |
| `known-D7-victim-held-at-floor` | 1.67 times the share, once it was made to compile as below | Promises |
| `known-J25-seat-moved-to-later-release` | A chat followed its seat to a later release for free | [Threat model](../docs/threat-model.md) |
| `known-d2-port-taken` | Another user took the port of a proxy that was down | Threat model |
| `known-D12-development-root-accepted` | The library asked a development fleet | [Integration](../docs/integration.md): the app checks `Development` |

`known-D3-state-confirms-guess` and `known-J5-restart-while-one-is-dead`, which failed on v0.6, now pass.

## Adapted copies

Each copy exited with 0. A model wrote the changes, and no other has checked them.

| Script | Exit | What stopped it | The copy |
|---|---|---|---|
| `known-D8-restore-refills-budget`, `late-answer-frees-retry`, `one-chat-meets-more-than-nine`, `refill-lets-servers-keep-draw`, `refuted-evidence-stays`, `timed-out-retry-wins-draw` | 1 | Their mock relay calls `ParseAuthorization`, which moved to package `redeem` | Imports that |
| `stale-view-outlasts-30-s` | 2 | The same | The same |
| `bad-seat-keeps-every-opening` | 1 | The same. Then 40 of 40 unnamed chats went to the bad seat, which is [the stated trade](senders-seats.md) | Names its chats: 2 of 40 |
| `one-relay-hides-revocation` | 1 | The same. Then it opened unnamed chats for ever, in search of another seat | Names its chats |
| `failures-that-raise-no-alarm` | 1 | The same. Then, after four silences, the phone sent only requests that name no seat, which the mock held too. So it made no draw, and raised no alarm in 45 questions | Fails each request that names a seat, and no other. The alarm rose after 8, in all three ways |
| `langchain-retries-win-draws` | 2 | Its census of nodes sends unnamed chats, and so met one node | Names those |
| `known-D14-two-disks-rolled-back`, `first-release-before-the-ledger` | 1 | They print the metric of voids, which is gone | Do not print it |
| `late-replica-voids-the-new-epoch`, `void-outlasts-rotation` | 1 | They demand a void | Wait 10 s, and then rotate the key as before |
| `sound-replica-voids-shard-of-five` | 2 | A metric is gone. It also buys tokens and then kills all five replicas, which is now a break | Buys them after the break |
| `quota-under-faults` | 1 | It kills quorums. All 284 accounts got over their quota of 100, and 18 were refused before a break raised it. The three that it printed got 172, which is three breaks' allowance | Kills one replica at a time, and still stops and pauses any. 362 accounts got exactly their quota |
| `stream-helper-passes-cut-answer` | 1 | It kills nodes after the first word, which such a helper gets only once the answer is whole. It also took 134 events for 134 of 200 words | Counts words, and kills by the clock. All six loops threw |
| `pause-forgets-finished-answers` | 1 | The node refuses its mock of vLLM, whose `/tokenize` shows no prompts | `experiments/model/bench.py pause`, the same case on today's mock: 0 of 400 broke |

`first-release-before-the-ledger`, `known-D8` and `known-D14` had first failed on the slow disk, as below.

## A Go test stands for it

All but the last of these tests were run, and passed.

| Script | Exit | What stopped it | Test |
|---|---|---|---|
| `known-J25-clock-jump-drops-draw` | 1 | It reads the device's state by the offsets of an older version | `scenario.TestAStepOfTheClockDropsNoPreparedDraw` |
| `reasoning-lost-between-calls` | 2 | The node refuses tools for a template whose calls it cannot read | `openai.TestAnAnswerGoesBackAsTheModelGaveIt`, `model.TestEarlierReasoningReachesTheServerUnderBothNames` |
| `removed-region-stops-log` | 2 | Provisioning refuses a host in two regions | `e2e.TestProvisioningKeepsTheNamesOfALogThatRuns` |
| `repeated-revoke-fails-in-pools` | 2 | The same | `controller.TestRevokingAgainMovesNoPool` |
| `first-approval-passes-keep-floor` | 2 | It upgrades from v0.4 in one step, and a fleet may skip no version | `controller.TestAFirstApprovalThatRaisesTheFloorOverTheLiveSeatsIsGuarded` |
| `new-folders-stop-old-servers` | 2 | The same | `e2e.TestTheLastReleasesServersReadNewFolders` |

## Set-ups that failed

In the first minutes, tasks waited for the machine's one disk 80% of the time. The runner took the idle cores for room, started 20 scripts, and so starved the cores as well. These failed before their triggers, and passed on the tmpfs.

| Script | Exit | What failed |
|---|---|---|
| `higher-class-gets-less-than-its-quota` | 2 | `provision all` took over 60 s |
| `path-check-skips-full-size`, `call-name-holds-control-token`, `kept-draw-goes-off-shift` | 2 | Publishing the first release timed out |
| `known-J10-slow-disks-lose-tokens` | 1 | The log gave no checkpoint in 60 s |
| `proxy-protocol-goes-unseen` | 2 | HAProxy was not installed. It passed once it was there |

## The victim's shares

All 22 victim tests passed at their default sizes. A run with 1,000 chats passed 21, and reached its limit of 30 minutes in the test of 20,000 questions, at the lowest priority on a full machine.

[Unnamed chats](senders-seats.md) were then played once, on the real client, with 3 bad seats of 30, eight devices of 180 days for each pair, and `-sender-seed 73`. The test passes a pair if its share and twice its standard error are within the limit.

| App | Conduct | Share | Its devices | Limit |
|---|---|---|---|---|
| Plain | Only bad seats answer | 1.17 | 1.12 to 1.25 | 1.25 |
| Button | The same | 1.18 | 1.14 to 1.25 | 1.25 |
| Window | The same | 1.16 | 1.08 to 1.24 | 1.25 |
| Notes | The same | 1.17 | 1.14 to 1.24 | 1.25 |
| Edits | The same | 1.17 | 1.14 to 1.20 | 1.25 |
| Agent | The same | 1.16 | 1.10 to 1.21 | 1.25 |
| Fixed "Hi", with 80 devices | The same | 1.18 | 1.01 to 1.42 | 1.25 |
| Job | The same | 1.51 | 1.33 to 1.67 | 1.7 |
| Job | Cut answers | 1.45 | 1.31 to 1.59 | 1.7 |

All nine passed. Fifteen more pairs had one device each, with seed 74, which is too few for the test to judge. The job's shares were 1.00 to 1.28, and the others' 1.00 to 1.20. No request failed in the four sound fleets among them. The other pairs were not played at this size.
