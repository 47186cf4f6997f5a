# A replaced machine was still accepted if its name had been used before

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** An issuer whose name had been replaced, removed and used again was still accepted after its replacement.

**Cause.** The register kept the old count of replacements, and the topology began again from 0.

**Fix.** A name that returns takes the topology's count.

**Test.** `provision.TestAReplacedMachineIsRefusedWhateverCameBefore`.
