# A leader that alone was cut from the ledger or the issuers kept the lead

**Found by** an independent test, by a model.

**How it showed.** With packets dropped between the leader and the ledger, 0 of 4 phones were answered 60 s after a rotation. Cut from the issuers, it named no key after a break. Every server was ready.

**Cause.** The watchdog compared only how many gateways and platforms each replica hears.

**Fix.** A replica's standing also has the ledger replicas that call it, and whether none, some or most issuers answer it. A peer takes over if it hears more of one role and no less of any before it, in the order gateways, ledger, issuers, platforms. That order has no cycle. [The design](../where-a-token-can-be-spent.md) has the choices.

**Test.** `keystories.TestALeaderThatAloneIsCutFromTheLedgerOrTheIssuersGivesWay` and `keystories.TestReplicasThatEachMissOneRoleDoNotTakeTurnsToLead`.
