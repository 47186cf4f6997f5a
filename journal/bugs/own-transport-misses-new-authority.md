# An app's own transport never learnt of a new TLS authority

**Found by** an independent test of the operator's procedures, by a model.

**How it showed.** An app that used `Config.NewTransport` had seen the trust root with the relays' new authority, and still failed every question once that was activated.

**Cause.** That transport holds the shipped authorities, and only the default one was made again for a successor.

**Fix.** If the app's transport is an `http.Transport` that trusts the shipped authorities, the client uses a copy that trusts the successor's. Verifying
in a callback would also serve a transport that the app has wrapped, but needs `InsecureSkipVerify`, which an app's next change could make real.

**Not fixed:** a wrapped transport keeps the authorities that the app gave it.

**Tests.** `TestAnAppsOwnTransportFollowsTheTrustRootsAuthorities`.

**Cost.** None.
