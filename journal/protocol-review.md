# A review of the new protocol

A model that had written none of the code read it against [the promises](../docs/promises.md) and the design's rules for phones, approval and resuming, as the adversary would:
one that runs every server, k seats and one witness. It covered approval, drawing ahead, chats, resuming, early uploads, the wallet and the transport.
Every fault below was shown by a test that failed first. The suite and the drill had passed with all of them present.

## Faults

| The suspicion | What the test showed | The fix | Test |
|---|---|---|---|
| A relay adds a view to a reply that asked for none | In the reply to a cancel, **it crashed the app** | Such a view is ignored | `TestAViewInTheReplyToACancelDoesNotCrashTheApp` |
| The same, to be its own second opinion | With two relays and a photo, the phone sealed to a release revoked 5 minutes earlier | The same | `TestOneRelayCannotVouchForItsOwnOldView` |
| An outage of the log teaches the phone that old views are usual | An hour later, one relay of three hid a revocation for 5 minutes | Only as much lag is learnt as the servers' `Date` fields put down to the phone's clock | `TestAnOutageOfTheLogDoesNotLetOneRelayHideARevocation`; `TestAPhoneWhoseClockIsAheadAsksForOtherViewsOnlyOnce` |
| A gateway withholds an answer's end, and the user goes on with the stream open, or after the app has died | The second turn was **a free draw**, carrying the first | An open turn has a mark that stands for any answer | `TestATurnFindsAChatWhoseLastAnswerIsStillOpen`; `draw.TestAChatIsKnownWhileItsAnswerHasNoRecordedEnd` |
| A bad seat never ends its answer to "Hi" | It kept the next chat that opened so | A later turn ends the ties of open questions too, and their failure makes no new one | `draw.TestASeatCannotKeepChatsByNeverEndingTheirOpening` |
| Servers see a prepared draw, and then answer or fail a retry | Answering let the chat go on, which dropped the draw. Failing sent the user to a new chat, which took it | A later turn keeps a pinned draw | `draw.TestServersCannotHaveAPinnedDrawDropped` |
| The *patient* flag shows a low budget | A gateway that had emptied one budget could know up to 64 later chats by it | It shows only after the seat has been busy, which costs such a phone one trip there | `TestAnEmptyBudgetDoesNotMarkAPhonesQuestions` |
| A relay adds a successor of an unknown version | It caused `update-app`, with no key | An entry that cannot be read is a bad root | `TestARelayCannotSayThatTheAppIsTooOld` |
| A relay repeats a recorded request during a rollout | 0 ms while the seat was up, and 10 ms or more while it was down. The manifest says which seats are down, so **that names the seat** | No request waits for a seat | `gateway.TestARepeatedRequestDoesNotShowThatItsSeatIsDown` |
| A phone sends heads and no bodies | 110 bytes held 119 KiB at the relay, and 32 connections 119 MiB, with no bound short of 65,536 connections | Buffers grow as bytes come, and a relay holds 2,048 unfinished requests | `relay.TestUploadsThatNeverBeginTakeLittleMemory` |
| A hostile witness renames its key in a deposit | The name is unsigned. One deposit stored 600 KB at a peer, and two pass the 1 MiB that a starting witness reads | The whole key must be the peer's | `witness.TestAHostileWitnessCannotSwellItsPeersReports` |

Three more were found by reading, and got their tests or limits with their fixes. A ticket followed a device to another network unless the app
reported the change (`transport.TestATicketDoesNotFollowADeviceToAnotherAddress`). One token could keep about 100 readers on a finished answer. It could also keep a question waiting for its part for ever.

The design said that a later turn drops *any* held draw, and also that no server may decide which draws are used. For a pinned draw they conflict, and the code follows the second.
The price is that such a draw can be old when it is used, and so cost a paid move.

## What held

| The suspicion | Test |
|---|---|
| A pushed view is sealed under, or stored, without its proof; a spoilt proof frees its draw | `TestADrawFromAPushedViewStandsAndSealsNothingWithoutItsProof` |
| Servers get rid of a draw made ahead for nothing, by a veto, by silence or across a restart | `TestServersPayForEveryDrawAheadThatTheyDislike` |
| Any mix of refusals, delays, damage and cuts splices or truncates an answer, shares a token between questions, wins a draw or shows a server's words | `FuzzHostileServers`, over some 470 schedules of 12 questions |
| A request goes to an untrusted server, over TCP, over QUIC or as early data | `transport.TestAnUntrustedServerGetsNoRequest` |
| A seat is lent to an unapproved release, or the floor lags the roster | `TestADrawnSeatCannotBeLentToAnUnapprovedRelease`; `view.TestApprovals` |
| A later turn passes a revocation, or a part's key leaves for an unverified seat | `TestNoTurnPassesAnHonestRelayAfterARevocation`; `TestAPartsKeyLeavesOnlyForAVerifiedSeat` |
| Two answers share a nonce, an old message restarts one, or two paid copies both run | `gateway.TestThePhoneKeepsToOneNonce`, `TestAStoppedAnswersCounterStays` and `TestTwoPaidUploadsThatOverlapRunOnce` |
| A copied first flight is forwarded by another relay | `transport.TestAReplayedFirstFlightIsNotForwarded` |
| A token leaves under a key that only this phone saw | `TestOnlyTokensOfAListedKeyLeave` |

The first four rows' tests are new. The others existed, and were only matched with the code.

## Left as limits

These were read and not measured. The first three are in the threat model.

- A program that closes its client after each answer makes a due refill within 250 ms of a moment that the gateway chooses. Putting it off would only make the next question wait for the issuer.
- `Prepare` fetches two bundles in a row, which hints that two seats are one phone's. It needs both, since the user may start a chat or continue one.
- A repeated message still shows a node that has just fallen silent. Refusing repeats would need a time in each request, or every request of a key's life in every gateway's memory.
- An issuer can say `quota-exceeded` to a retry, and tomorrow the tie has ended. Failing the user for a day does as much.
- Whoever floods one seat with resumes, which need no token, can use up its share of them at a gateway.

## The specifications

Each was read in its working group's source text. RFC 8446 was read in its revision, RFC 9846.

| Text | Verdict |
|---|---|
| RFC 9180 | Export-only use is as it describes. The `info` has 68 bytes, where 64 are recommended for libraries with fixed buffers. Version 1 has the same |
| RFC 9458 | A new context for each request. It forbids sending again without a sign that nothing was processed, and we do, as the manual says. It makes the server answer for the effects of a replay, which led to the fault above. `Blindlot-View` relies on the relay to drop it, as the shipped nginx file does |
| Chunked OHTTP | Holds: 16 KiB chunks, no empty middle chunk, nothing whole before "final", no fallback to plain. A request is sealed whole before it leaves, so no exchange is interactive |
| RFC 9292 | Holds. We refuse extensions' pseudo-fields, and over 8 interim responses |
| RFC 9578, batched tokens | A client must ignore a batch of another media type, and ours did not (`TestABatchOfAnotherMediaTypeIsIgnored`). A batch that gets nothing should be a 400. Ours is a 401, 429 or 503 when that says why. We refuse a batch whose keys are interleaved |
| RFC 9000, 9001 | They require a written profile of early data, which the manual now has. Transport parameters are fixed by the ticket's prefix and not remembered, and tickets are not opaque to the phone |
| TLS 1.3 | Another host's ticket is offered only if its certificate names this one, as required. Go's server does not check a ticket's age, which it must, so a withheld flight is taken late, once. A restarted relay should refuse older tickets, and does not: that would cost its phones a trip for 30 minutes |
| RFC 8470 | Not followed, and replaced by that profile: POSTs go early, with no `Early-Data` or 425 |
| `Retry-After` (RFC 9110) | Both forms are read. We cap it at 31 s, and try one other relay first |

## Fuzzing

Thirty-four fuzz tests, of every new or changed parser, ran for 20 s each on a very busy machine. The mirror's files had none, and now have one. An encoding of proofs that nothing sent was removed.
Two failed, and their inputs are now seeds. A witness's state could be read with a deposit that it could not store again. A GIF with no picture was cleaned into something that passed for text.

## A second review, of the work on speed

Another model, which had written none of it either, read every change to the product after `25954dc`. It did not read the assembly or its generator, read the drill's new links and transport only in part, and ran no load.

| The suspicion | What the test showed | The fix | Test |
|---|---|---|---|
| A resume meets the end of the link to a node that has vacated its seat, as can happen at any planned restart | **It crashed the gateway** | The resume is refused, and the phone tries again | `gateway.TestAResumeThatMeetsTheFormerNodesEndIsRefused` |
| A node's drain runs out with answers unfinished | It vacated all the same. The platform then ends the model server, which the node takes for a crash and may blame on the question. The next release's server has the same socket | Such a node keeps its seat until it exits | `gateway.TestANodeKeepsItsSeatWhileItsEngineHasAQuestion` |
| The operator moves one lagging seat forward to a release, and then others back to it | **The monitor raised no alert**, since it reported only the first seat of a run. This was older than the rule for halted rollouts | Only an alert speaks for the seats that follow | A row of `monitor.TestAlerts` |
| A view that waits for its proof is completed after the phone has learnt a new trust root | It was accepted under the retired root. We found no way to bring the client there | `Complete` refuses it | `view.TestAPendingViewCannotBringBackARetiredRoot` |
| `Recall` checks no signature, and the first release stored manifests without reading their approval | A forged roster could be drawn from. The client was saved only because such a state has no time of fetching | The approval must have the serial that the phone verified | `view.TestAnApprovalThatWasNeverVerifiedIsNotRecalled` |

| What held, by reading | Why |
|---|---|
| Drawing from a stored view whose signatures are not checked again | Only an accepted view is recalled, and it gives nothing that can be sealed to |
| Skipping the signatures of a view that comes again with its proof | The manifest that is used is the one that was verified. The second copy gives only the proof |
| Padding sized by the stored view | Only the relay sees it, and the phone tells the relay its tree size anyway |
| The quicker hedge, and refusals that a device's calls share | Neither makes a draw or takes a token. One relay's refusal speaks only for that relay, and a doubtful view is never shared |
| Two nodes on a seat | The former gets no envelope and no quote, and is killed at the same time as before |
| A chunk that joins an overdue tick | It still leaves by the gateway's clock |
| Signing with AVX2 | Each signature is raised to the public exponent and compared before any leaves |
| Fewer probes of the ledger | They decide only whom a gateway asks. Votes and their pairing are unchanged |
| The monitor's excuse for a halted rollout | It is good once for each approval's newest release, and ends when it explains a dip |
| The drill's links | A crossing is off by at most 0.25 ms either way, and a real client's question that is held back counts that as wait. Light phones' lateness was in no figure, and is now in the report |

These are prices, and were left:
- A body of 4 to 8 KiB that travels as a part shows one more bit of its size, since parts have buckets at 6 and 8 KiB.
- Three resets end a question that has no seat, within 2 s and whatever its deadline. A relay resets only once its overload has lasted 2 s.
- A question that keeps trying its seat goes round three relays. If none of their gateways reaches the seat, it does not find a fourth that does.
- A hurried rollout may leave dead seats listed if a zone fails, which costs redraws ([the entry](vacating.md)).

## Wrong guesses

- The cryptography was suspected first: nonces on resuming, a part's key, the bundle that a chat keeps. All of it held. The faults were in bookkeeping that assumes an order: that a stream ends before the next turn, or that a reply holds only what was asked for.
- The random saboteur was expected to find most faults. It found none that reading had not, and it is kept as a guard.
- A reply's delay was thought to show the relay one moment. Since a request can be repeated, it showed the seat's whole history.
