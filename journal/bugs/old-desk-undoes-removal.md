# A whole backup let a stolen gateway back in

**Found by** an independent test of the operator's tools, by a model. Script: `old-desk-undoes-removal`.

**How it showed.** Secrets, `public` and the topology were restored together, from before a gateway was removed and a ledger replica replaced. `provision machines` passed.
After the next restarts the removed gateway got 2 gateway keys, and the replica exited with "has been replaced".

**Cause.** The topology was compared only with the folder's own register. The fleet was asked through a view, which names no machine.

**Fix.** Ledger replicas tell an operator which machines they refuse, and the operator's steps refuse a register that is behind any of them. Old `public` files pass with the newest topology, if that brings the register level.
If no replica answers, or all are of an earlier release, the step says so and goes on, as it does when no relay answers.

**What is left.** Relays. Their party has no certificate that may ask the ledger. The operator's steps do not check them either: it works out their generations ahead of their party,
so taking a relay out of the topology by mistake, and putting it back, would have stopped all its provisioning. A relay that gets back in can carry questions again.

**Tests.** `provision.TestAWholeBackupFromBeforeARemovalOrAReplacementIsRefused`, `ledger.TestAnOperatorLearnsWhomAnyReplicaRefuses`. `provision.TestKnownIssueAWholeBackupUndoesARelaysReplacement` is expected to fail.

**Cost.** Up to 3 s for each of the operator's steps while a replica is silent.
