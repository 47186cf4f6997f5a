# `provision keys` removed machines

**Found by** an independent test of the operator's tools, by a model. Script: `refused-provisioning-removes-a-shard`.

**How it showed.** With a shard missing from the topology, `provision keys` exited 0 and `provision machines` refused. Once the shard was put back it got new keys, and gateways shut out its sound replicas while the folders were copied.

**Cause.** `provision keys` wrote the register of machines, and never asks the fleet.

**Fix.** It adds new names only.

**Test.** `provision.TestMakingKeysRemovesAndPlacesNoMachine`.
