# A full disk burnt the day's quota

**Found by** an independent test of the phone's side, by a model. Script: `full-disk-burns-quota`.

**How it showed.** With `Prepare` on each keystroke, 2,000 tokens were signed for under 50 questions.

**Cause.** A batch that could not be saved was dropped, and the next call bought another.

**Fix.** The batch stays in memory, and none is bought until it is saved. It is kept only if a read shows that the failed save did not store it, so no token enters the wallet twice.

**Tests.** `TestAFullDiskCostsOneBatch`.

**See also** [full-disk-burns-a-batch-each-run](full-disk-burns-a-batch-each-run.md).
