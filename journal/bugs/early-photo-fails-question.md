# An early photo made questions fail

**Found by** an independent test of the phone's side, by a model.

**How it showed.** With a second photo, 6.7 MB went up for 4.5 and the deadline passed. An upload that needed over 20 s started again from its first byte.

**Cause.** The question took its part to be the whole body, so its message seemed empty, and was hedged after 2 s. And the upload that it joined
still ended with the preparation's 20 s.

**Fix.** The machine is told the adopted part's size. An adopted upload lasts as long as the question needs it, and `Close` neither stops it nor waits for it.
An upload of a photo that the question does not hold is stopped, so that it takes none of the link.

With that alone, 3 of 5 questions still failed on a real 1 Mbit/s link. A trace showed a third cause, which needs no preparation: the relay's first heartbeat
came late, the part was hedged, and both copies then shared the link to their end. Of two copies that are both alive, only the one that is further on goes on.

**Tests.** `TestAnUploadThatWasDoubtedInErrorDoesNotShareItsLink`, `TestAnEarlyPhotoDoesNotStarveASecond` and `TestAnEarlyPhotoIsNotSentAgainAfter20Seconds`.

**Cost.** None.
