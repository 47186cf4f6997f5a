# A hedge and its first copy can burn their token

**Found by** a review of the design, and then shown on real processes, by a model. **It is not fixed.**

**How it showed.** With one replica of each shard down and relays stalling, 2 of 2,727 questions with `MaxAttempts` 1 ended with their token spent and no answer.

**Cause.** Two gateways spend the same token at once, and each wins one of the two votes that are left. With more attempts allowed, the question takes another token.

**What a fix needs.** The ledger's client could ask the live replicas in a fixed order while one is down, so that one spender wins both. That costs each spend
a second sync's wait in that state. Not counting the lost attempt on the phone would only hide the loss, and break `MaxAttempts`. Neither was tried.
