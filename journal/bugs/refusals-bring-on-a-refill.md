# Refusals bring on a light user's next refill

**Found by** an independent review of changed tests, by a model. **It is not fixed.**

**How it showed.** `TestRefusalsRenewAWalletSeldom` had been given a heavy user's batches, of 64, when `5727ac5` made it fail. With its first batches, of 8, it passed 100 runs of 100 before that commit, and fails 31 after it.
A phone that held 60 tokens went to an issuer twice while a gateway refused five questions.

**Cause.** That commit cured a restored wallet: after a renewal, the older tokens are doubted, and no refill waits for them to be used. But a refusal makes the phone try its newest token.
So further refusals use up the small new batch, the wallet counts as low, and an ordinary refill falls due. Its time is random, so the gateway does not choose it, but it does bring it about.

**What to try.** Count a refused token of the new batch as evidence that the gateway refuses everything, and lift the doubt from the older ones.
Undoing `5727ac5` would bring back failed questions after a restore, which is worse.

**Test.** `TestKnownIssueRefusalsSendALightUserToAnIssuerAgain` is the first version of that test, on 60 phones.
