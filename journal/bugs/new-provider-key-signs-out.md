# A good JWT under the provider's new key was called unauthorized

**Found by** an independent test of the public ports, by a model. Script: `new-provider-key-signs-out`.

**How it showed.** A stale JWT had just made the issuer read the provider's keys. The provider then replaced its key, and a good JWT got 401 for 4.4 s, which apps take for being signed out. 9 s later the withdrawn key still got tokens.

**Cause.** Reads are 5 s apart at least. In between, a read from before the JWT came counted against it, and no other was planned.

**Fix.** Any JWT that no key verifies brings on a read at the end of those 5 s. One that names no known key waits for it.

**Weighed and dropped.** A 503 in between: with stale JWTs coming steadily, hardly any would ever get its 401.

**What is left.** A provider that gives a new key the ID of an old one can still have a good JWT refused for up to 5 s after a read (`account.TestKnownIssueANewKeyUnderAnOldIDIsRefusedJustAfterARead`). Waiting then too would hold up every forged JWT.

**Test.** `account.TestAKeyThatChangesJustAfterAReadSignsNobodyOut`. It took over the bound on reads from `TestKeysFollowTheProvider`, which had required the early 401.

**Cost.** A JWT under an unknown key may wait 5 s for its reply, and its phone may ask the other issuers meanwhile.

**Since then.** [Fixed](reused-key-id-signs-out.md).
