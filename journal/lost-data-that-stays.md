# Lost data that stays

Each case of lost data among the [known issues](../docs/known-issues.md), and what stands behind leaving it. There are three kinds of reason:

- A **proof** gives two histories that the deciding machine cannot tell apart, and that need opposite acts.
- An **attempt** is code that was written and run, and that failed.
- A **choice** is a fix that could be built, and that we judged to cost more than the fault. Those have not been shown to be impossible.

## The log

| Case | Reason | Expected failure |
|---|---|---|
| Two lost disks take a binary that no archive holds, or an entry that no witness keeps | Proof | `log.TestKnownIssueATailIsSignedIfNoWitnessShowsWhatWasLost`, for the entry |
| They take a release's name that the survivor and every archive lack | [Fixed](bugs/lost-disks-take-names-of-releases.md), for names that were given since | |
| The log then signs a fork | [Proof](bugs/fork-signed-before-blind-witnesses.md) | The first |
| Witnesses of lost entries mislead one that restarts | [Fixed](witnesses-follow-a-quorum.md), unless their branch is the longer | `witness.TestKnownIssueADeadBranchThatIsLongerStrandsAWitnessThatRestarts` |
| Replaced machines of `dd575e06` fork the log | Proof | `log.TestKnownIssueReplacedMachinesOfTheLastReleaseForkTheLog` |
| A request from before a restore strands a witness | [Fixed](witnesses-follow-a-quorum.md), and proof for other witness software | |

**Binaries and entries.** A log of three must acknowledge with one replica down, so with two copies. If both are lost and nobody else was given one, no bytes are left. If one of those disks turns up, its entries [now come back](bugs/lost-disk-outranks-cosigned-entries.md).

**Names** are now logged under a seal, so witnesses keep them.

**A witness that restarts** hears of two branches that the log's key has signed. Either the log lost one, or a thief signed one. The bytes are the same, and in the second history it [must halt](bugs/dead-branch-no-shorter-strands-witness.md).

**Replaced machines of `dd575e06`** talk only to one another and to the witnesses. They hold the log's key, and sign an extension of the witnesses' checkpoint. That is also what a sound log of that release sends, and a C2SP witness must cosign it.
Our witnesses could refuse that release its parcels, but a sound log of it that has lost two disks sends the same requests. Only a new key parts the two.

**A request from before a restore.** The old leader's request and the restored log's are both signed by the log's key, and both extend the late witness's checkpoint. Swap their roles, and the witness gets the same bytes first. So it takes whichever arrives first,
and no check by the sender stops a request that has left. A [paused leader](bugs/paused-leader-strands-witness.md) now sends no further one. The restore could move every witness past that checkpoint, which was the attempt, and failed.
Our own witnesses could ask their peers before each new checkpoint. That is a choice against one more round trip for every entry, and against letting peers veto a cosignature.

## The ledger

| Case | Reason | Expected failure |
|---|---|---|
| A fleet that forgets together accepts a token twice | [Proof, and two attempts](bugs/two-ledger-disks-rolled-back.md) | `ledger.TestKnownIssueAFleetThatForgetsTogetherAcceptsATokenTwice` |
| A restart hides three disks that went back together | [Attempt](bugs/restart-hides-two-old-disks.md) | `sim.TestKnownIssueARestartHidesThreeOldDisks` |
| Two damaged disks renew a quota | [Proof](bugs/damaged-disks-renew-a-quota.md) | `ledger.TestKnownIssueTwoDamagedDisksRenewAQuota` |
| A shard that is created twice in an epoch is voided once more | [Attempt](bugs/shard-voided-once-more.md). A wider mark is a choice | `sim.TestKnownIssueAShardThatLosesItsDisksTwiceInAnEpochIsVoidedOnceMore` |
| A gateway of `dd575e06` spends again on a replaced quorum | Attempt. A new digest key is a choice | `ledger.TestKnownIssueAGatewayOfTheLastReleaseSpendsAgainOnAReplacedQuorum` |
| A spender of `dd575e06` brings on a false void | Proof | `sim.TestKnownIssueASpenderOfTheLastReleaseFindsADiskOldTooLate` |
| So does any late spender, if the replica restarts beside a lost disk | [Fixed while it runs](bugs/peer-restart-voids-old-disk.md). Attempt. A stored list of runs is a choice | `sim.TestKnownIssueAReplicaThatRestartsBesideALostDiskIsFoundOldTooLate` |

**A gateway of `dd575e06`** without its new folder hears from new programs only through the manifest. It compares three things there with its folder: the shards' numbers, their members' names, and the digest key. A replacement changes none of them.

The attempt changed the shard's members in the manifest, and gave that to the code of `dd575e06`. Its spenders then refuse the shard, but so do those that have their new folder, and its replicas. The check by which its monitors alert that a shard map has changed fails too.
So every replacement of two dead machines would stop the old gateways, and have other parties' monitors accuse the operator.

A new digest key at each such replacement would stop only the gateways without a folder. The coming epoch is already listed under the old key, so the shard would have to void that too, and every phone would lose a day's reserve.
It takes changes to provisioning, the void and the controller, for a fault that ends with the upgrade. Provisioning already refuses to replace a quorum that it can reach.

**A spender of `dd575e06`** shows a replica only that replica's own mark. In one history replica 0 alone went back, and made that good from its peers. In another, replicas 0 and 1 went back together, and a spend is lost.
Replica 1 then loses its disk, and the spender returns. Replica 0 holds the same state and is shown the same mark, and replica 1 is empty in both. The second history must void, so the first does.

**A replica that restarts** has forgotten which runs of its peers came after the one that it copied. The attempt stored the copied run's number, and took a sighting with a higher number for a later run.
That ended the false void. But when all three disks go back, the lost runs have the higher numbers: a token was then accepted twice in 16 of 16 schedules, against none without it.

It could instead keep its peers' ended runs in its journal, which was not tried. That list would be in every commit that has a state. The fault takes a snapshot, a spender that reaches only one peer, that peer's restart and lost disk, and a restart of the replica before the refill.

## Tokens and quota

| Case | Reason | Expected failure |
|---|---|---|
| Three copies of a question each win one vote | [Attempt](bugs/hedges-burn-a-token.md) | `ledger.TestKnownIssueThreeCopiesCanEachWinOneVote` |
| The ledger answers over 6 s late | [Proof](bugs/hedges-burn-a-token.md), while no token gets a second yes | `ledger.TestKnownIssueASpendThatIsAnsweredVeryLateLosesItsToken` |
| An upload is cut after its first 64 KiB | [Attempt](bugs/quic-and-tcp-burn-a-token.md) | `gateway.TestKnownIssueAnUploadThatIsCutAfter96KiBCostsItsToken` |
| An issuer crashes under a request, or no peer hears what it signed | Proof, and an [attempt](exact-quota.md) | `issuer.TestKnownIssueACrashCostsTheBatchOfARequestThatIsUnderWay` |

**Three copies.** The attempt had every spender ask the replicas in one order at all times, and the second only after a yes. The split vote then did not show in a minute of tries.
But with the first replica paused, 38 of 200 spends in two seconds failed, against none today. One pause would so fail far more questions than three copies do. A round that settles a split vote was not tried.

**A cut upload.** The attempt had the gateway take every message whole before it spends, in the memory that it keeps for unpaid requests. The cut upload then kept its token.
But a question with a sound token then shared that memory with strangers, who can have its slowest holder put out, and `gateway.TestPlainUploadsThatNeverEndShutOutNoOther` failed. An unspent token cannot earn a safe share, since one can be shown any number of times.

**An issuer that is lost under a request.** It has won the slots. In one history it has sent the tokens, and in the other it has not. Its last write or message to a peer comes before the send or after it, so a crash between the two leaves the same traces in both.
To give the slots again would exceed the quota in the first. Only the same request can safely be signed again. The attempt had the ledger recognise that request, and gave 5,626 tokens on a quota of 2,000.
Peers [now recognise it](bugs/repeat-charged-after-issuer-is-lost.md) once it is signed, and the batch of a request that has failed [outlives a crash](bugs/crash-costs-given-up-batch.md) after a second. That second is a choice, for prompt retries.
