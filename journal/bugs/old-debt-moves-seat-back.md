# An old debt brought a seat back on a release that the fleet had left

**Found by** an independent test of [an earlier fix](left-behind-seat-forgotten.md), by a model. It was a regression from that fix. Script: `old-debt-moves-seat-back`.

**How it showed.** A seat that was owed B, was off while the fleet moved to C, and was excepted from a trial came back on B.

**Cause.** Only a seat that still waited had its debt replaced.

**Fix.** A finished rollout also replaces the debt of a seat that it has given its release, and one that has come up on a later release owes nothing.

**Test.** `plan.TestALaterRolloutTakesThePlaceOfADebt`.
