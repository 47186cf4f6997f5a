# A closed client bought tokens

**Found by** an independent test of the clients, by a model. Script: `closed-client-buys-tokens`.

**How it showed.** After `close`, `refill` opened connections and sent the JWT.

**Cause.** Only questions checked whether the client was closed.

**Fix.** Refreshes and refills check too, in the routine that they share.

**Test.** `scenario.TestAClosedClientCallsNoServer`.
