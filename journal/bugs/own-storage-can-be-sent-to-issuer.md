# A gateway could send an app with its own storage to an issuer

**Found by** a review of the promises, by a model.

**How it showed.** A gateway refused three tokens of a question. The phone went to an issuer, under its account, and the question was then answered, so nobody noticed.

**Cause.** Only a folder can show that it is no backup, and the wallet took "cannot tell" for "may be restored".

**Fix.** The wallet needs a sign of a restore. For an app's own storage that is the missing `stamp`, which already empties the redraws. Otherwise a question must fail first, as with a folder.

**Cost.** An app's own storage that is restored with its `stamp`, against the manual, fails one question if all its tokens are spent. The phone sees the same as when a gateway lies, so no rule can spare the one and stop the other.
A gateway can still cause one visit a day by failing a question in sight of the user, and an empty wallet still has to wait for an issuer.

**Tests.** `scenario.TestAGatewayCannotSendAnAppWithItsOwnStorageToAnIssuer`. `TestAnAppsOwnStorageThatIsRestoredWithItsStampFailsOneQuestion` has the cost.

**A fault of that fix.** The first case of `TestTokens` then failed, and we wrongly changed the test to lose its stamp. An app that keeps the stamp out of backups still has it when it is restored on the same device,
and the stamp changed only with a redraw. So such a restore went unnoticed, and failed a question. The wallet now counts its batches and the stamp repeats the count, which takes a state of version 7 and two more saves for each batch.
The test is again as it was in `dd575e06`.
