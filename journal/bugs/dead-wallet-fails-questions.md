# A wallet of dead tokens failed question after question

**Found by** independent tests of the ledger and of upgrades, by a model.

**How it showed.** After a void epoch had been rotated, 30 of 30 questions failed. So did the first ones of a phone that was restored from a backup.

**Cause.** The wallet gave its oldest tokens first, kept them all, and did not refill while it held them.

**Fix.** After a refusal a question takes the newest token. If all have been refused, its last try buys an ordinary batch, with the random pauses of an empty wallet.
Dropping the wallet was the other choice, and would let a gateway empty it. No token is dropped, so the dead ones go one to a question.

That first let any gateway cause a visit to an issuer, unnoticed, once an hour and at every run of `blindlot ask`. A review of the promises found it.
The visit now needs a reason that no gateway gives: the key has changed, or the storage may be a backup, or a question has failed. The limit is stored, and is once a day under one key.
A folder shows a restore by the inode of a file that each batch rewrites. The stamp that guards the redraws would not do: a gateway can change it, by causing a redraw.

**What is left.** An app's own `Storage` shows no restore, so there a dead wallet and a gateway that lies look the same. Either the question fails or the gateway causes a visit.
It causes the visit, at most once a day under one key (`TestKnownIssueAGatewayCanSendAnAppWithItsOwnStorageToAnIssuer`).

**Tests.** `TestTokens`, `TestRefusalsRenewAWalletSeldom`, `TestAGatewayCannotSendAPhoneToAnIssuerUnnoticed`, `TestARestoredFolderFailsNoQuestionAndAnUnseenRestoreOne`.

**Cost.** The first question waits up to 4 s more, and later ones a round trip more until the dead tokens are gone. A folder takes two more small saves for each batch. One whose whole file system went back fails one question.
