# A photo that took all the memory ended four nodes

**Found by** an independent test of the node and its connectors, by a model. Script: `out-of-memory-ends-many-nodes`.

**How it showed.** A photo of 200 megapixels ended four nodes in turn.

**Cause.** SIGKILL, which is also the answer to too much memory, counted as from outside, and the node was ended before it could blame any.

**Fix.** After a kill the platform tells the node, which then blames only a photo of over 32 megapixels. The kernel's count of kills was not used, since killers in user space do not raise it.
That missed the lighter of two heavy photos, and a usual photo on a server with little memory. All heavy photos are held back. If the kernel's count of kills for memory has just risen, so is a photo of any size; a killer in user space still gets the rule of 32 megapixels. That count was tested from a file, and not with a real kill.

**Cost.** One more message from platform to node. A node says that it knows it, and an older one is ended at once, as before.

**Test.** `model.TestEveryQuestionThatMayHaveEndedTheServerGoesToNoSecondNode`, `platform.TestOnlyAFreshKillIsPutDownToMemory`.
