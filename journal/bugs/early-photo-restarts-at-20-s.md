# An early photo's upload started again at 20 s

**Found by** an independent test of the phone's side, by a model. Script: `early-photo-restarts-at-20-s`.

**How it showed.** An upload that needed over 20 s started again from its first byte.

**Cause.** The upload that the question joined still ended with the preparation's 20 s.

**Fix.** An adopted upload lasts as long as the question needs it, and `Close` neither stops it nor waits for it.

**Test.** `TestAnEarlyPhotoIsNotSentAgainAfter20Seconds`.
