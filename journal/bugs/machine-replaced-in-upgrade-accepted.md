# A machine that was replaced during an upgrade was still accepted

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** An issuer that was replaced during the upgrade from `65151fa` got 14 of 14 new keys.

**Cause.** A new register took the topology's generation as already dealt with.

**Fix.** A machine that has been replaced never has generation 0, also in a register that the last release wrote.

**Test.** `provision.TestAReplacedMachineIsRefusedWhateverCameBefore`.

**Costs.** A machine that was replaced under `65151fa` gets a new certificate, and servers that have their new folders refuse it until it has its own.
