# An app's own transport never learnt of a new TLS authority

**Found by** an independent test of the operator's procedures, by a model.

**How it showed.** An app that used `Config.NewTransport` had seen the trust root with the relays' new authority, and still failed every question once that was activated.

**Cause.** That transport holds the shipped authorities, and only the default one was made again for a successor.

**Fix.** If the app's transport is an `http.Transport` that trusts the shipped authorities, the client uses a copy that trusts the successor's. Verifying
in a callback would also serve a transport that the app has wrapped, but needs `InsecureSkipVerify`, which an app's next change could make real.

A wrapper hides the transport, so the client cannot copy it. `NewTransport` therefore registers a handler for `https`, which sees each request first. The request's context carries
the way to the right copy, and without one the handler steps aside.

**What is left.** `Clone` drops that handler, so an app that wraps a clone keeps the authorities that it gave it. So does a wrapper that replaces the request's context.
`TestKnownIssueAWrappedCloneOfTheTransportMissesANewAuthority` shows it. We went through all that `Clone` keeps, and found no safe way. The pool of authorities is shared, but cannot be changed during a handshake.
`Proxy` and `DialContext` are what the app came to replace, and `DialTLSContext` would pass over them. A callback that verifies would ignore an app's own `RootCAs`, and be lost to one that sets its own.

**Tests.** `TestAnAppsOwnTransportFollowsTheTrustRootsAuthorities`, as it is, cloned and wrapped.

**Cost.** net/http cannot turn on HTTP/2 for a transport with such a handler. `NewTransport` has it off, and relays prefer HTTP/1.1.
