# A restored wallet failed questions once its new batch was used

**Found by** an independent test of the clients, by a model. Script: `restored-wallet-fails-later`.

**How it showed.** With 126 dead tokens restored, questions 65 to 73 failed.

**Cause.** The dead ones counted as a full wallet, so the renewal's 64 ran out with no refill.

**Fix.** The wallet now marks what it holds at a renewal as doubted, and counts only the rest toward a refill. So does a folder's first batch after a restore, since a mere reserve would otherwise end the sign of the restore.
Counting only after a refusal would need no stored mark, but would let a gateway time the refill. A question that has met only doubted tokens waits for a refill that is on its way, and causes none that a renewal could not.
The mark is a flag of version 4 of the state, which no release has written.
`TestRefusalsRenewAWalletSeldom` then failed 6 of 25 runs: its gateway burns the renewal's 8 tokens, so an ordinary refill fell due, as in any wallet that runs low. Its batches now have 64, and it still allows exactly one. That hid [a regression](refusals-bring-on-a-refill.md).

**Test.** `TestARestoreOfMoreThanABatchFailsNoQuestion`, `wallet.TestARestoredFolderDoubtsItsTokensThoughItBuysOnlyAReserve`.
