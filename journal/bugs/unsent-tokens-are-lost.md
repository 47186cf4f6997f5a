# Tokens that never left the device were lost

**Found by** an independent test, by a model. Scripts: `offline-retries-burn-tokens`, `full-disk-burns-named-answers-tokens`.

**How it showed.** With no route, six tries of a chat's next turn lost six tokens. On a full disk, five named questions lost five.

**Cause.** A token counted as gone once it was sealed.

**Fix.** The gate notes when a transport first reads a message, and refuses to give any more once the request is dropped. At a call's end, a token that no transport has read goes back to the wallet.

**Tests.** `scenario.TestATokenGoesBackToTheWalletOnlyIfNoByteOfItLeft`.

**Costs.** A browser's transport reads each body at once, and a kept QUIC connection reads it before it finds no route. Those tokens are still lost.

**See also** [the design](../one-way-for-each-rule.md).
