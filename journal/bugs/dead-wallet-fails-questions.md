# A wallet of dead tokens failed question after question

**Found by** independent tests of the ledger and of upgrades, by a model. Scripts: `void-outlasts-rotation`, `restored-wallet-fails`.

**How it showed.** After a void epoch had been rotated, 30 of 30 questions failed. So did the first ones of a phone that was restored from a backup.

**Cause.** The wallet gave its oldest tokens first, kept them all, and did not refill while it held them.

**Fix.** After a refusal a question takes the newest token. If all have been refused, its last try buys an ordinary batch, with the random pauses of an empty wallet.
Dropping the wallet was the other choice, and would let a gateway empty it. No token is dropped, so the dead ones go one to a question.

**Tests.** `TestTokens`.

**Cost.** The first question waits up to 4 s more, and later ones a round trip more until the dead tokens are gone.

**See also** [gateway-sends-phone-to-issuer](gateway-sends-phone-to-issuer.md), [restored-wallet-fails-later](restored-wallet-fails-later.md).
