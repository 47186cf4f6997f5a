# The log's side of a ledger that trusts no disk

## The problem

A ledger replica now earns its vote from voting peers or from the log, and never from its own disk. That leaves the controller three decisions:
when a shard begins a new life, which epochs that life may have, and what phones pay with once a shard has lost its spends.

`3c689641` answered a void by rotating the key once its promise had run out. With every disk of the only shard emptied in the key's first hour, no phone got an answer until that hour ended.
A stopped shard was never answered at all: with one of two down, one question in eight failed for as long as it was down.

## When to found a life

The rule is a machine with no I/O and no clock, `controller/founding`, so that the ledger's simulation drives the code that ships.

| Question | Tried or weighed | Chosen, and why |
|---|---|---|
| Who decides that a voter seals | A timer in the replica, after 5 s without a quorum | The controller asks. With a timer, replicas that are cut from each other found a life every 5 s, and a partition needs the log |
| How long a break waits for seals | A flat 5 s after 2 s of patience. That was built first | Until the replicas that could complete a quorum of seals have been silent for 12 s. With 10.5 s a stop of 9.5 s lost tokens, since a replica takes a second to end. The flat wait would lose them to a pause of 9.5 s, and make a shard wait 7 s for a replica that had been dead for an hour |
| A quorum of agreeing seals | Wait 2 s like any other founding | At once. Nothing can follow such a quorum, so waiting only lengthens a planned restart |
| Every place applies, with no such quorum | Wait 2 s. That was built first, and a new phone with no reserve was then answered after 10.3 s: up to 3 s of back-off and 4 s of pauses around its visit to an issuer come on top | As soon as the reports show one moment at which all applied, which takes 0.5 s. Nobody can join after that |
| A leader that is new, or was paused | Trust its reports | It listens for 3 s, unless it hears every place. Otherwise it would take a sound voter for a lost one |
| A shard in life 0 | The usual count of voters | Only a quorum of applicants counts. Replicas of `3c689641` send no reports, so one empty disk beside them would have broken a sound shard |
| A voter that the leader does not hear | Take it for lost. That was built first | Nobody is asked to seal while most gateways reach a voting quorum. In a simulated fleet one replica restarted while a second was cut from it and from the log. The third was asked to seal, and a serving shard broke after 13 s |
| A founder that has not yet seen its manifest | An applicant of the wrong life | It counts as a voter. Otherwise a slow mirror has its fellow founder asked to seal |

Three things that the model had no need of:

- **A new shard is `Unborn`, and never in life 0.** The first manifest lists it with no epoch, so its first life is founded like a break that loses nothing. A fleet therefore no longer needs its ledger to vote before the first release.
- **Life numbers rise across retired shards.** If a new shard took a retired one's number and began again at 1, the old machines' seals of life 1 would agree, and would pass for its own. The record keeps one floor for that.
- **A shard that no epoch uses gets lives too.** The first version listed only the config's shards. The manual has operators start a new shard, wait until it is ready, and only then give it epochs, so they would have waited for ever.

## What phones pay with after a break

| Option | Result |
|---|---|
| Rotate early in the main field | Every released phone refuses the manifest with `short-lived-key`, also if only one shard of five broke |
| Wait for the promise | Up to an hour of failures |
| A stand-in in an extension (chosen) | Released phones keep the old key, and lose only the broken shards' tokens. New phones move at once, within a bound on how fast keys change |

The controller keeps the phones' debt itself, and obeys it for ordinary rotations too. It logs that time only while stand-ins have pushed it beyond the key's promise, so a steady fleet's views do not grow by it.
One manifest names the key, maps its epoch and gives that epoch to each shard that votes, so a break costs two entries: the founding, and then the key.

Once breaks were founded in 0.5 s, a second shard that had gone down at the same moment was given the new epoch by reports that had not yet lapsed, and its own break cost another key. So only votes heard since the last break raise a life's last epoch, and the key waits 0.5 s for them.

The old key stays accepted unless half or more of some region's shards are lost to it. A phone that holds only worthless tokens would otherwise try up to four for one question.
At first that was decided only when a break changed the key. But after a power cut of over a day the overdue rotation comes first, and the break then needs no key: six phones of six each tried four tokens, and issuers added no quota. It is now decided at every step.

## Mapping a stopped shard away

- **The time runs only while the rest could carry the load.** Timing the stop alone was the first plan. After an outage of the whole ledger, the first shard to return would then have had the second mapped away at once, though that was a moment behind.
- **11 s, and not 10.** Mapping away costs every phone its tokens. A shard that was away for 10 s needs a moment more to vote. With 12 s the last late answer came 18.6 s after a power cut, too near the promised 20.
- **The time starts again when a quorum is back with seals.** Beside a dead replica, the last voter is asked to seal only after 2 s. So a planned stop of 9.5 s cost a key, though the new life kept every token. A longer wait for all would have broken the 20 s.
- **A shard that the controller cannot hear counts as stopped once it lacks the epoch in use.** It votes, so gateways never called it stopped, and it refused every token of the new key for as long as it was cut from the log. A fleet with no shard to spare still has that outage, from its next key on.
- **A key whose epoch `3c689641` has mapped to the stopped shard is skipped.** Otherwise the first stop after an upgrade used two of the hour's three keys.
- **Gateways report every shard of their config,** and not only those in use. A shard that the controller hears and gateways miss would otherwise be mapped back in with the next key, and two such shards would use up the hour's keys between them.
- **No token epoch is mapped ahead any more.** A new shard, region or digest key therefore takes effect one key sooner. We tried letting `up` open a region by an ordinary rotation: in a folder of an earlier release the next epoch was mapped already, and the region waited an hour.

## The upgrade

Life 1 is ordered once one leader has seen every gateway, issuer, log replica and ledger replica run this release for an hour. The hour is kept in the leader's memory, so a change of leader only lengthens it.
A server that is silent for under two minutes does not restart it. A server that is gone for good blocks it, and an alert then points to `ledger finish-upgrade`.

**`3c689641` must not lead beside a stand-in or a life.** It copies extensions that it does not know. In a real fleet that went back during a stand-in, it closed the promised key's epoch, so its own phone failed.
Its next rotation then left the stand-in behind the main key. No program of this release could read that manifest, and the controller never started again. Reading past such a stand-in would not have helped the shards, which get no epoch from that release.
So the controller's state has version 2 at those times, which that release refuses. It does not resign, so it blocks orders until it is stopped. That is loud, and can be undone.

We did not give `up` folders a `min_key_lifetime` of 10 s, as the design's review proposed. A planned stop leaves seals, and stand-ins cover three crashes in an hour. A development fleet that keeps production's limit also shows what users would meet.

## Measured

One run each, of real processes on four busy cores. The figures for `3c689641` are from earlier runs of the same scripts.

| Fault | `3c689641` | Now |
|---|---|---|
| A shard and its spenders return on one snapshot | 100 of 100 tokens accepted twice | 0 of 100 |
| The only shard loses every disk in a key's first hour | No answer for that hour | 5 of 5 phones answered at the first look, after 15 s |
| One replica is off and a second restarts, in one shard of two | 52 of 349 questions failed | 0 of 356 |
| One shard of two stays down beside a busy account | No token after about 2,600 | 0 of the last 263 questions lacked one |
| An upgrade of every server but the platforms, one at a time, while each token is offered to three gateways | | 140 tokens accepted, none twice. The unspent ones were accepted afterwards, and a phone of `3c689641` got every answer |

In the simulated fleet of `controller/scenario`, the last late answer came 1.7 to 5.4 s after a broken shard's return, over six breaks in a key's first hour, and 16 to 18 s after a shard of two lost power for good.

A phone with no reserve also pauses for up to 4 s at its first question under the new key, however late it asks. In a fleet of two regions that put a late answer 20.8 s after the power cut.
We first blamed the phone's back-off, and shortened it. Traces showed questions that were asked after the key had changed, so we took that back. By calculation a question that waits for the key can take 20.2 s, and none was seen to.

An earlier run had an answer 24.5 s late, and the ledger was not the cause. Traces of 20 phones showed two faults of the phone:

- A second stand-in ends the first, so issuers refused the key of a view that was seconds old. The phone did not fetch another.
- A token that the new view had withdrawn counted as an overload. The question paused once more, and for 30 s all the device's pauses were four times as long.
  After an outage of 8 s, 32 questions in 12 breaks were answered over 8.5 s after the shard's return, and the worst after 20 s. With a withdrawn token replaced at once, none was. An issuer's `ledger-unavailable` still counts as an overload: exempting it changed nothing in those runs.

## Tests that were replaced

| Was | Is | Why |
|---|---|---|
| `e2e.TestAWholeClusterRestartsWithOldDisks` wanted `token-spent`, and no alert | It wants `token-expired`, fails on any accept, and wants just the alert `stand-in` | It kills every replica together, which is a break |
| `e2e.TestUpResumesAndLeavesNothingBehind` wanted no alert | It wants just `stand-in` | The same, for its SIGKILL |
| `e2e.TestTheEpochAfterTwoReplacementsListsBoth` | `TestTwoReplacementsOnCopiedDisksAcceptNothingTwice` | The list is gone. It now checks the tokens themselves |
| `e2e.TestTheFirstReleaseWaitsForALateLedgerReplica` | `TestALedgerThatStartsAfterTheFirstReleaseHasTheFirstEpoch` | The wait kept a new shard from voiding, and none can now |
| `e2e.TestTheFirstReleasesClientIsAnsweredThroughAnUpgrade` | `TestAColdUpgradeKeepsEveryTokenAndOldPhones`, and `TestAnUpgradeUnderLoad…` | It ran servers of `65151fa` and `68e117b`. The first release's phone still asks |
| The tests of gaining pools and a region began on servers of `68e117b`, and one went back to them | They begin on today's, with that release's phone | Servers upgrade through `3c689641`. The known issue of that release's folders went too |
| `controller.TestAVoidEpochEndsAsSoonAsItsKeysPromiseAllows`, `TestAReplacementIsListedUntilItsShardIsRetired` | `TestThreeBreaksInAKeysFirstHour…`, `TestANewShardThatTakesARetiredNumber…` | No voids, and no list |
| The tests of fresh checkpoints in `log` and `mirror`; `topology.TestAStandardFleetThatLosesAZoneHasSpendersInTwoOthers` | None. Those that a reclaiming or restored log calls nothing current stay, and `scenario` has one with a break | Their code is gone |
| Four tests of the controller, and the e2e test of a shard of five, looked at the next token epoch | They look at the one in use | None is mapped ahead |

`e2e.TestEveryReleasesFoldersOpenWhole` now waits for life 1 before it spends, so stored spends must also survive that founding.
Without the wait it failed with `ledger-unavailable`. The replicas' logs show why: they seal about 3 s after `up` starts, just as the test's rollout ends, and its spends are not repeated.

Such a spend also loses its token, since one replica keeps its yes. In three planned stops of a quorum under load, all 24 spends that were under way did. The phone uses another.
A replica could first say for 0.6 s that it does not vote, and go on voting, so that spenders stop sending. That lengthens every stop, and was not built. `ledger.TestKnownIssueAPlannedStop…` shows the loss.

Another model read these changes, and restored three things:

- The e2e tests of a break had no time limit. They now ask within 10 s, and `scenario.TestALedgerAndItsSpendersOnOldDisks…` counts from the replicas' return.
- With `sim.TestSchedulesOfTwoShardsWithDifferentKeys` went the only test that a replica holds to the log's digest key. `core.TestAReplicaVotesUnderNoOtherDigestKeyThanTheLogs` is that now.
- `ledger.TestABadDiskForgetsNothing` restarts all three replicas again. The seals of the two sound disks keep every token.

`TestAShardThatStaysStoppedCostsTwentySeconds` failed 5 of 12 runs in the same way. In the three traced, the key changed after about 13 s, and the overruns were questions that began 18 or 19 s after the stop and took 1.6 to 3.9 s.
The sum cannot be 20 s for a phone with no reserve: a stop of 10 s must cost no key, a view may be 5 s old, and the visit's two pauses hide the account. Such a phone pays that visit whenever it next asks, even an hour later.
So the test now demands the new key within 15 s, which it did not before, and from then on excuses one answer of up to 4.5 s for each phone. Its threshold of 1 s and its limit of 20 s stand for all others.
That answer must have needed only one token. The two stories that had raised their threshold to 4.5 s for every answer now use the same narrow excuse.

**Two keys in one question.** `42fc31ba` had also dropped three stories, without a word. Two of them pass 16 of 16 runs, and are back. The third, a break beside a shard that stays stopped, failed 8 of 16:
a question spends three tokens under the first key, and its fourth under the second, on the stopped shard. The third key then finds it with none left. The story of a shard that is cut from the log met the same 14 times in 60 runs.
This is open, and the third story is its expected failure. In both stories such a question is asked again, and must still be answered within the 20 s.
Spending only two tokens under the first key would keep one for each later key, and double the share of questions that wait for a stopped shard. That [has since been done](one-owner-of-repeats.md#known-bugs).
