# A whole backup let a stolen gateway back in

**Found by** an independent test of the operator's tools, by a model. Script: `old-desk-undoes-removal`.

**How it showed.** Secrets, `public` and the topology were restored together, from before a gateway was removed and a ledger replica replaced. `provision machines` passed.
After the next restarts the removed gateway got 2 gateway keys, and the replica exited with "has been replaced".

**Cause.** The topology was compared only with the folder's own register. The fleet was asked through a view, which names no machine.

**Fix.** Ledger replicas tell an operator which machines they refuse, and the operator's steps refuse a register that is behind any of them. Old `public` files pass with the newest topology, if that brings the register level.
If no replica answers, or all are of an earlier release, the step says so and goes on, as it does when no relay answers.

**Relays** were left out at first. The operator works out their generations ahead of their party, so taking a relay out of the topology by mistake, and putting it back, would have stopped all its provisioning.
Its secrets now record each refusal of a relay that its folders have made. A folder may take back a refusal that it has on record, with a note. One that has never heard of the refusal is old, and is refused.

**What is left.** The relays' party has no certificate that may ask the ledger. Folders from its old backup let a removed relay reach the other relays, which share the keys of their tickets.

**Tests.** `provision.TestAWholeBackupFromBeforeARemovalOrAReplacementIsRefused`, `ledger.TestAnOperatorLearnsWhomAnyReplicaRefuses`. For relays, `provision.TestAWholeBackupLetsNoRelayBackIn` and `TestTheOperatorMayTakeBackARelaysRemovalThatItsPartyNeverMade`.

**Cost.** Up to 3 s for each of the operator's steps while a replica is silent.
