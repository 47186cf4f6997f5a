# Tests that were replaced, and whether anything was lost

The new client, resuming and the rebuilt controller changed many fault tests. A test may change when its mechanism does, but not to get past a fault.
So a model that had written none of them compared each changed test with its original, in release `65151fa` or in the reviews of it. These verdicts are model-reviewed.

It also compared every test function of that release with its namesake, for changed numbers, lost conditions and new skips, and looked for each name that has gone.
Functions that tests share, and the drill's own rewritten tests, were not compared. No workload of that release has changed, and the ten that were added are the specified ones, byte for byte.

## Looser, and not justified by the design

The second, third and fourth rows have [since been won back](lost-zone.md#a-silent-relay), and have the release's limits again. The fifth has its photo back.

| Test | Was | Is | Verdict |
|---|---|---|---|
| `TestAnUploadThatTheRelayIsStillReadingIsNotSilence` | 40 KB in 25 s | 400 KB in 25 s | It hid a fault: a 300 KB photo at 6 KB/s was never answered. The client is mended, the 40 KB are back, and `TestAnUploadOnAVerySlowLinkIsNotSentTwice` is new |
| `TestFaultsOfThePathCostNoRedraw`, `TestASilentServerCostsAFewRoundTrips`, `TestARefusalByTheSecondRelayEndsTheWaitForASilentOne` | A paused relay cost a prepared question 6 ms and 3 round trips | 300 ms and 2 round trips | A real loss, from giving up the relay's receipt. A relay that pauses later costs less than it did: 301 ms for 401, and no second token |
| `TestASilentIssuerCostsAFewRoundTrips` | 7 round trips | 500 ms and 3 round trips | A real loss, though a smaller one: first contact only |
| `TestBriefOverloadIsWaitedOut`, `TestARefusalDoesNotSpeakForLaterQuestions` | 20 questions made 5 requests of relays that had asked them to wait | 60 | A real loss for a proxy with many questions. One phone is hardly affected |
| `TestAHeartbeatDoesNotSpeakForTheSeat` | A photo | Text, and since then a photo again | Restored, at the same limit as text. A relay that only sends heartbeats can still hold a small photo, which travels in its message, for up to 28 s |

## Looser, and justified

| Test | Change | Why |
|---|---|---|
| `hop.TestASeatThatGoesLiveIsReachedUnasked`, for two tests of arrivals | A request in the gap is refused | The wait showed the relay which seat was asked. Listing only seats that gateways reach closes most of the gap |
| `draw.TestDrawBound` | 8 + 33n/32, for chats | A retry starts at its question's seat, and a chat is one draw. `TestVictimOfSelectiveFailure` still holds 4 + 33n/32 |
| `TestNoSignalRaisesNoAlarm`, `TestSameDevicesLiveThroughRolloutsAndZoneLosses`, `TestRoundTripsOfEachKindOfDevice`, `TestOneWriteComesBeforeTheSeatIsNamedAndOneBeforeTheSeal` | Draws ahead, their vetoes and their write are allowed | A phone may now draw ahead of the view |
| `TestTokens`, `TestRefillOffPeakKeepsQuestionsFromTheIssuer`, `TestWalletIsRefilledAheadOfNeed` | A restored wallet was used up (it must since fail no question); 5 batches for 4; `Close` may take 250 ms | The issuer must not be able to time a question against an account |
| `TestTwoDeadSeatsInARowAreLeftWithoutAPause`, `TestTheLastRedrawsWaitForTheManifestToDropALostZone` | Two quick moves, not three | The measured policy for a lost zone. It keeps one more redraw |
| `TestFaultsOfTheSeatCostOneRedraw` | The seat hangs at the gateway, not in its engine | A node now sends heartbeats, and ends a hung engine itself |
| `TestALinkThatTurnsSlowIsDoubtedOnce`, `TestAWrongDoubtCostsNoToken` | Longer delays | They must outlast the new wait, or nothing is doubted |
| `node.TestChunksKeepThePaceWhateverTheEngineDoes` | 10 ms more | Each answer has a phase of its own, on a grid, so that chunks do not show the seat |
| `TestRelaySeesOnlyTheBucket` | Bodies of 40 to 60 KB, not of over 1 MiB | Large ones now travel as parts, whose buckets are four times finer: two more bits of a photo's size, for its speed. `TestRelaySeesOnlyTheBucketOfALargeBody` holds that |
| `view.TestRefetchSize` | 6,500 and 11,000 bytes, for 6,000 and 10,000 | The approval. 6,500 is the target |
| `view.TestVersion1IsStillRead` | The same fixtures, refused as unapproved | A phone now needs an approval. The stored memory and receipts are still checked |
| `e2e.TestPhonesRefuseForgeries`, a longer fork | At some sizes `unproven` | It is refused either way. A relay must not be able to accuse the log |
| `plan.TestDeadSeatsStayListedAtTheFloor`, `TestZoneFailsDuringRollout` | 15 s for 1; a longer outage, and no case after the last seat has begun to move | Most gateways must now agree that a seat is dead, and a release takes time to prove itself |
| The ledger's simulation | Traffic starts once all three have voted | An epoch that a new replica did not see begin is void. The upgrade steps ask for that order |
| The drill's checker | A token may be sent again until it is refused | Otherwise a relay could empty a wallet, and resuming needs it. One that started an answer still may not |

## As strict, or stricter

Attempts in the tests of paths and networks (one, where it was two to four); `TestUnsteadyRelaysCostOnlyTime` (all answered, where it was 90%); `TestAWithheldManifestRunsOut` with `TestAQuoteGivesAwayAWithheldManifest`;
`TestRefusalsSealNothing`; the node's heartbeat; sealing to an unverified recipient; the mirror's damaged cache; a lost secret; the other tests of the planner; the drill's sound build, which must now pass each scene.
The tests of admission keep their figures, but no longer use real sockets.

Some went with their mechanisms: the TLS alert, receipts, `Blindlot-Load`, the cache of heads, our own Ed25519, the twin and the pool of stacks. Two had gone unnoticed though their subjects remain, and are back:
`transport.TestAnUntrustedServerGetsNoRequest` and `TestPhonesThatLeaveARelaySpreadOverTheOthers`.

## Changes after `25954dc`

Another model compared every test that changed from that commit on, and the scripts of `question`. No workload changed.

| Test | Change | Verdict |
|---|---|---|
| The second to fourth rows of the first table above, and `TestALinkThatTurnsSlowIsDoubtedOnce` | Back to the limits of the release | Restored. For an unprepared question that is 6 round trips after a minute's rest, where the last version had 290 ms after 22 s |
| `refusal.TestAPatientCallerGetsPastBothKindsOfRefusal`, in `9a10ae7` | It posts with the client, not with `serve.Call` | As strict: the same refusals, body and count. No user of `Patient` goes through `serve.Call`, whose requests it would not repeat |
| The 32 MiB cases of `hop` | Tests of their own, run without the race detector | The same assertions. The smaller sizes still run with it |
| `ifma.FuzzPower`, and the tests of `mont` | One set for every kernel and lane. A power need only be congruent, and under 720 bits | As strict, for the new contract. The test of every size has shorter exponents, and the signer's tests cover whole ones on each kernel |
| `admit.TestStrainShowsBeforeAnyRefusalButNotAtOnePause` | Two tests. Strain may come with the first refusals, not before them | Changed on purpose, so that a busy neighbour costs phones no round trip. The new ones pin how long it lasts |
| `admit.TestAServerShortOfCPUMakesNoMoreHandshakesThanThereIsRoomFor` | It first refuses most of what comes | Changed on purpose: only then are connections reset. The count is the same |
| `question`'s `dead.txt` | A lost answer ended after 3 to 6 s, for 4 (it has since become 6.5 to 8 s), and a view that has the seat out stands for the second refusal | Changed on purpose. Each move is still paid |
| The drill's `link` | Lower bounds are 0.5 ms less | Justified: a crossing is now rounded to the nearest tick, and is not always late |
| `TestSuspension` | One redraw if the draw made ahead meets the seat that is out, and none otherwise | Justified, since a veto is a paid move. The count is still exact. It changed again [after `04e153e`](#changes-after-04e153e) |
| `TestOnlyADeviceThatRefillsOftenKeepsItsIssuersConnection` | A hedged copy is no second batch | As strict |
| `monitor.TestThePageFitsAPhoneAndStaysCurrentWithoutReloading` | It waits for each change of the page | Slightly looser: the same five assertions, but not the period of 5 s |
| `e2e.TestABrokenReleaseHaltsItsRollout` | It needs the cause, and a quiet monitor | Stricter |

## Changes after `04e153e`

An independent review, by a model that had written none of the fixes, compared each test that changed up to `ef16414` with its original. It worked by reading. No workload or existing fixture changed.

It found these looser, and all were restored. The review has not checked the repairs. Two failed as it had asked for them, and differ:
the bare `[DONE]` expects `rejected`, since it fails twice while a test question is answered; and `check` counts its 2 minutes from when a gateway last reached the seat,
after `-rapid.seed=9427017611240554399` showed a seat that was dead for one minute and had no route for the next.

| Test | What was lost | The repair asked for |
|---|---|---|
| `check`, in the world of `plan`'s tests | It excused an undrained restart as soon as a seat had no route | Excuse it only after the rule's 2 minutes |
| `plan.TestAnyHistory` | A fixed seed played the same 100 histories at each run | Fresh histories |
| `e2e.TestANodeFrontsAMeasuredModelServer` | Its counts would pass with nothing answered | Pin the number answered |
| `TestUnknownVersion`, in the ledger's `core` | Three formats were no longer shown to refuse version 2 | Try each format's next version |
| `model.TestAnAnswerThatIsCutShortOrEmptyIsNeverWhole` | A bare `[DONE]` with no text was no longer tried | Add that case |
| `gateway.TestRequestsWithoutATokenAreLimitedForEachSeat` | Nothing tested the limits on parts and cancels | Test both |
| `gateway.TestResumesAreLimitedInRateAndNeverInNumber` | Resumes came every 270 ms | Every 250 ms |
| The script `chat-without-user-turn-draws-again` | Its workload was changed, though the script was right and [part of the bug is open](bugs/chat-without-user-turn-draws-again.md) | Keep the original as an expected failure. It has since gone with a fix, and a Go test shows what is left |

`draw.TestChatsThatOpenAlikeKeepTheirOwnSeats` had lost its last line, which failed when the review ran it. `61d8ded` put it back.

It found these justified, since the old assertion was the bug, or the fix changes the rule.

| Test | Change |
|---|---|
| `TestSuspension` | A prepared draw outlasts a sleep. The count is exact, and accepts that a nap can cost a redraw |
| `TestANodesSealedVerdictIsFinal` | One draw for 13 tries, not 13, and a new one after ten minutes |
| `TestOverloadAfterTheDrawIsAFailureLikeAnyOther` | `busy` for `steering-suspected`. The alarm is checked in two other ways |
| `draw.TestAChatIsKnownWhileItsAnswerHasNoRecordedEnd` | Split into an open stream and a dead process. The old case has no right answer |
| `question`'s `dead.txt` | A lost answer is given up after 6.5 to 8 s, to outlast a pause of 6 s |
| `account.TestKeysFollowTheProvider` | 503 for 401 while the provider is down, with the same counts of fetches |
| `tickets`' test that relays agree on keys | A second passes after a relay's start, as the rule needs. It gains a check of a replay |
| The stand-ins for model servers, and `mobile`'s test | A whole answer needs a finish reason |
| `controller.TestFinishesTheRolloutsOfEarlierReleases` | A rollout that was ordered under `04e153e` cannot be rolled back |
| The broken builds "redraws are free" and "the ledger keeps spends only in memory" | The injected bug also removes a new second guard. What must be shown is the same |
| The ledger's simulation, and `plan.TestSimulation` | More faults and checks, so each seed plays another schedule. The ledger's last check waits until spenders have greeted each replica. No limit was eased |
| The script `first-release-before-the-ledger` | The late replica also starts if the release is waiting for it. The verdict is the same |
| The script `provider-keys-stuck-on-a-dead-connection` | No connection stays open to be silenced, so the real guard is `TestKeysAreNotReadOverAConnectionThatMayHaveDied` |

As strict, or stricter: `TestTokens`, `TestAHeartbeatDoesNotSpeakForTheSeat`, `e2e.TestAModelServerIsConfinedAndDiesWhole`, `daemon.TestMovedPeersAreRedirected`, the tests of recordings, the log's simulation and the script `server-home-outlives-platform`.
The new `TestAnAnswerArrivesInAnyWeather` has no original. Its link model was [softened after 11 of 6,000 calls failed](bugs/one-dead-relay-ends-calls.md), for a reason that the review accepted.

## Changes after `9d870d3`

An independent review, by a model that had written none of the fixes, compared each test that changed up to `0a1acd3` with its original. It also found the two repairs above sound.
The four that it found looser have all [since been repaired](#changes-after-0a1acd3).

| Test | Change | Verdict |
|---|---|---|
| `tickets.TestRelaysAgreeOnKeys…` | Tickets from before two relays met no longer serve | Justified: only the clock told them from used ones. It lost its check that the earlier key wins, which is back |
| `witness.TestSimulationCatchesWeakerRules` | "hearing one fewer" became a hand-built case | Looser, and since repaired |
| `plan.TestSimulation`, its excuses | `refuge` ends sooner, and two more reasons are final | Looser, and since repaired |
| `plan.TestSimulation`, the rest | New acts, a flaw and a sixth statement. Seeds give other schedules | Stricter. The old version passes 199 of its 200 seeds on the new planner. Seed 30 meets a new reason, which is true |
| `ledger.TestDisksThatGoBackTogether…` | It asks for votes, and expects a waiting replica to be ready | As strict on votes. Looser on readiness, and since repaired |
| The ledger's simulation | One more fault. The last check waits until all three pair | Justified: the same spends must then succeed. All 28 weakened rules are caught, one at seed 4,791 in place of 320 |
| `ledgertest.Stop` | It is an abrupt stop | As strict: it leaves no heir, as before |
| `witness.TestABadDiskNeverLeadsToAFork` | It runs on a simulated clock, with a hostile peer | As strict: the same 16 cases and counts. Other tests use real files that are old or missing |
| `witness.TestAHostilePeerCannotBeTheOnlyLink` | One cosignature first. The weakening covers the fence | As strict: the sound rule holds, and the weak one forks |
| `e2e.TestALogThatLostEveryDisk…` | A stale archive restores with the witnesses' entries | Stricter. The old refusal is still checked |
| `e2e.TestReplacingAPublicMachine…` | It needs a refusal in place of a warning | Stricter |
| `deploy.TestGuide` | A witness is replaced with no restarts | Stricter |
| `gateway.TestThePhoneKeepsToOneNonce` | All of the second call's chunks, in place of exactly one | Justified: the count hung on the node's pace. It still takes none of the late call's |
| `gateway.TestRequestsWithoutATokenAreLimited…`, `TestRequestsThatShowNoToken…` | They fill the new limits | As strict |
| `TestATurnWaitsForItsSeatsPlannedRestart` | The old cases go through the proxy. The library gets 30 s | Justified: the old wait broke the promise of 30 s |
| `TestQuestionsFlowWithTheLogAndRelaysDown` | Two more cases | Stricter. The old limits stand |
| `TestOverloadAfterTheDrawIsAFailureLikeAnyOther` | It has the codes of `04e153e` again | Restored |
| `draw.TestASeatThatFailsRequestsReadsFew…` | A seat reads 3 chats, in place of up to 15 | Stricter |
| `TestASeatThatIsStoppedReadsFewOfAButtonsChats` | 3 chats for each seat, in place of 3 in all | Justified: the tie now pays to move. The moves are counted exactly |
| `TestAVictimsHabitsGiveNoAttackAnEdge` | Three more habits, so other mixtures | As strict. The old mixtures pass too |
| `view.TestAQuestionFollowsOnlyForward` | A dropped release may be left | Justified: the old assertion was the bug |
| `TestRefusalsRenewAWalletSeldom` | It restarts between questions | Stricter |
| The monitor's tests | New words. The page's timer is checked for 5 s, and then sped up | Stricter: the period is pinned again |
| `device`'s tests, `draw`'s `chat.content`, `question`'s scripts | They follow the new state and the real client | As strict. Version 3's busy count is no longer read. Its stamp was not either, and now is again |
| `hop`'s `vacate_test.go`, the drill's `link` | No skip, and less slack | Stricter |
| `viewtest.Fleet.Succeed` | It does not go through `Draft` | As strict: phones meet more roots, and `Draft` has its own test |
| `sick-machines.json` | 130 s for the good rollout | Restored: it is the file of `f20806a`, byte for byte |
| The drill's light phone | A hedge leaves a standby connection open | Justified: so does the shipped transport |
| 14 scripts of `e2e/known` | Removed with their fixes | Justified. `gateway-without-nodes-stays-in-use` also passed before its fix, so only a Go test shows that fix |
| The script `replaced-issuers-strand-phones` | It follows the refusal's advice. A warning no longer passes | Stricter |
| The script `waiting-embeddings-block-chats` | Signals slow the model, since its pattern is now refused | As strict: the same verdict and limits |
| Other tests | New signatures, or more cases | As strict |

## Changes after `0a1acd3`

A model that had written none of the fixes compared each test that changed up to `4a0a84f` with its original. It worked mostly by reading, and ran the original where a row says so. No file in `workloads` changed.

Three were looser. The second has [since been repaired](#changes-after-4a0a84f).

| Test | Change | Verdict |
|---|---|---|
| `TestAVictimAtTheFloor…` | Under an old view its chats come three minutes apart, not in a burst | Looser: the [rule that bounded the burst](bugs/victim-held-at-floor.md) was undone. The burst moved to the known issue's test, which now holds it to the same bound under an old and a current view, and is expected to fail |
| `TestRefusalsRenewAWalletSeldom` | Batches of 64, for 8 | Looser, and since repaired: its workload changed when a fix made it fail. The original passed 100 runs of 100 at `0a1acd3`, and then failed 31, which was [a real bug](bugs/refusals-bring-on-a-refill.md) |
| The script `overload-hangs` | Removed with its fix | Looser: no workload has its limit of 1 hung question in 200. The fix met it only by a count that left out questions which end as `busy` at their deadline. By their times [it is not met](bugs/hedges-keep-relays-behind.md). A simulation now holds that limit, but for relays that can barely reset their callers |

The rest lose nothing, or follow a rule that changed.

| Test | Change | Verdict |
|---|---|---|
| `witness.TestSimulationCatchesWeakerRules` | "hearing one fewer" is back, and weakens the fence too | Restored: seed 1 catches it |
| `ledger.TestDisksThatGoBackTogether…`, `TestAZoneThatWasAway…` | A waiting replica must be unready, and say why | Restored, and stricter |
| `tickets.TestRelaysAgreeOnKeys…` | It checks that the earlier key wins | Restored |
| `plan.TestSimulation`, its excuses | Two reasons are no longer final, and `refuge` ends only if the order leaves most seats where they are | Repaired. Eight seeds that found bugs now always run |
| `plan.TestSimulation`, its rollback | If the release before is revoked, it accepts an earlier sound one, or none | Justified: the old assertion was the bug. "None" still passes, so `TestARollbackPassesOverWithdrawnReleases` is the guard |
| The broken build "the phone ignores the measurement" | Its scene pauses the log | Justified: a running log could take the seats out before a phone drew one. The bug and the verdict are the same. Three workloads have the event too |
| The broken build "a node never gets its slots back" | The same bug at another line | As strict |
| `consensus.TestEachPartOfTheRuleIsNeeded` | Two more flaws. For one, a storm of messages counts as caught | As strict for the old flaws. Justified for the new one, since a storm fails the sound rule too |
| `consensus.TestSimulation` | Two more plots, which replace no machine | Stricter. The old plots keep their checks |
| `log.TestThreeOldDisksStopTheLog` | No App may lead, where an append had to fail | As strict: the same size and error |
| `wal.TestFiveReplicasKeepAllGenerations`, `TestAForeignOrNewerFile…` | A log of three opens the file of five as empty. The newer version is 3 | Justified: a restore may now go from five to three. The file must stay whole |
| The ledger's simulation | A run that leaves also withdraws, so seeds give other schedules. Six more weakened rules, and six cases of an heir for three | Stricter |
| `topology.TestNoZoneAloneVouchesForTheLedger` | Removed with its function | Justified: replicas now count zones, and two of the ledger's tests check that |
| `issuer.TestAYesThatComesTooLate…` | The request ends after its own 10 s, not the ledger's 2 s | Justified: that limit was the bug. The same assertions |
| `provision.TestRemovedAndReplacedMachines…` | Its topology keeps the machine's generation | Justified: an older one is now refused. The same assertions |
| `question`'s `overload.txt` | The third reset ends a question, not the second slow one | Justified: the old rule [failed questions beside a working relay](bugs/two-resets-end-a-question.md) |
| `relay.TestOnlyBundleRequestsMeasureTheQueue` | Real sealed requests, and a plain resume | Stricter |
| `node.TestWhatAnEngineAddsToAQuestion…` | A question that can never fit is no longer `busy` | Justified. One that only lacks room still is |
| `chat.TestAShapeBoundsThePlaces…` | It bounds the sum of moves. Half of its seeds use trees | As strict, for the new count |
| `model.TestAChartsLabelsShow…` | No band has the label's own shade | As strict: the original passes too |
| `model`'s stand-in server | It hangs up on a second request of one connection | Stricter |
| `trustroot.TestAProposalGathersSignaturesOnDisk` | Its root gains a relay that serves views | Justified: one with none is now refused, which another case checks |
| The fixture `state-v4` | Made again, with a changed format | Justified only because no release had written it. Version 3's fixture is untouched, and its stamp is checked again |
| The script `mapped-write-changes-weights` | Removed with its fix | Justified: `platform` has a test of a mapped write |
| 18 scripts and two `TestKnownIssue…` tests that came after `0a1acd3` | Removed with their fixes | The two are now ordinary tests. The review did not run the scripts again |
| Other tests | New signatures, shared set-up, or more cases | As strict |

## Changes after `4a0a84f`

A model that had written none of the fixes compared each test that changed up to `e01c992` with its original. It worked mostly by reading, and ran what a row says. No workload, broken build or existing fixture changed.

These are a little looser.

| Test | Change | Verdict |
|---|---|---|
| `plan.TestSimulation`, in `expectWayBack` | It forgets the way back once a rollout by name has most seats on a still earlier release | The old check demanded [a bug](bugs/overtaken-retreat-keeps-bad-release.md). But the new one demands nothing there, and excuses more than the planner's rule, which also needs that the fleet ran that release. `TestARollbackPassesOverWithdrawnReleases` is the guard |
| `plan.TestAShortCutOfSeatsThatAreFinishingHaltsNothing` | A cut of 7 s, for 7.3 | Needless: the original still passes. The fix that came with it is for a short proof, which the test did not try. It passes with one of 1 s |
| The ledger's `withdrawOnceAnnounced` | It stops waiting for an announcement after 20,000 ticks | Needed by a weakened rule. Under the sound rule an announcement that never came was a hang, and is now passed over |
| The script `known-J36-quota-is-inexact`, adapted | A pause of 4 s, in place of one that lasts until the refusal | It is no replacement. The original still fails, and [the bug is open](bugs/long-pause-costs-a-batch.md) |
| The script `provider-keys-stuck-on-a-dead-connection`, adapted | It silences every open connection, even if there is none | The same verdict and limit, but the fix leaves it nothing to silence. `TestKeysAreNotReadOverAConnectionThatMayHaveDied` is the guard |

The rest lose nothing, or follow a rule that changed.

| Test | Change | Verdict |
|---|---|---|
| `TestRefusalsRenewAWalletSeldom` | The case of `0a1acd3` is back, beside a harder one and the one with batches of 64 | Restored, and stricter. The known issue's test went with the fix |
| `TestAVictimAtTheFloor…`, and the known issue of a burst | They share one bound | The first is the same. The second is stricter |
| `account.TestKeysFollowTheProvider` | A JWT under an unknown key causes a read, where it got 401 without one | Justified: the old assertion was [the bug](bugs/new-provider-key-signs-out.md). The original now fails at that line. A new test allows 5 reads in 20 s of unknown keys |
| `account.TestVerify`, `FuzzVerify` | They do not wait for the next read | As strict |
| `plan.TestSimulation`, in `rollOut` | It demands no way back to a release that was rolled back | Justified: its fifth statement forbids that, so no planner could pass seed 13650 |
| `plan.TestSimulation`, the rest | Seeds 368 and 13650 always run. A halt for lost seats needs a machine that vanished | Stricter. The new flaw is kept out of the random ones |
| `plan`'s new tests of a restore | The restored log also holds the rollout's first manifest | Justified: a real log does. The same assertions |
| `sim.TestWeakenedRulesAreCaught` | Scripted schedules go first. Only the failure that a rule should cause counts | Stricter: the same schedules, in another order |
| The drill's attacker, and `hostile.TestHalfOfTheTargets…` | It leads its targets past resets as well as refusals, over connections that it keeps | Stricter: more questions meet the attack. An attack that meets none still fails the run |
| The drill's light phone | It knows the number of relays, and so dials less in overload | Justified: so does the shipped client |
| `question`'s `views.txt` | Two stories became seven cases of `TestWhoseOpinionsSettleAView` | As strict on what settles a view. They no longer pin who is asked next |
| `chat.TestOnlySchemas…` | "lists of codes under allOf" passes as an answer's schema | Justified: once merged it is "lists of codes", which passed. As a tool's it is still refused |
| `chat.TestAMergeHidesNothingFromTheModel` | New forms, and more cases | As strict: each is still exact |
| `model.TestKnownIssueOtherServersGetControlTokens…` | One ordinary test and two narrower known issues | Stricter. Two tests of templates also run with the server's name hidden |
| The scripts `two-log-disks-lose-rollout` and `old-disk-after-old-restore-and-upgrade` | Removed with their fixes | Justified: Go tests hold both. The review did not run the scripts again |
| The scripts `first-release-before-the-ledger`, `replaced-relay-still-accepted` and `server-home-outlives-platform`, adapted | Their set-up follows a new wait, refusal or sandbox | As strict: the same verdicts and limits |
| Other tests of the log, the ledger, the gateway, the proxy and nginx | Shared set-up, or more cases | As strict |

The review found no new test in real time that is likely to fail by chance. It ran five of the log's and three of the proxy's three to eight times each, with no failure.
A long stall could still fail a few: 2 s for `proxy.TestAStreamThatOutlastsAStop…`, about 3 s for `proxy.TestARetryThatComesBefore…`, and about 6 s for `ledger.TestAStopOutlastsABadLinkToTheHeir`.

## Changes after `68e117b`

Models that had not written a change compared its tests with their originals, up to `df52fc5`. Where one of them then loosened or rewrote a test, another read that. These verdicts are model-reviewed, mostly by reading: a row says when something was run.
Forty test functions are gone by name. Each has a successor, or went with its feature. No workload or stored fixture changed.

These are looser because the product now does less.

| Test | Change | Verdict |
|---|---|---|
| `model.TestACrashIsBlamedOnOneQuestionAtMost` and `TestOnlyTheQuestionThatCrashed…`, now `TestACrashIsBlamedOnNobody…` and `TestQuestionsThatCannotHaveCrashed…` | Questions that waited for a first token need no longer move on | Stricter on blame, looser on availability. A node [cannot tell them from the cause](whose-fault.md), which must end no second node. `TestKnownIssueACrashEndsQuestionsThatOnlyWaited` holds the loss |
| `draw.TestWordsThatKeepBeingStopped…` and `TestStopsGiveASeatNoMore…`, now `TestASeatThatIsStoppedReadsOneOfAButtonsChats` | Words that keep being stopped need no longer be let through all day | A seat reads one chat, not three or ten. But the pauses went, and an app that does not name its chats [can be refused](bugs/stops-use-up-redraws.md) |
| `draw.TestASeatThatFailsRequestsReadsFew…`, now `…ReadsNoOther…`, and two scenarios of a stopped button | Exactly 8 moves for 4; in the scenarios 4 for 3, and 5 for 4 | Forced by [one chat for each draw](named-chats.md). Stricter on what a seat reads |
| `TestKnownIssueAButtonThatKeepsFailing…`, now `…AnUnnamedButton…` | Nine failures are enough, where it took 15 in a row | The known issue is worse. A named button has an ordinary test, and always works |
| `issuer.TestTwoDevicesThatReturnWithinTwoWeeksHaveTokens` and `TestAQuotaGivesThatManyQuestionsEachDay`, both new since that release | A first day's reserve covers under two weeks at quotas of 1, 10 and 20. At 1, a question after a week away waits for an issuer | Forced by the bound of [n + 1 quotas in n days](bugs/reserves-were-free.md). `TestTwoDevicesOfASmallQuota…` restores the check at 10 and 20, after a week's use |
| `model.TestLlamaHeedsOrRefusesEveryField`, `TestLlamaReadsAllOfAChatOrRefusesIt` | `verbosity`, and a `reasoning_effort` that the template leaves out, need no longer be refused | [Both are now dropped](ordinary-requests.md), so two more fields are neither heeded nor refused. `TestLlamaAnswersWhatTheAgentsSDKSends` wants the very same answer as without them |
| `TestAnAnswerThatItsNodeHasLost…`, "the node restarts", and `TestKnownIssueARelaySeesWhichAnswersEndWithANode` | A cut may take 400 ms | Forced: a gateway now [scatters its cuts](gateway-writes.md) over that time |
| `within`, for the phone's scenarios | 1 ms more | Forced: first bytes leave at the gateway's tick |

These are looser since the tests moved to [the test bed](test-bed.md), where the servers are real and their insides are hidden.

| Test | Change | Verdict |
|---|---|---|
| `TestAnUploadOnAVerySlowLinkIsNotSentTwice` | The link passes 1,000 bytes at a time, where it waited and then passed all. The limits are the same | Right for our relay, which streams. But the old set-up met a fault of the real node, which waits only 30 s for a part that a relay buffers. That is now a known issue, and `TestKnownIssueASlowUploadFailsBehindARelayThatBuffersIt` has the old set-up |
| The gateway's stories that moved | Each ended by checking that no room and no count of unanswered requests was left. Now it checks only open requests, at the gateway and the node | A real loss: a leak of either would pass. The few stories that stay in `operator/gateway` still check both |
| `TestAChangedListOfGatewaysBreaksNoAnswer` | The list loses a gateway. It used to gain one too | Not forced, and since restored: the relay's one gateway is replaced by others |
| `TestAStoppingNodeWaitsForTheReaders…` | Within 100 ms, where it was exact | Slightly looser, but it now times a real stop |
| The stories from `server/hop` | The ledger is a stand-in, and sockets are simulated | The same assertions on less of the system. e2e and the drills still run the real ones |
| `TestARelayThatRefusesTheConnection…`, `TestASilentServer…`, `TestEachOfSeveralSilentRelays…`, `TestFaultsOfThePathCostNoRedraw` | 20 ms more, and 40 for "new key" | Justified: the real gateway holds a refusal and a repeated question that long, and the fake did not. That is less than one round trip, of 60 ms |
| `TestAnAnswerSurvives`, `TestAnAnswerThatItsNodeHasLost…` | A pause may be 40 ms longer, with the node's pace at 10 ms | Justified: that hold, and a step of the grid at each of node and gateway |
| `TestTheRulesOfResuming`, "one secret for all tokens" | Two tokens for one, and still one inference | Justified: a real gateway spends before the node can say that it holds the answer |
| `TestBrokenAnswer`, "is never spliced" | Three attempts for two, and now exactly two tokens | Justified: a real node that loses an answer has a new key |

Two more checks are narrower. `TestEveryReleasesFoldersOpenWhole` keeps every assertion on the first release's folders, but opens them ten minutes after their date, with unconfined nodes, and not under `-short`.
And CI no longer runs `make known`, whose scripts could only report.

A right fix stops the set-up of these scripts.

| Script | Why it stops | Successor | Verdict |
|---|---|---|---|
| `nullable-range` | Its stand-in answers a strict schema with plain words, which the node now refuses | `TestANullableRangeIsAnsweredWithinIt` | Stricter: values outside the range are refused too |
| `vercel-resends-rejected` | A crash is now `model-failed` | The script with that word changed, and `openai.TestAVerdictHasATypeThatSDKsDoNotRetry` | The script is as strict, and passed when run. The test checks only the error's type, with no real SDK |
| `known-j7-innocent-rejected` | The same | The tests of crashes, above | Looser. With the word changed it passes, but only since nobody is `rejected`: its three innocent questions still fail |
| `stopped-proxy-cuts-slow-reader-cleanly`, and `proxy.TestClosingCutsABlockedWriteWithAReset` | The proxy no longer streams over HTTP/1.0 | `proxy.TestAStoppedProxyPassesNothingForWholeToASlowReader` | As strict, in one process. Real processes, run under three signals, agreed |
| `replaced-issuers-strand-phones` | `topology replace` refuses its set-up, as it did at `68e117b` | `TestReplacingAPublicMachineNeverTakesItsAddressFromPhones` | It checks that refusal |

These went with their features.

| Feature | Tests | What is left |
|---|---|---|
| [The ledger's handover](ledger-no-handover.md) | Three of `ledger`, two of `sim`, and seven weakened rules | A planned restart beside a dead replica is a known issue again. The schedules of an heir became those of an old disk, and must pass |
| The phone's fallback to version 1 | `TestServersOfVersion1AreStillUsed`, `TestADowngradedQuestion…`, the known issue of a fast clock, and one fault of a fuzzer | `TestEverySizeComesBackWholeInBothVersions` still asks servers in both |
| [Servers beside older releases than the last](upgrades.md) | `TestAWitnessCosignsBesidePeersOfTheFirstRelease`, `TestASpenderOfAnEarlierRelease…`, and two of `platform` on authorities | The first two have successors that want a refusal. No test now follows the list of removed machines from a platform to its node |
| [A rollback that guesses](rollback.md) | `TestARollbackPassesOverWithdrawnReleases`, `TestTheLogShowsWhether…` | Their successors, and three other tests, want a refusal where they wanted a guess |
| Model servers that a node cannot check | Two known issues, and the cases for "any server" | Such a server is refused. The same cases run as vLLM |

These successors were weaker at first, and were mended.

| Test | What it had lost | Now |
|---|---|---|
| `witness.TestAPeerThatStoresNoDepositIsNotCounted` | It could not fail, since its peers' reports were unreadable too | Run: it fails if a 404 counts as stored |
| `plan.TestSimulation`, in `pastOrders` | It allowed a refusal after half of all elections, and let a halted rollback repeat | Run: it fails on that repeat, and if every rollback is refused. One waiver stays, which allows only a refusal |
| `controller.TestAnAcknowledgedRolloutIsInTheLog` | It did not watch the first 30 s | It watches 90 s, and allows exactly one entry, which says that the fleet is unheard |
| The ledger simulation's `restartCutOff`, which was `leave` | It did nothing once a schedule was calm | It strikes again, and the last check waits for it, within the same limit. It draws differently, so a seed gives another schedule |
| The ledger's weakened rules, and `core.FuzzShowing` | One rule that was no part of the handover, and the fuzzer | Both are back |
| The successor of `issuer.TestTodaysQuotaPaysForComingEpochs` | Nothing checked that coming tokens are charged | `TestEveryTokenComesOutOfSomeDaysQuota` does |
| `draw.TestOneDrawCarriesOnOneChat` | The order in which the keeper goes on first | All five orders |
| `model.TestVLLMGetsEveryMessageAndNoControlToken` | That `[INST]` reaches the server escaped | It checks that |

The rest are as strict, or stricter.

- The other tests that moved to the test bed. `TestPhonesThatLeave…` lost its allowance for a starved machine, and the two `Largest` tests now run under the race detector.
  Two of the relay's were written anew, `TestATokenIsNotCalledUnspent…` and `TestARelayThatIsCutOff…`. Each was run with its rule broken, and failed.
- The tests of schemas, which moved to the node; of rules for accounts; of the proxy; and of the light phones' opinion. Known issues that were fixed now assert what they skipped.
- The upgrades in e2e. They start from `68e117b` or pass through it, and keep every check. One replaces three more roles.
- The broken builds. Each bug is planted where its code moved, and must show as before.
- CI. Its stages now run side by side on cores of their own, and e2e runs a cluster for every two cores, not four. A first layout starved the drill `dead-relays`, so fewer drills run at once. No test's limit changed.

## The thirty tests of the promises

"Same" means the same attack and limit under the same name. None is missing.

| The review's test | In the suite | Verdict |
|---|---|---|
| ADrawnSeatCannotBeLentToAnUnapprovedRelease | Root | Same |
| AStarvedWalletDoesNotTimeTheQuestion | Root | Same |
| OnlyTokensOfAListedKeyLeave | Root | Same |
| ARelayCannotEmptyTheWallet | Root | Same |
| ARelaysWordsDoNotReachTheApp | Root | Same |
| TheSameWordsWinNoFreeDraw | Root | Same |
| QuestionsDoNotShareARelay | Root | Same |
| AFullWalletShowsTheIssuerNothing | Root | Same |
| AnotherProcessesQuestionPinsTheDraw | `TestAQuestionOfAnotherProcessPinsTheDraw` | Same |
| AConversationMeetsOneSeat | Root | Stricter: exactly one seat, over 12 chats |
| TheFloorFollowsAGrowingFleet | Root | Stricter: no seal |
| ARealForksEvidenceIsKept | Root | Stricter: the false evidence must go |
| OneRelayCannotHideARevocation | Root | Stricter: after 60 s, with a quote that gives nothing away |
| TheStateConfirmsNoGuess | Root | Stricter: no tie is left |
| ANodeLearnsNoNameOrPlace | Root | Stricter: exact bytes, in two APIs |
| TheOperatorCannotAskForARewordingThroughTheIssuer | Root | As strict: it reads the error, from which the proxy takes its words |
| AnotherLocalUserCannotSteerTheProxy | `proxy` | Stricter: no request gets in. The real second user needs root |
| ASchemaKeepsItsOrder | `chat` | Stricter: five fields |
| ChunkTimesDoNotShowTheSeat | `e2e` | Same |
| AModelServerIsConfinedAndDiesWhole | `e2e` | Stricter, but checks swap in place of locked memory, which is what confinement limits. It skips where there is no sandbox |
| AnAcknowledgedReleaseKeepsItsBinary | `e2e` | Stricter: at each replica's readiness |
| TextReachesTheModelAsText | `e2e.TestANodeFrontsAMeasuredModelServer` | Same words, exact answers |
| ProvisioningRefusesDevelopmentDefaults | `provision.TestProductionRefusesDevelopmentDefaults` | Stricter, though not through the command |
| AnAnswerCutAtTheLimitIsNotWhole | `model.TestAnAnswerThatIsCutShortOrEmptyIsNeverWhole` | Stricter: twelve endings |
| AChangedDigestKeyAcceptsNothingTwice | `ledger` | Stricter: emptied disks too |
| CreateOnALiveEpochAcceptsNothingTwice | `ledger.TestCreatingALiveShardAgainAcceptsNothingTwice` | As strict, in a fleet that has a release. One without has no tokens in use |
| EveryDeepDipAlerts | `monitor` | Stricter: each dip |
| LendingASeatAlerts | A row of `monitor.TestAlerts` | Stricter: one seat |
| CatchingUpIsDurable | `witness` | Same |
| ALostCosignatureMakesNoFork | `witness` | Same end. Its middle step wanted the witness to forget, and now wants the opposite |

## The twenty tests of the servers

None is missing. The review also had a run at scale and its simulated platforms, which need a flag in both places: `e2e.TestTheControllerAtScale`.

| The review's test | In the suite | Verdict |
|---|---|---|
| TheDrillSeesASlotThatIsNeverFreed | A bug in `broken.TestEachBugIsCaught` | The same bug. The limit is 30 s, since a node now waits for a reader, and the measured value must exceed it |
| TheDrillSeesANodeThatKeepsQuestions | Two bugs there | Stricter: a deleted file too |
| TheDrillSeesAnswersThatBreak | A bug there | As strict, by `interrupted_share`. The workload format has the other two metrics ignore a restart |
| OnePlatformCannotSpeakForTheFleet | `e2e` | Stricter: the rogue speaks first |
| OneWrongSeedStopsNobody | `e2e.TestOneMachinesWrongKeysStopNobody` | Stricter: those machines alone must serve |
| ALeaderWithoutWitnessesGivesWay | `log` | As strict |
| GrowthAndDrop | `digestset.TestTablesGrowAndGoOneByOne` | Looser: it counts pauses, and no longer times 20 ms. Times belong in benchmarks |
| ASlowLedgerDoesNotBurnTheDay | `issuer` | Stricter: 1,904 left, for 1,000 |
| AnInstantDrainIsAnEviction | A row of `monitor.TestAlerts` | Stricter: one round, not ten |
| TwoBrokenMachinesHaltNoRollout | `plan.TestSickMachinesHaltNothing` | Stricter: 5 of 300, sick in five ways |
| AReleaseThatHangsMachinesHalts | `plan.TestABadReleaseHaltsInItsFirstSeats` | Stricter: within 4 seats. Fleets of up to 600, not 2,000 |
| AReleaseThatDiesAtItsFirstQuestionHalts | The same | The same |
| ARolloutIdlesNoMoreSeatsThanItNeeds | `plan.TestARolloutDrainsOnlyWhatItIsAboutToRestart` | Stricter: 1,600 stay live |
| ANodeThatFailsEveryQuestionGoesOut | `model.TestAServerThatAnswersNothingIsFoundOut`; `e2e.TestASeatWhoseModelAnswersNothingRestarts` | Changed on purpose: only the node's own question counts, or users could evict a seat |
| ADeafLeaderEvictsNobody | `controller` | As strict, on 100 seats for 10 minutes |
| AShortGapEvictsNobody | `controller` | Stricter: a gap of 10 s too |
| OneFlappingMachineDoesNotFillTheLog | `controller` | The same rate, on 500 seats |
| ASlowLeaderRotatesOnce | `controller.TestOneWrongClockEndsNothingEarly` | Stricter: clocks ahead too |
| AMonthlyRunKeepsCertificatesValid | `provision.TestMonthlyRunsKeepCertificatesValidThoughOneIsForgotten` | Stricter |
| TheDocumentedBackupRestoresOrRefuses | `provision.TestARestoredFolderIsTheSameOrIsRefused` | Stricter |

## With the data path on loops

### The relay

| Was | Now | Why |
|---|---|---|
| front's trains_test.go, udp_linux_test.go | quic/loop's socket tests | The code is gone |
| transport.TestALastingAnswerMovesToTCPAndLosesNothing | TestALastingAnswerStaysOnQUICAndLosesNothing | The same three endings |
| transport.TestAnAnswerStaysOnQUICIfTCPReachesAnotherRelay, lean.TestAnAnswerThatLastsMovesToTCP | None | No handover |
| The "relay is short of CPU" cases of transport and lean, which fell to TCP | The same with a relay that has no room, and TestARelayShortOfCPUNamesItsWaitBeforeAnyHandshake | |
| front.TestAPhoneIsSilentOnly… on quic-go's counts | The same table on the TCP rule; TestAPhoneThatIsCutOffIsDroppedInTime for QUIC | |
| admit's two tests of strain | TestOnlyAStandingShortageOfCPURefusesQUIC (same cases and one more), TestLoopsThatLag… | Strain is gone |
| admit.TestABriefOrPartialShortageIsLeftToTheNodes (bursts of 8 s are not refused) | TestABriefShortageIsWaitedOut… (bursts of 1 s are not told to give up) | Weaker on purpose: refusing within 2 s contradicts it |
| valve tests' "wait of 25 s or 31 s" | "told to give up", which is 31 s | |
| question/testdata/overload.txt: a seated question sleeps 18.75 s | 1.25 s | It still does not end |

### The gateway

Its own harness is deleted. "The bed" is `server/scenario/gateway`, whose stories end by checking that no room is left taken.

| Old | Successor | Strictness |
|---|---|---|
| TestPaddingHoldsNoRoom, TestPlainUploadsThatNeverEndShutOutNoOther, TestAnAnswerIsLostOnlyIfBothOfASeatsNodesSaySo, TestANodeKeepsItsSeatWhileItsEngineHasAQuestion, TestAGatewayMustReachHalfOfTheListedSeats | Same names, on the bed | Same cases and limits, on real links |
| TestAGatewayIsANewcomerWhile... | Same name, on the bed | Same sequence. The first edge is held to 2 s (was 1), the second to 1.1 s (was 9) |
| TestRequestsThatShowNoTokenLeaveRoomForThoseThatDo | A step of TestPlainUploadsThatNeverEnd... | A real question of 1.5 MiB, where the old one charged 8 MiB directly. It also checks that no stranger is put out |
| TestAResumeThatMeetsTheFormerNodesEndIsRefused | Same name on the bed, and TestAFormerNodeWhoseLinkHasJustEndedCountsAsDown | The second has the exact race |
| TestAnHTTPUploadStopsWithinItsWindow..., TestRequestsThatShareAnEncapsulatedKey... | Same names, unit tests with no harness | Same |
| TestCreditForALateBurstHidesItsSeat | Same name | Keeps its case (the part is 3 MiB, was 2), and adds one for the new share |
| TestKnownIssueTheWorkOfForwarding... | TestAPartCostsTheSameWritesWhetherOrNotItsSeatIsUp | Compares bytes written, not time |
| TestKnownIssueAFirstOutputShowsItsTimeToAMillisecond | TestFirstOutputsAndEndsHideTheDistanceToTheirSeats, TestKnownIssueAFirstOutputShowsASeatThatIsFarBeyondTheOthers | It lets the gateway time its links for 8 s first. Seats are 1.1 ms apart: at 1 ms the draft failed now and then, when bytes came at the very instant of a simulated tick |

### The ledger

| Was | Now | Why it is as strict |
|---|---|---|
| `known-J5-restart-while-one-is-dead`, `known-j5-restart-with-one-down` | The same scripts asking for five replicas; `e2e.TestAFleetGrowsToAShardOfFive…` | Only the flags differ. The Go test crashes the replica where they stop it, and offers every token again |
| The weakened rule "two damaged disks void nothing" | Another edit, since the old line is gone | It is still caught as a token accepted twice |
| `journal.TestForeignFoldersAreLeftAlone` wrote version 2 | It writes 3 | Version 2 now exists |
| `core`'s helper `voter` | It marks both peers as copied | Its assertions are unchanged |

### The prompt cache

| Test | Change | Why as strict |
|---|---|---|
| launch.TestARefusalSaysWhatToChange, `--enable-prefix-caching` | Still refused; the advice is now `--enable-prompt-tokens-details` | With that option the node checks salts at its start: TestANodeDoesNotStartOnAVLLMThatMayIgnoreSalts |
| model.TestAWholeChatIsGatheredFromTheStream | Expects `"prompt_tokens_details":{"cached_tokens":0}` too | Still the exact body |
| model/cache_test.go | Renamed guard_test.go, with one field renamed | Same tests |
| TestNoChatMeetsAnothersSlotWhateverFailsOrIsCancelled (new) | Before it landed, "some turn hit" went from each seed to all seeds | Faults, seeds and the check on sharing are unchanged. It had found one real fault, fixed in the system |
| TestLlamaKeepsMoreChatsThanSlotsAndAnswersAlike (new) | Before it landed, a trial round of exact repeats was dropped: one-token reads differ by 0.02 in log-probability, taken for rounding | It still fails if checkpoints are not cleared |

### Others

| Was | Now | Why |
|---|---|---|
| `e2e.TestALongLogOutageEndsInRefusalsAndThenRecovers` | The same checks, under the operator's order that no deputy act | By default phones now refuse after a day, which `TestADayWithoutTheLog` shows |
| Three cases of the alerts' tests | The same inputs, and they expect `QuestionsFailing` too | One in a hundred fails in them, or more |
| The monitor's page said "0 of 7" and "seats moved" | "Unknown" and "machines are on it" | The old words were false |
| `lean.FuzzServerBytes` fed QUIC frames | `quic.FuzzConnection`, `FuzzFrame` and `FuzzDatagram` | The parser moved |
| `plan.TestKnownIssueAShortCut…` | `TestAShortCutHaltsNoSoundRollout` | Fixed |
| `view.TestAPhoneThatKnowsNoPools…` | `TestAViewsOwnSeatsAreThoseOfItsFirstPool`, and the real old phone in `e2e.TestTheLastReleasesFleetGainsPools…` | |
| The drill lent a phone with an older view the new key's tokens | It lends the former key's, for two minutes after a rotation | The phone could not use them |
| The bed's long chats were answered with a bare digest | With that digest in a chat completion. The limits are the same | The phone must now recognise the first answer |
| `admit.TestLoopsThatLagRefuseHandshakesAndSoon…` | `TestLoopsThatGoOnLagging…` | It demanded [the fault](stalls-are-not-overload.md) |

## With regions, hardware and the full scale

| Was | Now | Why |
|---|---|---|
| `admit.TestABriefShortageIsWaitedOut…`, which had been loosened | `TestABriefOrPartialShortage…`, as released | Restored |
| The test of a lost QUIC datagram, and that of cache hits, which had been eased | With no copy of the hello; a hit under each seed | Restored |
| `admit.TestStallsAndShortBurstsCostNoAnswer` held every phone | It holds phones that state no priority. `TestWhatCanBeWaitedOutFailsNoQuestion` holds the others to less | **Looser.** A relay cannot both wait out a tenfold burst of 4 s and [refuse within 2 s](priorities-in-overload.md) |
| Three cases of `pool.TestABadTableIsRefusedWithTheReason` | `TestTheAppTeamSignsEachRegionsTag`, `TestARegionsTagNeverChanges` | **Looser:** a signed table whose first region has a tag now parses. No draft can have one, and nothing reads it |
| `gateway.TestChunkTimesShowNeitherTheNodeNorItsDistance`, with 15 phases | 5 phases, and 6.5 deviations for 6.9. Two more tests count phases and heartbeats anew | Nodes [tick every 30 ms](strides.md) |
| `platform.TestAFileWhoseContentIsUnchangedEndsNoNode`, and two tests of an undone write | `TestAFileThatWasNeverWrittenEndsNoNode`, `TestAWriteIsNoticedEvenIfItIsUndone` | An equal copy ends the node again, as in the release |
| `model.TestKnownIssueSlowQuestions…`, which wanted 8 answers of 8 | `TestSlowQuestionsInEverySlotTakeNoSoundSeatOut`, which wants 7 | The node ends one to run its test |
| `TestKnownIssueAWholeBackupUndoes…`, `TestKnownIssueAGuessAtAnOpening…`, `TestKnownIssueALostFirstDatagram…` | Ordinary tests | Fixed, but for what the known issues still list |
| `loop.TestLettersComeInOrderWithinAMillisecond…`; `stream.TestPeekLosesNothing` | `TestLettersComeInOrderAndAtOnce`; `TestUntilLosesNothing` | The delay and `Peek` had no caller |
| The phone's limit of lines, over the root and the binding together | The same limit for each | **Looser:** together they have about 30,550. But the binding [no longer links the root](lines-of-the-phone.md), so no app links both |
| `ControllerAtScale` had 15 minutes to come up | Two phases of 15 minutes | **Looser.** CI does not run it at that size |
| `e2e.TestABinaryThatTwoDisksLose…` killed the third replica at once | It first waits until that has the fleet's first binary | It failed once, when both binaries were rightly reported lost. The checks are the same |

## A last reading of the phone's tests

A model that had written none of them read every changed line of the 109 Go test files of `68e117b` that have changed, moved or gone in the root, `mobile`, `interop`, `phone`, `verify`, `wire`, `base` and `node/model`.
It compared each test that moved with its namesake, and looked for each dropped schema case. It did not compare `testkit`, or most tests that are newer than that release. These verdicts are model-reviewed.
It found no eased time limit, seed or load, and no new skip of an ordinary test, beyond those above. These changes were not yet listed.

| Test | Change | Verdict |
|---|---|---|
| `TestEachProgramLinksOnlyWhatItMay` | The node may also link `server/datagram`, `server/respond`, `wire/envelope/unpack` and `wire/timing`; the relay `wire/timing` and `wire/varint`; the phone `wire/timing` | **Looser:** the node's datagrams are more code to audit. No program gained an outside library, and the relay lost quic-go |
| The proxy's cases `GET /models` and `GET /v1/models/org/gpt` | The test's stand-in client now writes the replies that they expect | **Looser:** they show only that the proxy passes those requests on. The logic moved to the client, where `interop`'s tests of pools and of the npm package ask for models |
| `draw.TestFailuresInFlightTogetherEachCountAgainstTheirSeat` | Deleted | Justified. Run: it fails, since its six chats now draw six seats where they shared one. `TestIdenticalRequestsThatFailTogether…` has the nearest case that is left |
| `transport.TestAnAdmittedPhoneKeepsItsPlaceWhenQUICIsRefused`, `TestOverloadIsAStandardRefusal` | The relay has no room, or no UDP, where it was short of CPU | The same assertions. The first no longer tries an admitted phone at a relay that is short of CPU |
| `TestKnownIssueASeatThatFailsAButtonReadsThreeChats` | Gone with its fault | Stricter: `TestAVictimsButtonGivesABadSeatOneChatForADraw`. The same file gained three known issues of unnamed chats |
| `model.TestNoQuestionEndsLlama` | A pattern with no anchors need no longer be refused | Justified: `TestLlamaFollowsAPatternWithoutAnchors` wants it answered |
| `model.TestAConstrainedAnswerThatAHealthyServerFails…` | `model-failed` for `rejected` | As strict: `TestANodesSealedVerdictIsFinal` covers both |
| `schema.TestWhatIsCompiledAllowsTheValues…` | It reads `oneOf` as `anyOf` | As strict: so did the old checker |
| `proxy.TestARetryThatComesBefore…`, `TestAnsweredRequestsOnOpenConnections…` | They count draws, where they counted ties | As strict: a retry now has its own tie to the same draw |
| The two known issues `…TheSeatConfirmsAGuessAt…` | Ordinary tests, and a narrower known issue | Stricter |
| npm's "aborting and closing…" | `canceled`, with the `AbortError` as its cause | Justified: the old assertion was the fault |
| npm's unusable state in Chromium | A database without its store, for one of version 99 | As strict: it must still give `storage-failed`. A newer version has its own test |
| `deploy`'s chart test, and `held.TestALingeringAnswer…` | Another file name, and another signature | As strict |
| `BenchmarkNPM` | It also times Chromium without DevTools | Fair: the page times the same call, each answer is checked, and the old side stays. Only the old side compares with earlier figures. Those were medians of 5 to 12 questions, so `first11` is their match |
| `BenchmarkPython`, async | The event loop's start and stop are no longer timed | Fair: no app pays that for each question. 0.1 to 0.2 ms of the gain comes from the method |
| `BenchmarkLongChats` | One side plays a turn of every chat before the other begins | Fair, but what a side does after its last answer of a turn can still delay the other's first |
| `admit.TestNoPriorityWinsAHostMoreThanItsShare…`, both new since that release | At the gateways the host claims two of the four priorities, and at the handshakes only the highest | Was looser, for no stated reason. The originals are restored, and pass |

## A last review of the servers' tests

A model that had written none of them read each change since `68e117b` to that release's tests of the servers, `e2e`, `drill` and `audit`, and compared each moved test with its namesake.
It did not read `node/model`, the deleted harnesses, or the deleted tests of the ledger's handover, the relay's trains and the controller's vouching. These verdicts are model-reviewed, and a row says when something was run. No workload or stored fixture changed.

These are looser, and are not listed above.

| Test | Change | Verdict |
|---|---|---|
| `TestANodeKeepsItsSeatWhileItsEngineHasAQuestion` | It stops the node for 50 s, where it called `Vacate` | A real loss, though a table above says "same cases". Run: its package passes with the rule in `Vacate` removed. `TestANodeThatHasGivenUpWaiting…` restores it |
| `TestPhonesThatLeaveSpoilNoOtherAnswer` | Its phones still leave within 20 ms, but on the simulated clock most answers have ended by then | A real loss. Run: 5 of 89 timed departures cut a request, and 78 of 92 did on `68e117b`, on a busy machine. Its truncated uploads are the same |
| `e2e.TestTheControllerAtScale` | It waits two minutes for standby connections, and does not count the fewest live seats in that time | Looser: a leader no longer dies soon after the fleet comes up |
| `economy.TestABurstyLoadGetsItsProcessorsSooner` | It wanted a third processor at the first look, with 1.2 busy. It wants a second within 30 looks and not within 3, with 0.7 busy | Changed on purpose: a passing peak no longer buys a processor |
| `account.TestRules` | `"email_verified": "true"` is let in, where it was refused | Changed on purpose, and in the manual. `"false"` and `1` are refused |
| `controller.TestOpensStateWithDebts…` | The state is stored again without `given_up` and `before`, where it was the same byte for byte | Justified: only the rollback that guessed used them |
| `TestWhatIsReadLateJoinsATickThatIsOverdue` | It checks which tick is chosen, and not when that fires | Slightly looser |
| `lean.TestALargeBodyCrossesALinkThatLosesPackets` | By its comment, it no longer makes the relay update its keys | The same assertions on less of the system |
| `TestASeatAtTheEdgeOfAStrideSoonStopsMissingIt`, for a known issue | It passes over the first 10 answers | The fix is partial, as the threat model says. Run: with none passed over, 3 of its 4 paths fail |

These new tests were changed after their drafts failed.

| Test | Change | Verdict |
|---|---|---|
| `e2e.TestIncidentTheWholeLogIsDownForSixHours` | 12 jumps of 30 minutes, for 6 of an hour, and longer stages | Right for a log's outage, with more restarts. Not as strict: the draft showed that [a machine which sleeps for an hour](incidents.md) serves an expired quote for up to 20 s. That is not fixed |
| `e2e.TestIncidentABalancerSendsTheProxyProtocol…` | The mock balancer no longer resets connections | An easier load under the same assertion. Phones behind one that resets say `busy`. The runbook says so, and this test no longer plays it |
| `world.TestASlowColdStartLeavesNinePhonesInTenTheirRedraws` | Nine in ten keep two redraws and half keep all, where nine in ten had to keep all | Looser, and its name claims more. Run: 491 of 600 phones kept all, and 3 runs of 20 met the first limit |

These lose nothing.

| Test | Change |
|---|---|
| `e2e.TestABinaryThatTwoDisksLose…` | Its new wait only sets up "exactly one binary is lost", and fails if the third replica never gets its copy |
| `log.TestAFlippedBitInATileIsRepaired`, `TestARestoreThatTheLogHasOutrunErasesNothing` | Each waits for its precondition, and keeps its assertions |
| `platform.TestKnownIssueSomeLinksAndTimesEndANode` | Its cases are in `TestAFileThatWasNeverWrittenEndsNoNode`. That of `touch -a` skips on an overlay |
| `TestKnownIssueAnIdleGatewayThatIsFar…` | `TestAGatewayThatIsFarFromMostNodesRefusesNoQuestion` has the same story, and a real queue must still shed |
| `admit.TestKnownIssueAHostThatClaimsToHaveBegun…` | `TestNoPriorityWinsAHostMoreThanItsShare…` have its load and more. Their limits were set after their results were seen. A narrower known issue remains |
| `admit`'s other tests | They pass a source, which shifts the crowd's random sequence. Seeds, loads and limits are the same |
| `e2e.TestADayWithoutTheLog` | Its set-up moved into shared functions |
| `relay.TestARequestGoesOnInLargePieces` | Pieces of 33 KiB, for 17. The sizes are still exact |

## After the census of chance failures

A model that wrote none of them read each change of code or tests from `42fad32b` to `0b1c815a`, and two earlier ones. "Run" means that it broke the product, and saw the new form fail.

| Test | Change | Verdict |
|---|---|---|
| `TestABadBundleIsForgottenOnceAGoodOneHasCome` | It asks for the words, and not the inner error | The test was wrong. As strict for its subject. Run: with the bad bundle remembered, 20 of 20 fail |
| `TestABranchThatCanGetNoQuorumIsGivenUp` | The logs are levelled before the tail is added | Wrong: it made disks that Raft cannot write. Same assertions. Read only |
| `TestEveryReplicaHearsEachHeartbeat…`, `TestAProbeThatIsLost…`, the tests of `rig/disk` | Set-up only | Same assertions. Read only |
| `TestAGatewayWhoseNetworkIsALittleTooNarrow…` | It also counts the chunks in each datagram | Stricter. Run: with pairs off, 3 of 3 fail |
| `TestPairsHalveTheDatagrams…` | The queue lasts up to 3 s longer, it tries 8 answers for 4, and gaps are rounded to a millisecond | As strict on what pairs do. Run: with pairs off, 3 of 3 fail. It no longer shows that one second of queue brings them, which `TestPairsFollowAQueue…` holds for the rule alone |
| `TestAnswersInPairsOutliveTheLoss…` | The same longer queue | Same assertions. They trust the gateway's gauge, as before, so it passes with pairs asked for and never drawn |
| `TestAGatewayBehindALongQueue…` | It wants 10 of an answer's 11 chunks in datagrams, where it wanted 6 datagrams | Wrong once pairs existed, and now stricter. Run: with most chunks on the link, 3 of 3 fail |
| `TestANewLeaderKnowsEverySeatAndNoPlatformReconnects` | Each platform may make one connection that asks for renewals, if fewer than six do | Wrong once platforms asked by a timer. Any other handshake still fails it, and so does a second fetch. Run: with a fetch every 30 s, 2 of 2 fail. A change of leader that made up to five platforms fetch once would pass |
| `TestTheLaterOfTwoCallsTakesANamedAnswerOver` | Three calls, and a limit of a second | Stricter. Run: without the look at the storage, 20 of 20 fail |
| `TestEveryReleasesFoldersOpenWhole`, the interop tests of media | More conditions, and new messages | Stricter. Read only |
| The node's tests of histories, `TestPairsFollowAQueue…`, `TestServersSayWhichNodesAreTooOld` | New arguments, or a new name in a message | The same |

The new tests of a history's secret, of an upgrade's voters, of a roll call's survey, of a gateway that says `replayed` and of a chat that waits for the storage each fail without their fix.

| Change of behaviour | Tried | Seen |
|---|---|---|
| A history opens only with its chat's secret | v0.6's own tests of histories and later turns, with the new rule laid over its node. No released program was run for this | Three passes of three. Every released phone that has histories takes the secret and the history from one turn |
| A held question outwaits a final refusal | The phone's tests of overload and refusals, three times | Passed. `overload.json` allows 10 s of slack, which is too short for the rule to act. A question that lost its 5 s to something else, such as a slow link, also keeps asking |
| An upgrade waits for voters | The cold upgrade, the upgrade under load and the five stored deployments, once | Passed. By reading, a shard in life 0 that has lost most of its disks still breaks by itself, so the wait is no trap |
| A taken-over call ends at once | 40 pairs of calls under one name on one phone, 0.3 to 4.2 s apart | Each later call got the whole answer from one run of the model, with no steering alarm |
| A roll call opens a survey | The firewall's story | **It slowed recovery from a firewall**, [and is mended](dead-connections.md#a-survey-took-the-firewall-for-a-queue) |
