# A trust root could strand one region's apps

**Found by** an independent test, by a model.

**How it showed.** A version gave the second region only relays that nobody could reach. An app that allowed only that region said `offline` for good.

**Cause.** The draft was content with one view from any source.

**Fix.** It also demands a view from each region whose sources or TLS authorities change. A region that is down and unchanged holds up no root, which may be urgent, and a new one has no apps yet.

**Tests.** `e2e.TestAFleetGainsARegionAndAcceptsEachTokenOnce`.
