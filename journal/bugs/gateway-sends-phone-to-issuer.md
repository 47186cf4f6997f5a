# Any gateway could send a phone to an issuer

**Found by** a review of the promises, by a model. It was a regression from the fix of [dead-wallet-fails-questions](dead-wallet-fails-questions.md).

**How it showed.** A gateway could cause a visit to an issuer, unnoticed, once an hour and at every run of `blindlot ask`.

**Cause.** Refusals of a question's tokens were reason enough to buy a batch.

**Fix.** The visit now needs a reason that no gateway gives: the key has changed, or the storage may be a backup, or a question has failed. The limit is stored, and is once a day under one key.
A folder shows a restore by the inode of a file that each batch rewrites. The stamp that guards the redraws would not do: a gateway can change it, by causing a redraw.

**What was left.** An app's own `Storage` always counted as a possible backup. [That has ended too](own-storage-can-be-sent-to-issuer.md).

**Test.** `TestRefusalsRenewAWalletSeldom`, `TestAGatewayCannotSendAPhoneToAnIssuerUnnoticed`, `TestARestoredFolderFailsNoQuestionAndAnUnseenRestoreOne`.

**Cost.** A folder takes two more small saves for each batch. One whose whole file system went back fails one question.
