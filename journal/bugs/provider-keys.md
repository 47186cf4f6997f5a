# An issuer kept a withdrawn key of the provider

**Found by** an independent test, by a model. Script: `provider-keys-stuck-on-a-dead-connection`.

**How it showed.** For minutes after the provider changed its key, good JWTs got 401 and the old key's got tokens.

**Cause.** Every read went over one HTTP/2 connection that had gone silent.

**Fix.** Each read has a connection of its own, and a failed one is tried again after 5 s.

**Test.** `account.TestKeysAreNotReadOverAConnectionThatMayHaveDied`.

**Costs.** A TLS handshake for each read, at most one in 5 s.

**See also** [key-set-outage-signs-out](key-set-outage-signs-out.md), [refused-claim-behind-an-array](refused-claim-behind-an-array.md).
