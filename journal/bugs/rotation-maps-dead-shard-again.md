# A rotation mapped a dead shard again

**Found by** an independent test, by a model.

**How it showed.** One shard of two was dead and left out, and the other paused for 6 s as the key rotated. The new key lay on both, a second key followed, and 0 of 20 tokens of the sound shard stayed good.

**Cause.** No shard was left out while most looked unsound, not even one that was out already.

**Fix.** A shard that lacks the key in use gets the next only if it is sound, or if its region would have no other. A plain rotation also waits out such a pause.

**Test.** `controller.TestAShardThatIsLeftOutStaysOutThoughTheOthersPauseAsTheKeyChanges`.
