# A provider's new key under an old ID signed users out

**Found by** the author of [an earlier fix](new-provider-key-signs-out.md), who left it.

**How it showed.** A good JWT got 401 for up to 5 s after a read of the provider's keys.

**Cause.** A JWT waited for a new read only if its key ID was unknown.

**Fix.** A JWT that fails under a known key ID is refused only after a read that began after that JWT first came.

**Test.** `account.TestANewKeyUnderAnOldIDSignsNobodyOut`. `TestAKeyThatChangesJustAfterAReadSignsNobodyOut` had required the false 401, and now requires success.

**Cost.** A forged JWT may wait 5 s for its first 401. One with a made-up key ID always could.
