# A replaced relay was still accepted

**Found by** an independent test of the operator's tools, by a model. Script: `replaced-relay-still-accepted`.

**How it showed.** A replaced relay carried 3 of 3 questions after the documented steps.

**Cause.** The operator provisioned first, and took the refused relays from a register that their party had yet to update.

**Fix.** Each party applies the topology to its copy of the other's register, so the order does not matter.

Refusing until the relays' party had run was the other choice. It would make the refusal of a stolen relay wait for that party.

**Test.** `provision.TestAReplacedMachineIsRefusedWhateverCameBefore`.

**See also** [machine-replaced-in-upgrade-accepted](machine-replaced-in-upgrade-accepted.md), [reused-name-keeps-replaced-machine](reused-name-keeps-replaced-machine.md).
