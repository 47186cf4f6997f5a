# An outage of the provider's keys signed good users out

**Found by** an independent test of the ledger and the issuers, by a model. Script: `key-set-outage-signs-out`.

**How it showed.** While the provider's keys could not be read, a JWT under its new key got a final 401.

**Cause.** A key that was not in the last set counted as forged.

**Fix.** It counts so only if the latest read succeeded, and otherwise gets 503.

**Test.** `account.TestKeysFollowTheProvider`, which had required the 401 in an outage.

**Cost.** In the provider's outage a forged JWT gets 503 too.
