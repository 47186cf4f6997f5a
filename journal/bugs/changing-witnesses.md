# A replica that lacked the new witness kept the lead, and stopped the fleet

**Found by** an independent test of the operator's tools, by a model. Scripts: `added-witness-is-never-asked`, `replica-without-the-new-witness-keeps-the-lead`.

**How it showed.** A replica that had missed the new witness led, acknowledged orders with 5 cosignatures where phones needed 6, and so stopped the fleet.

**Cause.** It counted by its own config alone, and "fitted" as long as it asked enough witnesses.

**Fix.** A leader publishes only when those who cosigned also satisfy the root in force, and gives way to a peer whose cosigners do. `publish` refuses while a replica lacks any of the root's witnesses.

**Test.** `log.TestNothingIsAcknowledgedWithoutTheReadersQuorum`.

This fix is what makes it safe to [follow the list of witnesses](witnesses-followed-only-at-restart.md). When the old witness is removed, replicas get the quorum of 5 before the root that allows it is published.

**What is left.** A new leader learns the root's quorum only after its first manifest, which it publishes by its own.

**See also** [witnesses-followed-only-at-restart](witnesses-followed-only-at-restart.md), [quorum-bears-one-bad-witness](quorum-bears-one-bad-witness.md).
