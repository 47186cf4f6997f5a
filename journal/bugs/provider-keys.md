# An issuer kept a withdrawn key, signed good users out, and missed a `refuse` rule

**Found by** independent tests, by a model.

| How it showed | Cause | Fix | Test, in package `account` |
|---|---|---|---|
| For minutes after the provider changed its key, good JWTs got 401 and the old key's got tokens | Every read went over one HTTP/2 connection that had gone silent | Each read has a connection of its own, and a failed one is tried again after 5 s | `TestKeysAreNotReadOverAConnectionThatMayHaveDied` |
| While the provider's keys could not be read, a JWT under its new key got a final 401 | A key that was not in the last set counted as forged | It does so only if the latest read succeeded, and otherwise gets 503 | `TestKeysFollowTheProvider` |
| `"/identities/0/providerName"` never matched, so guests got tokens | A pointer stepped only into objects | It steps into lists too | `TestAPointerStepsIntoLists` |

`TestKeysFollowTheProvider` had required the 401 in an outage, and requires the 503 instead.

**Costs.** A TLS handshake for each read, at most one in 5 s. In the provider's outage a forged JWT gets 503 too.
