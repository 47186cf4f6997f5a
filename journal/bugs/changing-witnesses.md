# Changing a witness was less safe than the design said

**Found by** a model's comparison of the manual's pages, and by an independent test of the operator's tools, by a model (`replica-without-the-new-witness-keeps-the-lead`).

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A replica that had missed the new witness led, acknowledged orders with 5 cosignatures where phones needed 6, and so stopped the fleet | It counted by its own config alone, and "fitted" as long as it asked enough witnesses | A leader publishes only when those who cosigned also satisfy the root in force, and gives way to a peer whose cosigners do. `publish` refuses while a replica lacks any of the root's witnesses | `log.TestNothingIsAcknowledgedWithoutTheReadersQuorum` |
| The design promises that servers follow their peers, and the manual restarted the log and every witness | Witnesses are named by URL, and only endpoints were followed | Both follow the list and its file of authorities (`serve.FollowOutsiders`) | `log.TestALeaderFollowsAWitnessThatMoves`, `witness.TestAWitnessFollowsPeersThatMove`. The deployment guide's test replaces a witness with no restart |
| The design bears two bad witnesses. A root of 4 of 6 bore one, and so did swapping a witness in one version, as one page advised | Provisioning and `draft` asked only what phones ask | Both now ask for three shared witnesses. Phones ask what they did, since they must follow roots that are already logged | `trustroot.TestUnsafeSuccessorsAreNotDrafted`, and the topology's table of mistakes |

The first fix is what makes the second safe. When the old witness is removed, replicas get the quorum of 5 before the root that allows it is published.

**Costs.** A change of witnesses restarts the controller inside its leader, as a failover does. A topology with an even number of witnesses and a lowered `witness_quorum` must raise it.

**What is left.** A new leader learns the root's quorum only after its first manifest, which it publishes by its own.
