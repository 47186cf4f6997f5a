# One long-absent phone stopped every other

**Found by** an independent test of the public ports, by a model. Scripts: `absent-phone-stalls-relays`, `old-phone-stalls-relays`, `absent-phone-shuts-nginx`.

**How it showed.** A phone over 65,536 entries behind needs a tile that a mirror no longer holds. With the log paused, three such phones blocked all nine links of three relays, and other phones waited 4 s or failed.
A stranger could do it with the log well, by keeping the mirror's four fetches busy with entry bundles. Behind the shipped nginx file, one such phone got every gateway marked as down for 10 s.

**Cause.** A relay takes the view when the gateway's first bytes come, so that it is as fresh as can be. That ran on the link's reader, and building a view could wait 10 s for a tile.

**Fix.** A view is built in two ways that share their code. `HeldView` uses memory alone, and is all that the link's reader may call. `View` may fetch, and runs on the request's own goroutine before forwarding.
It waits 0.6 s in all, under nginx's second, while the fetch goes on and leaves the tile for the next try. Monitors fetch in a lane of their own.

**Not done.** A second nginx upstream with `max_fails=0` would also have worked, but only for those who edit their file, and a gateway that is silent for a second should be marked.

**Tests.** `front.TestTheReaderOfAGatewaysLinkNeverWaitsForTheLog`, `mirror.TestALongAbsentPhoneWaitsForNoTile`.

**Costs.** One more look into the cache of views for a request that asks for one. If the log takes over 0.6 s to give a tile, a long-absent phone has to ask again.

**See also** [long-refusal-wedges-relay](long-refusal-wedges-relay.md).
