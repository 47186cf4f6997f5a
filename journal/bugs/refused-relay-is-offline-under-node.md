# Under Node.js a relay that refused connections counted as no network

**Found by** CI, in the table of cases that every client must pass.

**How it showed.** The npm package said `offline` where every other client says `unavailable`.

**Cause.** A rejected promise reached Go as text, so the client could not see that the connection was refused.

**Fix.** `ECONNREFUSED` crosses as that error.

**Tests.** `interop.TestEveryClientPassesTheSameCases/node/no_relay`.
