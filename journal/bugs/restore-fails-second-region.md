# After a restore, questions for two regions at once fail one

**Found by** an independent test, by a model.

**How it showed.** A device's folder was put back from a backup, and two questions came together for models in two regions. One failed with a spent token, on each of 24 devices. In turn, both were answered.

**Cause.** The first purchase casts doubt on every region's tokens, and uses up the day's renewal. The other question had taken its first token before that, which showed in two ways.
No refill had been scheduled for it to wait for. And if its last refused token had left the wallet before the doubt too, it took that for a good one, and ended the doubt.

**Fix.** The last try looks at the stored wallet, and not only at the refused token. If all of its region's tokens have come to be doubted since the question began, it schedules the refill that the question would have scheduled, once.
The storage carries that news, so it works for two processes too.

**What a gateway gains.** It can delay that one refill along with its refusals. The refill was due within 4 s of the region's next question, which the gateway sees anyway.

**Not taken.** Doubting the wallet as soon as the storage shows a restore would spare the race. It would also buy a batch at each start of an app whose storage keeps no stamp.

**Tests.** `scenario.TestARestoredFolderFailsNeitherOfTwoQuestionsForTwoRegionsAtOnce` holds each of the three refusals in turn. `wallet.TestADoubtThatComesDuringAQuestionSendsItToAnIssuerOnce` has the bound.
