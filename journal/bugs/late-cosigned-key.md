# A key that was cosigned late locked phones out at the next rotation

**Found by** an independent test, by a model.

**How it showed.** The log was cut from the witnesses for three minutes while a rotation's entry waited. The order was repeated after the cut, and 0 of 4 phones were answered: `short-lived-key`, "2m31s early".

**Cause.** The controller dated a key when it drafted it. Phones count from their last view of the key before, which deputies had kept fresh.

**Fix.** Each draft lengthens the promise and the debt of any key that the last manifest named, to a least lifetime from its cosigning. A new leader finds those keys by comparing the log's last two manifests. The phone and the controller charge the debt by `manifest.ChargeKey`.

**Test.** `keystories.TestAKeyThatIsCosignedLateServesItsLifetimeFromThen`, under the same leader and under another.
