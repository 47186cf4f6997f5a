# A pause of the log in a zone's outage stopped a proxy

**Found by** an independent test of the phone, by a model. It was a regression from the fix of [victim-held-at-floor](victim-held-at-floor.md). Script: `log-pause-in-zone-outage-ends-proxy`.

**How it showed.** With a zone lost, a pause of 50 s in the log had a proxy refuse 73 of 200 chats, and all of them afterwards, against promise L8.

**Cause.** No payment covered a draw from a stale view, even if all relays agreed that it was the newest.

**Fix.** That exception was undone, since [it stopped no attacker](false-date-holds-victim-at-floor.md) either.

**Test.** `TestABusyDeviceGoesOnWhenTheLogPausesInALostZone`.
