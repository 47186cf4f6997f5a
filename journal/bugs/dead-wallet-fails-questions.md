# A wallet of dead tokens failed question after question

**Found by** independent tests of the ledger and of upgrades, by a model.

**How it showed.** After a void epoch had been rotated, 30 of 30 questions failed. So did the first ones of a phone that was restored from a backup.

**Cause.** The wallet gave its oldest tokens first, kept them all, and did not refill while it held them.

**Fix.** After a refusal a question takes the newest token. If all have been refused, its last try buys an ordinary batch, with the random pauses of an empty wallet.
Dropping the wallet was the other choice, and would let a gateway empty it. No token is dropped, so the dead ones go one to a question.

That first let any gateway cause a visit to an issuer, unnoticed, once an hour and at every run of `blindlot ask`. A review of the promises found it.
The visit now needs a reason that no gateway gives: the key has changed, or the storage may be a backup, or a question has failed. The limit is stored, and is once a day under one key.
A folder shows a restore by the inode of a file that each batch rewrites. The stamp that guards the redraws would not do: a gateway can change it, by causing a redraw.

**A second find**, by an independent test of the clients, by a model: with 126 dead tokens restored, questions 65 to 73 failed. The dead ones counted as a full wallet, so the renewal's 64 ran out with no refill.
The wallet now marks what it holds at a renewal as doubted, and counts only the rest toward a refill. So does a folder's first batch after a restore, since a mere reserve would otherwise end the sign of the restore.
Counting only after a refusal would need no stored mark, but would let a gateway time the refill. A question that has met only doubted tokens waits for a refill that is on its way, and causes none that a renewal could not.
The mark is a flag of version 4 of the state, which no release has written.
`TestRefusalsRenewAWalletSeldom` then failed 6 of 25 runs: its gateway burns the renewal's 8 tokens, so an ordinary refill fell due, as in any wallet that runs low. Its batches now have 64, and it still allows exactly one.

**What is left.** An app's own `Storage` shows no restore, so there a dead wallet and a gateway that lies look the same. Either the question fails or the gateway causes a visit.
It causes the visit, at most once a day under one key (`TestKnownIssueAGatewayCanSendAnAppWithItsOwnStorageToAnIssuer`).

**Tests.** `TestTokens`, `TestRefusalsRenewAWalletSeldom`, `TestAGatewayCannotSendAPhoneToAnIssuerUnnoticed`, `TestARestoredFolderFailsNoQuestionAndAnUnseenRestoreOne`,
`TestARestoreOfMoreThanABatchFailsNoQuestion`, `wallet.TestARestoredFolderDoubtsItsTokensThoughItBuysOnlyAReserve`.

**Cost.** The first question waits up to 4 s more, and later ones a round trip more until the dead tokens are gone. A folder takes two more small saves for each batch. One whose whole file system went back fails one question.
