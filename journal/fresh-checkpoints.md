# Who may say that nothing later exists

A replica with a leader called itself live, a deputy was current for 15 s, and `Mirror.Refresh` passed either word on. Several callers took that for proof
that no later manifest existed. [A shard then accepted tokens twice](bugs/void-by-stale-manifest.md), and [a revoked release came back](bugs/stale-log-says-live.md).

There are now two words, and both go back to the witnesses, without clocks.

| Word | Means | Proof |
|---|---|---|
| **Confirmed** | The present leader began with every published entry. A replica may still lag it by seconds | A checkpoint command in the present Raft term |
| **Fresh** | Nothing later was published before this call | A quorum cosigned, in reply to requests sent after the call arrived |

## The callers

"Reclaiming" is `log.TestAReclaimingLogCallsNothingCurrent`, and "restored" is `TestARestoredLogCallsNothingCurrent`. They check what every caller below reads: the headers, the readiness and the fresh checkpoint.
The scripts of the two bugs run the first three rows whole.

| Caller | What it concluded | Now | Against a lagging deputy |
|---|---|---|---|
| A ledger replica's void, and a new shard's "no token was spent here" | No later key was in use | Needs a fresh checkpoint, asked for after the last damage that it found | `log.TestALaggingDeputyCatchesUpBeforeItCallsACheckpointFresh`, `ledger.TestAShardVoidsByNoManifestFromBeforeARotation` |
| A mirror's `Age`: a relay's header, a gateway's notice that it is behind, readiness, the turn to the deputies, and a deputy's standing down | The log is up, and has no more | Needs a confirmed checkpoint that is no smaller than its own. `mirror.TestASmallerCheckpointConfirmsNoView` | Unchanged: it may lag by 15 s, within the 30 s of a revocation |
| `log archive` | A majority holds every acknowledged entry | Needs confirmed replicas | It asks none |
| A gateway that meets an unknown token key | The key is retired, so `token-expired` | Needs a confirmed replica. Otherwise `unavailable` | `gateway.TestADeputysWordDoesNotShowThatAKeyIsRetired` |
| An issuer that is asked for the next key first | That key is not yet in use | Needs a confirmed replica, or a deputy | **Unchanged**, as `issuer.TestKnownIssueALaggingDeputyMakesTheNewKeyPassForAComingOne` shows. For up to 15 s it charges the account's reserve, as it would have just before the rotation. Refusing would stop such refills for a whole outage |
| A platform that quotes an old checkpoint | Its own clock must be wrong | Needs a confirmed replica, or a deputy | Unchanged: the phone checks the quote's checkpoint |
| A platform that waits for its seat's release; `AwaitFit`; the key ring | Nothing: each acts on what a manifest says, and not on what it lacks | Unchanged | |
| `log restore`; a replica that gives up its disk | A replica runs with a leader | Unchanged, by the new header `Blindlot-Unconfirmed`. Without it a restore would have gone ahead beside a reclaiming log | They ask none |
| The controller's status and orders | | They already waited for the survey and for the tail's cosignatures | |

## Wrong guesses

- **"Stale until the leader has published in its own term."** A sound log that restarts with three witnesses of seven down could then not be archived, and every server would turn unready.
  But four witnesses that have seen nothing later leave only three for a later quorum of five, or four with one liar. So the leader then commits its checkpoint again, unchanged.
- **"Only witnesses can confirm."** An independent test, by a model, then restarted the replicas in turn while an entry waited for its quorum. The four witnesses in reach had seen that entry, so they proved nothing, and every gateway turned unready.
  A leader now also confirms if all replicas but one were confirmed earlier in their present runs (`TestALogStaysConfirmedWithoutWitnessesWhileReplicasRestartInTurn`). A majority would not do among five, where two empty disks and two lagging replicas can elect.
- **A query on `/log/checkpoint`.** A server of `dd575e06` would ignore it, and answer at once. The fresh checkpoint has a path of its own.
- **Any replica asks the witnesses by itself.** While entries follow one another closely, the witnesses are always ahead of the published checkpoint. The leader's own rounds have no such gap.

## A fleet that is being upgraded

No stored format and no Raft command changed. An old leader also commits a checkpoint only after its survey, so new followers are confirmed by it, and old mirrors heed the new replicas' `Blindlot-Stale`.
A new ledger replica in doubt needs a new leader or one new issuer, and waits until there is one. It asks the deputies after 4 s even if the log is up, for that reason.
An old ledger replica still believes a lagging deputy, and its peers believe its void. So a shard is safe only once all its replicas are upgraded.

## Costs

- After an election, replicas are stale and unready for two more round trips to the witnesses, and half a second more if one hangs.
- They stay so if two replicas were down together, while there is no quorum of witnesses, and fewer than four of seven can say that they have seen nothing later. `log archive --once` fails, and gateways and issuers turn unready after a minute. In one such run of 100 s, 20 of 20 questions were answered.
- A shard that is new or must void does not vote while there is no quorum of witnesses. It costs them one request each for a new shard and two for a void, for each replica whose calls do not fall together with another's.
- While the log is down, a token of a retired key gets `unavailable` in place of `token-expired`.
- Nothing on a question's path changed.

## Left

Replicas that are cut off as a majority, keep their leader, and are replaced by a restore elsewhere stay confirmed until [the witnesses refuse them](bugs/replaced-log-returns-and-forks.md), so for as long as they reach none. A mirror that has seen more takes no word of theirs, and they can make nothing fresh.
