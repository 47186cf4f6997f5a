# A gateway could send an app with its own storage to an issuer

**Found by** a review of the promises, by a model.

**How it showed.** A gateway refused three tokens of a question. The phone went to an issuer, under its account, and the question was then answered, so nobody noticed.

**Cause.** Only a folder can show that it is no backup, and the wallet took "cannot tell" for "may be restored".

**Fix.** The wallet needs a sign of a restore. For an app's own storage that is the missing `stamp`, which already empties the redraws. Otherwise a question must fail first, as with a folder.

**Cost.** An app's own storage that is restored with its `stamp`, against the manual, fails one question if all its tokens are spent. The phone sees the same as when a gateway lies, so no rule can spare the one and stop the other.
A gateway can still cause one visit a day by failing a question in sight of the user, and an empty wallet still has to wait for an issuer.

**Tests.** `scenario.TestAGatewayCannotSendAnAppWithItsOwnStorageToAnIssuer`. The first case of `TestTokens` asked that a restore with no trace fail nothing, which is this bug. It now leaves the stamp behind, and `TestAnAppsOwnStorageThatIsRestoredWithItsStampFailsOneQuestion` has the other half.
