# Refusals brought on a light user's next refill

**Found by** an independent review of changed tests, by a model.

**How it showed.** `TestRefusalsRenewAWalletSeldom` had been given a heavy user's batches, of 64, when `5727ac5` made it fail. With its first batches, of 8, it passed 100 runs of 100 before that commit, and failed 31 after it.
A phone that held 60 tokens went to an issuer twice while a gateway refused five questions.

**Cause.** That commit cured a restored wallet: after a renewal, the older tokens are doubted, and no refill waits for them to be used. But a refusal makes the phone try its newest token.
So further refusals used up the small new batch, the wallet counted as low, and an ordinary refill fell due. Its time is random, so the gateway did not choose it, but it did bring it about.

**Fix.** A question that reaches its last try with the new batch's tokens refused too, and may not renew, ends the doubt: that gateway refuses old and new alike. The wallet counts as full again.

**Weighed and dropped.**

| Way | Why not |
|---|---|
| End the doubt at the first refusal of a new token | A gateway that dies after a spend causes one honestly, and a restored wallet would then fail questions as before `5727ac5`. It takes two in one question now |
| Go back to doubted tokens once a new one is refused | Refused tokens count as use, so the batch grows to 16, and the 8 new ones are half of it |

**What is left.** A gateway that refuses just the doubted tokens looks exactly like a restored wallet, and gets the refills that one needs. It can double their pace by refusing one new token in each question, as it can quadruple any wallet's.

**Tests.** `TestRefusalsRenewAWalletSeldom` has its first case again, and one whose app runs until any refill is due, which failed 20 runs of 20 without the fix.
`TestARestoreOfMoreThanABatchFailsNoQuestion` has a case in which one fresh token is refused.
