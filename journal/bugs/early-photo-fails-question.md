# An early photo made questions fail

**Found by** an independent test of the phone's side, by a model. Script: `early-photo-starves-second`.

**How it showed.** With a second photo, 6.7 MB went up for 4.5 and the deadline passed.

**Cause.** The question took its part to be the whole body, so its message seemed empty, and was hedged after 2 s.

**Fix.** The machine is told the adopted part's size.
An upload of a photo that the question does not hold is stopped, so that it takes none of the link.

**Test.** `TestAnEarlyPhotoDoesNotStarveASecond`.

**Cost.** None.

**See also** [early-photo-restarts-at-20-s](early-photo-restarts-at-20-s.md), [hedged-upload-shares-its-link](hedged-upload-shares-its-link.md).
