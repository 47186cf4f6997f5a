# A question went to a release that the phone knew to be revoked

**Found by** an independent test, by a model. Scripts: `suspended-app-sends-to-revoked-release`, `photo-goes-on-to-revoked-release`.

**How it showed.** An app that was suspended between the seal and the send fetched the revoking view, and then sent its old envelope: 4 of 4. A photo on a slow link went on to a revoked node, which answered 56 s after the revocation. A chat's secret was also the same under the revoked release and the next.

**Cause.** The recipient was checked at the seal, and a flag remembered that. Parts and histories were checked against nothing.

**Fix.** The transport reads envelopes, parts and histories through one gate, which wants a view of the last 25 s that lists every release to which their keys have been sealed. The recipient is verified in the same step that makes each message. An upload fetches views as it goes. After a revocation the question starts again with a new secret and new keys for its parts, since the revoked node has the old ones. Each release gets its own secret of a chat.

**Tests.** `scenario.TestNoEnvelopeLeavesForAReleaseThatWasRevokedAfterTheSeal`, `scenario.TestASlowUploadGoesOnOnlyUnderYoungViewsThatListItsRelease`, `scenario.TestEachReleaseGetsAnotherSecretOfAChat`.

**Costs.** One view each 10 s of a long upload, which starts again if none comes for 15 s. Bytes that the kernel has already taken still leave.

**See also** [the design](../one-way-for-each-rule.md).
