# Weak hardware evidence passed

**Found by** an independent test, by a model. Scripts: `snp-version-2-skips-alias-check` and `tdx-without-sept-ve-disable`.

**How it showed.** A SEV-SNP report of version 2 needed no check for aliases, and a genuine TDX quote without `SEPT_VE_DISABLE` was verified. No floor could ask for one of AMD's mitigations.

**Cause.** The verifier left out what older firmware cannot report, and what one real quote lacked. The host chooses both.

**Fix.** Both are demanded, with eleven more cases that [a comparison with the public verifiers](../evidence-compared.md) showed. It has the cost too.
The mitigation vector's bits follow the patch level's numbers, and a floor may leave them out, so the format of approvals is unchanged.

**Test.** `evidence.TestEachFaultHasItsOwnReason`, `TestAFloorCanAskForEachMitigation` and `gpu.TestEachFaultHasItsReason`.
