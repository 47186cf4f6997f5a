# A full disk burnt the day's quota

**Found by** an independent test of the phone's side, by a model.

**How it showed.** With `Prepare` on each keystroke, 2,000 tokens were signed for under 50 questions.

**Cause.** A batch that could not be saved was dropped, and the next call bought another.

**Fix.** The batch stays in memory, and none is bought until it is saved. It is kept only if a read shows that the failed save did not store it, so no token enters the wallet twice.

A program that ends after each question, as `blindlot ask` does, still lost a batch at each run. So the wallet is now first saved with blanks of the batch's size, which every release drops as tokens that it cannot read.
A separate file as the test of room would not do: a folder's state is overwritten in place, and often fits on a disk that takes no new file.
The blanks were first saved before the account was asked for. The drill's phones took them for tokens and refused the account, so no drill could start.

**Tests.** `TestAFullDiskCostsOneBatch`, `TestAFullDiskCostsAProgramThatEndsEachTimeNothing`.

**Cost.** One more save before each batch.
