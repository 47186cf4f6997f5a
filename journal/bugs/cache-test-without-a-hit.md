# One seed of the prompt cache's test had no hit

**Found by** a model, reading [the journal](../prompt-cache.md).

**How it showed.** `model.TestNoChatMeetsAnothersSlotWhateverFailsOrIsCancelled` once saw no turn reuse its chat. Its own six seeds did not repeat that in 2,532 plays on one core with eight threads: the fewest hits were 4.
Of seeds 0 to 1,499, six had no hit: 32, 612, 784, 863, 1316 and 1324. Under none did a chat meet another's prompt.

**Cause.** We traced seed 32. Within a second, before any chat's second turn, the stand-in hangs a request in each of its three slots for three minutes. The node's test then gets no slot, and the node rightly turns questions away. The phones use up their turns on those quick failures.

**Fix.** None is due in the node, and the test is unchanged.
