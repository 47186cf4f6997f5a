# A genuine NVSwitch's report was refused

**Found by** CI, with the vendors' real evidence.

**How it showed.** `evidence verify` called a real switch `not-genuine`. `TestRealCollateral` failed beside it, since its quote for missing collateral lacks `SEPT_VE_DISABLE` and is now refused earlier.

**Cause.** [A fix](weak-evidence-passes.md) demanded the firmware's digest wherever the certificate has one, and guessed that a switch's certificate has none. It has one, and only its report does not.
The tests of real evidence skip where the vectors are not beside the checkout, and they were not beside the checkouts in which we ran CI ourselves.

**Fix.** Only a device whose boot ROM NVIDIA has certified as a switch may leave the digest out. The test of missing collateral now uses a sound quote, with current tables for another kind of platform.

**Test.** `gpu.TestARealReportVerifiesAndIsRefusedWithAnyBitChanged`.
