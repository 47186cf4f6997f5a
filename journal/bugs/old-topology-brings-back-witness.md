# An older topology brought removed witnesses back

**Found by** an independent test of the operator's tools, by a model. Script: `old-topology-brings-back-witness`.

**How it showed.** Three witnesses had been replaced. `provision machines` ran with the topology of before, and said nothing. Once the folders were copied the log made no more checkpoints, and every phone was refused.

**Cause.** [The comparison with the fleet](old-desk-rotates-a-key.md) left out the witnesses' keys, and no register lists witnesses.

**Fix.** The steps of the operator and of each witness refuse a topology that has a removed witness and lacks one that is in force.
One that only adds a removed witness gets a note. Refusing that too was the first plan, but `trust-root publish` wants a returning witness in the log's config first, so none could ever have come back.
The first version needed every witness's keys, and so refused a rotation that began before a new witness had made any. An end-to-end test caught that.

**Tests.** `provision.TestATopologyFromBeforeAChangeOfWitnessesIsRefused`, `provision.TestARotationDoesNotWaitForANewWitnessesKeys`.
