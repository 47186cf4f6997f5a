# Under Node.js a slow link was `offline`

**Found by** an independent test, by a model. Script: `node-offline-on-slow-link`.

**How it showed.** At a round trip of 300 ms, with no IPv6 route and names with both kinds of address, 0 of 3 questions were answered.

**Cause.** Node.js drops each address but the last after 250 ms.

**Fix.** The package looks the name up and races its addresses, and keeps earlier attempts open.

**Test.** `interop.TestNPMUnderNode`: "a slow address is awaited when a later one has no route".
