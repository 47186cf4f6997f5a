# Relays that outlived their region lured phones back until their redraws were gone

**Found by** an independent test, by a model.

**How it showed.** A region's gateways and nodes died, and its relays did not. Every 35 s each phone drew a dead seat and paid to leave, and after 145 s every question failed.

**Cause.** Any good view ended a region's loss, and a relay needs no gateway to give one.

**Fix.** A lost region's view is followed by a request for room, which names no seat. Only a gateway's reply ends the loss.

**A fault of that fix.** The gateway's reply stopped further probes, and yet did not count against `offline`. The simulation found that four times, first with seed 7010427. It counts now.

A gateway that answered beside dead nodes still ended the loss, until its reply came to [say that the pool is down](../stranded-phones.md).

**Tests.** `scenario.TestRelaysThatOutliveTheirGatewaysLureNoPhoneBack`. The simulation has the fault too, but no rule against a *free* draw in such a region.
