# Behind a bought relay, a paused gateway failed prepared photos

**Found by** an independent test of [an earlier fix](photo-stuck-behind-bought-relay.md), by a model. Script: `prepared-photo-held-behind-bought-relay`.

**How it showed.** That fix missed a photo which `PrepareChat` had sent: 3 and 4 of 24 failed at their deadline.

**Cause.** The question's stand-in for that upload gave signs of its own.

**Fix.** At a stock relay it now has the real upload's progress, and no signs.

**Test.** `TestAPreparedPhotoThatIsStuckBehindAStockRelayGoesAnotherWay`.
