# A replaced machine was still accepted, in three ways

**Found by** independent tests of the operator's tools, by a model: the first way in one, and the other two in a later one.

| How it showed | Cause | Fix |
|---|---|---|
| A replaced relay carried 3 of 3 questions after the documented steps | The operator provisioned first, and took the refused relays from a register that their party had yet to update | Each party applies the topology to its copy of the other's register, so the order does not matter |
| An issuer that was replaced during the upgrade from `65151fa` got 14 of 14 new keys | A new register took the topology's generation as already dealt with | A machine that has been replaced never has generation 0, also in a register that the last release wrote |
| The same, for a name that had been replaced, removed and used again | The register kept the old count of replacements, and the topology began again from 0 | A name that returns takes the topology's count |

Refusing until the relays' party had run was the other choice for the first. It would make the refusal of a stolen relay wait for that party.

**Test.** `provision.TestAReplacedMachineIsRefusedWhateverCameBefore`.

**Costs.** A machine that was replaced under `65151fa` gets a new certificate, and servers that have their new folders refuse it until it has its own.
