# Attacks and their tests

These are the attacks that the [threat model](../docs/threat-model.md)'s defences were built against.
`blindlot-drill` plays every `misbehave` mode of a [workload](../docs/drill.md) against real processes, with the adversary's keys.
Trail of Bits' 2025 review of Meta's Private Processing gives these attacks:

| Attack | Defence | Test |
|---|---|---|
| An issuer or gateway key made for one user | Only the manifest's one key is used, and it has a least lifetime | `marked_keys`; `view.TestViews` |
| A bad token as a marker | One bad signature rejects its batch | `marked_keys`; `token.TestOneBadSignatureSpoilsTheBatch` |
| An update withheld as a marker | Manifests expire, and name every trust root. No version is sent to a gateway | `frozen_view`; `TestAWithheldManifestRunsOut`; `TestNothingSentMarksTheDevice` |
| Attestations and log proofs that never expire | Witnesses date both, and each seal checks again | `view.TestBundles`; `view.TestEverySealIsChecked` |
| Any genuine chip accepted | A certificate names the fleet and the seat that was drawn | `duplicate_identities`; `view.TestBundles` |
| A genuine report that is old, another chip's or a debuggable guest's, or a firmware's own word for its patch level | The report covers the quote, the certificate names the chip, and the level is the vendor's | `hostile-hardware.json`; `view.TestEachFaultOfHardwareIsRefusedWithItsOwnReason`; `evidence.TestEachFaultHasItsOwnReason` |
| Configuration outside the measurement | It is measured | `e2e.TestPhonesRefuseTheWrongSoftware` |
| Environment outside the measurement | It is fixed | `platform.TestNothingOutsideTheMeasurementReachesANode` |
| Proofs from a test log | Signatures cover the log's name | `view.TestViews`; `e2e.TestPhonesRefuseForgeries` |
| A check that fails open | Only verification makes a value that can be sealed to | `seal.TestNothingIsSealedToAnUnverifiedOrLapsedRecipient`; `TestRefusalsSealNothing` |
| Visible answer sizes | Padded chunks at a steady pace | `envelope.TestFlushSizes`; `TestAnEnginesWeightsAloneDecideTheSizesOfItsChunks`; `model.TestSizesShowNeitherAnAnswersScriptNorThatItIsACall`; `node.TestChunksKeepThePaceWhateverTheEngineDoes` |
| Secrets in client logs | The client has no log | `TestErrorsAndStateHoldNoSecret` |

Attacks on this design in particular:

| Attack | Defence | Test |
|---|---|---|
| Fail attempts until one lands on a bad seat | The redraw budget | `selective_failure`; `TestVictimOfSelectiveFailure` |
| Tell the user or the app that the question is at fault | Only a node's sealed word can | `TestServersCannotAskForARewording` |
| Stall the app until a prepared draw runs out | Waiting for the servers keeps the draw | `TestServersCannotOutwaitAPreparedDraw`; `draw.TestPreparedDraw` |
| Refuse a question's tokens, and see whose account comes for more | Random pauses on both sides of the refill | `TestAGatewayCannotSendAPhoneToTheIssuer` |
| Promise a stolen key for a century, so that phones refuse its successor | A promise binds for the least lifetime at most | `TestAKeyCannotBePromisedForEver` |
| Lend the drawn seat to a release of the operator's own | The approval | `view.TestOnlyWhatIsApprovedIsDrawnOrSealedTo`; `e2e.TestOnlyTheAppTeamAddsAReleaseOrASeat`; `platform.TestOnlyApprovedReleasesAreLaunched` |
| Shrink a grown fleet to its first floor, or bring back an old approval | The roster's floor, and the serial | `view.TestApprovals` |
| Hide a revocation behind an old view | The seat's quote shows a larger log | `view.TestAViewSmallerThanTheQuotesIsRefused` |
| Damage a proof, to accuse an honest log | A failed proof is no fork | `view.TestNoDamageToAProofMakesAFork` |
| Speak for the fleet from one machine, or a removed one | Certificates name seats, and servers refuse removed machines | `mtls.TestAPlatformSpeaksOnlyForItsSeats`; `provision.TestRemovedAndReplacedMachinesAreRefused` |
| Withhold an answer's end, so that the next turn is a new draw; never end a common opening, so as to keep every chat | A name or a sender holds the seat, and a later turn ends its opening's tie | `TestATurnFindsAChatWhoseLastAnswerIsStillOpen`; `draw.TestASeatCannotKeepChatsByNeverEndingTheirOpening` |
| Fail, cut or coax, so that an unnamed chat's words lead to a bad seat | No word or ending moves a sender | `TestAVictimsUnnamedChatsKeepNearTheirShare`; `draw.TestDailyDrawBound` |
| Be slow, or break off, so as to collect a shared proxy's chats that open alike | A draw carries on one chat | `TestAVictimsSharedProxyGivesNoSeatMoreThanItsShare`; `draw.TestNoOrderOfEventsBreaksEitherInvariant` |
| Empty one phone's budget, and know its questions by that | Only a busy seat is told | `TestAnEmptyBudgetDoesNotMarkAPhonesQuestions` |
| Any reply at all from a relay, gateway or issuer | No crash, splice, shared token or server's words | `FuzzHostileServers` |
