# Each open bug and its test

The [README](../README.md#known-issues) lists the worst open bugs. [A page](../docs/known-issues.md) has the rest, and apart from them the limits that no fix can remove. They were one list, in which a reader could not tell what is worth waiting for.

A fault counts as a limit only if removing it would break a promise, or it lies in a program that we cannot change. A failed attempt, or a fix that we chose not to build, leaves it a bug.
A fault that breaks a promise stays among the bugs even with a proof. A model did the sorting, from the journal's arguments, and a second one checked it.

Below, `pkg.Name` stands for `TestKnownIssueName` in that package, and a script is in `e2e/known/testdata`.

## Open bugs

| Bug | Expected to fail | Why it is open |
|---|---|---|
| A server at its limit breaks open answers | Scripts `busy-relay-drops-sound-phones`, `busy-gateways-break-open-answers`, `booked-answers-break-at-their-deadlines` | Not tried yet. Timers blame a peer for their own process's lateness, and admission books places that are too late |
| Full networks, and a late platform | Scripts `full-relay-network-answers-few`, `full-issuer-networks-answer-nobody`, `full-gateway-uplinks-stall-open-answers`, `late-platform-evicts-sound-seats` | Not tried yet. Admission counts no bytes |
| The drill's own limits | Scripts `drill-gives-uploads-too-few-processes`, `late-light-phones-fail-as-the-product` | Not tried yet |
| A shared proxy strands its users | Scripts `rollback-strands-senders`, `named-chats-stay-on-a-lost-node`, `unnamed-chats-spend-named-chats-redraws` | Not tried yet. Any cure must give servers no choice |
| Every gateway loses its disk | `keystories.NothingIsAnsweredAfterEveryGatewayLosesItsDisk` | [Traced](bugs/lost-gateway-key-breaks-open-answers.md) |
| Small quotas beside a stopped shard | `issuer.AStoppedShardHoldsBackAWholeSmallQuota` | [Two designs, neither built](vouchers.md) |
| A break revives a silent issuer's voucher | `issuer.ABreakRevivesAVoucherThatAPeerHadWon` | [Why it is left](bugs/break-revived-spent-vouchers.md) |
| Going back to v0.7 loses the day's vouchers | `issuer.GoingBackToV07LosesTheDaysVouchers` | [Why it is left](vouchers.md#what-it-costs) |
| A crash and a stop within one join | `sim.ACrashAndAStopWithinOneJoinBreakAShardOfThree` | [The rest of a fix](seals-across-lives.md) |
| A full list of bars | Script `stolen-issuer-fills-bars-for-good` | It needs orders that the operator signs. A bound on peers' lists would also keep the operator's orders from spreading |
| A second kill loses a batch | Script `second-kill-voids-open-order` | [The rest of a fix](bugs/stop-throws-away-a-batch.md) |
| An urgent rollback | `plan.AnUrgentRollbackRunsOverItsTime` | Traced to each seat's drain and three seats' proofs, and not built |
| A burst under Node.js | Script `npm-burst-loses-some` | [The rest of a fix](bugs/burst-expires-in-storage-queue.md), not traced |
| Sound PDFs that are refused, and damage that is not seen | `pdf.ACommentInHebrewIsRefused`, `pdf.AMarkThatAPackedTableFreesPassesForDamage`, `pdf.ACutInlinePictureIsNotSeen` | The converter sets no script from the right, and reads no packed table or inline picture |
| What is left of the fixes for files, the phone, model servers, the ledger and the operator's tools | **None** for the other lines of the page on those | [Files](faithful-files.md), [the phone](one-way-for-each-rule.md), [model servers](ranges-of-requests.md), [seals](seals-across-lives.md), [keys](where-a-token-can-be-spent.md) |
| Resumes in an overload | `admit.AFloodKeepsOutResumesThatStateNoPriority`, for browsers and earlier apps | [The rest of a fix](bugs/flood-resets-resumes-over-tcp.md) |
| A browser loses two relays | Script `browser-loses-two-relays` | [The rest of a fix](bugs/browser-runs-out-of-connections.md) |
| Failures on overloaded machines | **None.** Each showed in one or two large runs | Not traced: [12,000 streams](growth.md), [uploads](bugs/part-goes-to-the-next-node.md), [an upgrade](final-check.md) |
| A slow downlink loses its answer | None. `held.AnAnswerIsKeptWhileItsPhoneIsStillFetchingIt` shows what is mended | [The rest of a fix](full-memories.md), and [an attempt](one-owner-of-repeats.md#known-bugs) |
| A queue of 5 s | Script `photo-behind-a-5-s-queue` | [Attempts](bugs/photo-behind-a-5-s-queue.md) |
| One pause on a slow link | **None.** It showed only where starved cores made the link slow | [Traced, and not built](finds-again.md#one-pause-on-a-slow-link) |
| Copies of an upload behind a bought relay | `scenario.ASlowUploadIsCopiedUntilItsNodeIsHeard` | [The rest of a fix](bugs/slow-upload-copied-behind-nginx.md), and [an attempt](one-owner-of-repeats.md#known-bugs) |
| A question meets the whole fleet's restart | **None.** It showed in one run | [Not traced](workloads-again.md#what-is-left) |
| A rollout is taken for a wrong release | **None.** It showed once, while no token could be spent | [Not traced](promise-check-lives.md#the-run-that-failed) |
| A planned stop loses tokens under way | `ledger.APlannedStopLosesTheTokensThatAreUnderWay` | [Not built](lives-in-the-log.md#tests-that-were-replaced) |
| A dropped answer's retry | `scenario.TheRetryOfAnAnswerThatWasReadAndDroppedDrawsAgain`. None for macOS, for want of a Mac | [Proof, but not for macOS](unnamed-chats.md#the-smaller-cases), and [a fix that costs too much](senders-seats.md#the-retry-of-a-dropped-answer) |
| A node falls behind | `gateway.ARelaySeesANodeFallOverAStepBehind` | [Proof, for today's format](strides.md#a-margin-for-each-answer) |
| A far seat | `gateway.AFirstOutputShowsASeatThatIsFarBeyondTheOthers` | [Attempt](gateway-loops.md#leaks) |
| An upload to a dead seat | Script `upload-shows-a-dead-seat`. The bias is near its limit for chance, so a run can miss it | [Attempts](gateway-loops.md#leaks) |
| Stray bytes reach the app's log | `transport.BytesAfterAResponseReachTheStandardLogger` | `net/http` has no setting for it, and [the phone's own HTTP took 195 lines](one-owner-of-repeats.md#one-owner) |
| A lost zone strands senders | `scenario.ALostZoneStrandsTheSendersOfASharedClient` | [Proof](senders-seats.md#a-zone-is-lost-under-a-shared-client) |
| An overdraft meets a dead seat | `simulation.AChatSpendsItsOnlyRedrawOnADeadSeatThatIsStillListed` | [The simulation](phone-simulation.md), and [a proof for the draw](one-owner-of-repeats.md#known-bugs) |
| A kept connection hides that a phone is offline | None. `scenario.APausedRelayIsAwaitedWhileOthersRefuse` is an ordinary test of the case that looks the same | [Proof](one-owner-of-repeats.md#known-bugs) |
| The instant of a pool's death | `scenario.AQuestionSpendsRedrawsInADeadPoolWhoseGatewaysBlameEachSeat` | [Attempt, and a proof for the first redraw](stranded-phones.md#the-instant-of-a-pools-death) |
| A stalled machine's idle seats | **None.** The promise check measured it | [An attempt, and its cost](promise-check-lives.md#what-it-found) |
| A cold start | `world.ASlowColdStartCostsOverOnePhoneInTenARedraw` | [Traced](judged-once.md#what-stays-open), and [an attempt](stranded-phones.md#a-cold-start) |
| Late failures | `world.AQuestionFromTheOnsetOfAShortageFailsLate`, `question.ACrowdWaitsAtRelaysThatCanBarelyResetIt`. None for a late place, which only [drills with short deadlines](one-bucket.md#on-32-quiet-cores) have shown | [Attempts](judged-once.md#pools), and [another](bugs/hedges-keep-relays-behind.md) |
| Long waits on shared cores | **None** in Go. `workloads/knee.json` fails at `one_machine`, and missed the wait in two runs of three | [Partly cured](under-the-knee.md#the-result) |
| Packets dropped before the issuers | **None** | [Nobody sees the overload, so nobody refuses](full-issuers.md#what-is-not-cured-a-network-that-drops-packets-unseen) |
| One host's handshakes | `admit.OneHostsHellosUseUpARelay` | [The rest of a fix](bugs/one-host-keeps-questions-out.md) |
| Hundreds of addresses | `admit.HundredsOfAddressesKeepNewQuestionsOut` | The same |
| A route of over 600 ms | `gateway.ARouteOfOver600msIsTakenForAQueue` | [The rest of a fix](bugs/longer-route-to-gateways-throttles-relays.md) |
| A very slow host loses its links | **None.** Its story passes at four times the packets of idle links, and fails at twice | [The rest of a fix](slow-hosts.md#what-is-left) |
| Loss closes sound links | **None.** It was measured on real sockets, which needs root | [The rest of a fix](credit-and-pairs.md#loss-that-closes-sound-links) |
| Long chats fill a seat, or hold others | None. `balance.NoUserClosesASeatToOthers` shows what is mended | [A node cannot tell one user's chats from many users'](filling-the-gpus.md#one-user-against-a-seat) |
| Embeddings wait for chats | `model.TextsThatAreKeptApartEachWaitForAChat` | [The cost of a fix](bugs/pooled-vectors-lose-text.md) |
| A chunk's wait | `gateway.AChunkWaitsAStepOrMoreAtItsGateway`, `gateway.AChunkThatIsInTimeWaitsAsLongAsALateOne` | [The cost of a fix](strides.md#a-margin-for-each-answer) |
| One machine's connections | **None.** It is from reading | [Not tried](sessions.md#what-is-left) |
| A misjudged slow seat | None for schemas, which need a real GPU, or for a busy core. `model.TestStepsThatReadAUsersPromptAreNotTimed` is an ordinary test that shows the untimed GPU | [The cost of a fix](slow-seats.md#what-a-second-reading-found) |
| No rotation with half of the machines down | `keys.NoKeyRotatesWhileHalfOfTheMachinesAreDown` | Not tried. A failed `key rotate` was seen once, and the void epoch is from reading |
| An old folder lacks a new zone | `controller.AnOldConfigPutsAPoolsSeatInAnotherRegion`. None for a new pool | [The rest of a fix](bugs/new-zone-joins-first-region.md) |
| A leap of the witnesses' clocks | `log.ALogThatRestartsFollowsALeapOfTheWitnessesClocks` | [The rest of a fix](bugs/witness-clocks-leap.md) |
| The PROXY protocol, and a blocked port | `e2e.AnIssuerBehindTheProxyProtocolSaysThatItIsReady`. None for the port | [Not built](operator-check.md#five-faults-unseen) |
| Two nodes withhold pongs | `link.TwoPeersPutOffTheNewsOfADeadMajority` | [The rest of a fix](bugs/one-node-hides-a-dead-majority.md) |
| A retired authority evicts a seat | `gateway.ASoundSeatIsJudgedDownWhileTwoGatewaysLinkAgain`, which closes the links itself, and shows the verdict and not the eviction | [The rest of a fix](bugs/retired-authority-evicts-seats.md) |
| A seat that is going off shift | `plan.ARolloutRestartsASeatThatIsGoingOffShift` | [The cost of a fix](logged-orders.md) |
| A short `drain` | `controller.AShortDrainTakesOutASeatThatAPhoneStillHolds`, `scenario.ARestartOfOverTwoMinutesCostsARedraw` | [Attempt](bugs/short-drain-costs-redraws.md) |
| A model server outlives its platform | Script `model-server-outlives-platform` | [Not tried](bugs/starting-node-outlives-platform.md) |
| A launch ends in mid-load | `model.TheLaunchAfterACrashIsEndedInMidLoad` | [Choice](large-seats.md) |
| An upgraded monitor's alert | `monitor.AnUpgradedMonitorMissesTheChipsThatItSkipped` | [Three designs, none built](bugs/upgraded-monitor-misses-chips.md) |
| An idle second pool | `scenario.ASecondPoolOfTheSameModelStaysIdle` | Listed as a limit until a second reading found no reason why. No fix was tried |

## Limits

| Limit | Why no fix can remove it | Shown by |
|---|---|---|
| A full node, a changed sender, a pool with many dead seats | A blind draw cannot avoid a slow node, and a free or further redraw would let servers steer. A sender under a new key sends what a stranger with a right guess does | |
| Rare codings of photos and recordings | [Each would need a reader of its own in the phone](cleaning-inside.md), or a mended decoder in Go | `photo.AKeptPartThatIsNotUnderstoodIsRefused`, `photo.AnMP3InFreeFormatIsRefused`, `model.ASidewaysProgressiveJPEGWithRestartMarkersIsRejected` |
| Forged parts or cancels | [A node cannot tell them from true ones before their questions come](full-memories.md#what-stays) | `gateway.UnpaidPartsMakeRoomForNewOnes` |
| A fleet under 80%, a thin shift, a dead log's seats | A phone sees the same signed bytes in a real outage as in a staged one | `scenario.ABurstOfChatsAtTheFloorExceedsItsShare`, `scenario.QuestionsFailWhileAZoneIsCutOffWithThreeWitnesses` |
| A full fleet that drops every packet | [The phone sees the same as with a weak signal, and a probe would mark it](slowest-questions.md#errors-that-need-evidence) | |
| Stops and full nodes raise the alarm | [Servers could cause both](bugs/overload-raises-steering-alarm.md) | `scenario.HonestOverloadRaisesTheAlarm` |
| A model server's crash | [The node cannot tell whose question caused it](bugs/blame-for-a-crash.md) | `model.ACrashEndsQuestionsThatOnlyWaited`, `model.ACrashEndsQuestionsThatHadBegunOrBeenOvertaken`, `model.ACrashEndsQuestionsBesideAHeavyPhoto` |
| A file that is handed over as text | [It has the same bytes as a typed text](bugs/svg-passes-as-text.md#files-have-calls-of-their-own) | |
| A lost history's second token | [The call would fail instead](later-turns.md) | |
| No further properties | [A small model that may add them never stops](unread-calls-are-refused.md#objects-that-do-not-mention-further-properties) | `schema.AModelIsShownWhichObjectsItsGrammarCloses` |
| Patterns that look ahead | [No matcher checks them in bounded time](patterns-that-go-reads.md) | `schema.OnlyZodsStringsThatLookAheadAreRefused` |
| Texts between tags | [The template writes two values alike](calls-without-guessing.md) | `model.ATextBetweenTagsEndsWhereItsModelMeant` |
| A phone that goes offline as it changes regions | [It looks like a dead region, and then like a short loss of signal](stranded-phones.md#an-offline-phone) | `scenario.AMoveStartsAnOfflinePhonesWaitAfresh` |
| A wrapped clone of the transport | [Go's `Clone` keeps nothing that the client could safely use](bugs/own-transport-misses-new-authority.md) | `scenario.AWrappedCloneOfTheTransportMissesANewAuthority` |
| A restored `Storage` | [It looks like a gateway that lies](bugs/own-storage-can-be-sent-to-issuer.md) | `scenario.ARestoreOfEveryRecordRefillsTheBudget` |
| A quota that ends while an issuer is down | [That issuer may hold credit](bugs/doubt-was-quota-exceeded.md) | |
| An issuer's crash | [A crash before the reply looks like one after it](lost-data-that-stays.md#tokens-and-quota). Storing [its own credit](bugs/planned-restart-loses-credit.md) or [a peer's](bugs/crash-loses-peers-credit.md) would let a copy of the disk give it twice | `issuer.ACrashCostsAnAccountItsCredit`, `issuer.ACrashCostsTheBatchOfARequestThatIsUnderWay`, `issuer.ACrashWhileRepliesAreCutOffCostsThePeersCredit`, `issuer.ARepeatIsChargedIfNoPeerHeardAndBothIssuersCrashAtOnce` |
| Three copies, and a cut upload | A token may be lost, and [each cure costs more](issuers-in-faults.md#tokens-that-are-lost-and-stay-so) | `ledger.ThreeCopiesCanEachWinOneVote`, `gateway.AnUploadThatIsCutAfter96KiBCostsItsToken` |
| A stopped shard's quota, and a contested slot | [Only that shard knows what was used](issuers-in-faults.md#a-stopped-shard) | |
| A lagging deputy charges the reserve | [The other choice stops issuance while the log is down](fresh-checkpoints.md). No bound on the quota breaks | `issuer.ALaggingDeputyMakesTheNewKeyPassForAComingOne` |
| SDKs that end quietly, llama.cpp's caches, stock nginx | [Other programs](sdks-that-lose-errors.md) | `interop.NginxShowsAGatewayThePhonesTreeSize` |
| A further hop of HTTP/1.0 that writes no `Via` | [The proxy gets the same bytes either way](streams-over-http-1.0.md) | `proxy.AFurtherHopOfHTTP10PassesACutAnswerForWhole` |
| Replaced old log machines fork the log | [They talk only to witnesses, which cannot tell releases apart](lost-data-that-stays.md#the-log) | `log.ReplacedMachinesOfTheLastReleaseForkTheLog` |
| A restore that a leader of `68e117b` forgot | That release stored the fleet as never restored, and no later one can tell. It can no longer run beside ours | `plan.ALeaderOfTheLastReleaseForgetsARestore` |
| A release that writes garbage, slow questions | Only its author knows a right answer, and [a slowed server looks sick](bugs/test-ends-an-answer.md) | |
| `touch` | [It looks like a write that was undone](bugs/touch-hides-a-mapped-write.md) | |
| One model server with no room for a second | Its answers must finish first, or break | |
| A restart while one of three is dead | [It looks like a return on an old disk](bugs/restart-while-one-is-dead.md) | `sim.ARestartWhileOneReplicaIsDeadStopsTheShard`, `scenario.ARestartBesideADeadReplicaStopsTheLog` |
| Dead seats that one gateway claims to reach | [It may be the only one that is not cut off](bugs/deaf-leader-closes-sound-region.md) | |
| Two restarts without witnesses | [They look like two old disks](fresh-checkpoints.md) | `log.TwoRestartsWithoutWitnessesLeaveASoundLogUnready` |
| A void in a key's first hour | Phones refuse a short-lived key, which could mark them | |
| Two zones | [The smaller cannot tell a power cut from old disks](bugs/spenders-in-two-zones.md) | `ledger.TheSmallerOfTwoZonesCannotRestartTheLedger` |
| Chats pay after `seat out` | A free move on the operator's word would let it steer | `scenario.AChatPaysToLeaveASeatThatIsHeldOut`, `plan.ARolloutAddsToTheLoadOfSmallNodesThatAreTooFull` |
| Lost data | [The proofs](lost-data-that-stays.md) | Named there |
| A platform that is cut off | [It looks like a log that is down](bugs/cut-off-platform-starts-revoked-release.md) | `platform.ACutOffPlatformStartsAReleaseThatWasJustRevoked` |
| A removal that no relay in reach remembers | [It looks like the time before the removal](bugs/old-backup-passes-in-silence.md#the-relays-party) | |
| A withdrawal that an issuer's disk missed | [Nobody who knows of it answers](bugs/stale-key-set-outlives-a-failed-write.md) | `account.TestTheStoredSetServesUntilAPeerShowsANewerOne` |
| Ended keys on a hung disk | [The disk takes no write](bugs/hung-disk-keeps-gateway-from-keys.md) | `keys.AnEndedKeyStaysOnAHungDisk` |
| `--fleet-down` | There is nothing to compare with | |
| Earlier releases | Their programs are out of our hands | `issuer.APhoneThatNamesNoReserveGetsNoneAfterAFullDay` |
| Users who count as one sender | [Each further cache key would buy a draw](who-gets-the-secret.md), and a forged subject looks like a true one | |
| A question that waited for tokens | [It cannot leave sooner](bugs/timing-ties-an-account.md) | `scenario.AQuestionThatWaitedForTokensFollowsThem` |

The threat model states the other limits that have such a test, so the page no longer repeats them: a stolen log key, a burst at the floor, a seat moved to a later release, a copy of a device's storage, the proxy's port, and the answers that end with a node.
