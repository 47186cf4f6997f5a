# A true refusal just after midnight left Status at the whole quota

**Found by** the author of [an earlier fix](midnight-empties-status.md), who left it.

**How it showed.** Another device had used the new day's quota. The phone got no answer, and said that 10 of 10 questions were left.

**Cause.** The phone guessed that a 429 in its first 15 minutes was about the day before.

**Fix.** Every release's 429 has a `Retry-After` that counts to the end of the issuer's day. The phone dates the refusal by that, and the guess is gone.

**Test.** `issuer.TestARefusalJustAfterMidnightCountsForTheNewDay`.
