# A phone whose last token lay on a stopped shard paid to leave a sound region

**Found by** an independent test, by a model.

**How it showed.** With one shard of two stopped, 1 of 16 phones that had one token each paid a redraw, and was answered in another region.

**Cause.** A call with no other token turned the shard's fault into one of the path, so that it would not go to the issuers. Faults of the path count against the region.

**Fix.** The fault stays the shard's, and says that the token is the last. The question keeps that token, and waits for the next key as its last attempt would.

**Test.** `keystories.TestAPhoneWithItsLastTokenOnAStoppedShardWaitsInItsRegionForTheNextKey`.
