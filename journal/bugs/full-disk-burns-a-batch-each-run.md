# On a full disk, each run of `blindlot ask` lost a batch

**Found by** a model, as what the fix of [full-disk-burns-quota](full-disk-burns-quota.md) had left.

**How it showed.** A program that ends after each question, as `blindlot ask` does, still lost a batch at each run.

**Cause.** The batch that could not be saved was kept only in memory.

**Fix.** The wallet is now first saved with blanks of the batch's size, which every release drops as tokens that it cannot read.
A separate file as the test of room would not do: a folder's state is overwritten in place, and often fits on a disk that takes no new file.
The blanks were first saved before the account was asked for. The drill's phones took them for tokens and refused the account, so no drill could start.

**Test.** `TestAFullDiskCostsAProgramThatEndsEachTimeNothing`.

**Cost.** One more save before each batch.
