# A leader that could not hear one region closed its sound pool

**Found by** an independent test, by a model.

**How it showed.** The log's leader alone lost its route to one region's gateways. It evicted two of five sound seats and closed the pool, and 9 of 9 questions bound to that region failed for as long as the cut lasted.

**Cause.** The judge of the seats took the leader's own deafness for the gateways' death. The watchdog handed over only to a peer that heard over twice as many gateways, and with two equal regions a peer hears exactly twice as many.

**Fix.** Gateways report to every replica, so the peers already had the second opinion.

- A replica says how many gateways have just reported to it. While a peer hears more, the leader holds silence against nobody: it closes no pool, calls no platform gone, and does not mark the fleet unheard.
- It hands over to a peer that hears even one more gateway. That comparison keeps its memory of 12 s, since a short one would pass the lead round whenever the leader is short of CPU.

Two faults of the same kind went with it. A leader that heard gateways and no platform marked the fleet unheard for the 15 s before it gave way: a platform whose node the gateways reach is now gone only after 30 s. And where all of a region's gateways stand in one zone, dead seats stayed listed for want of a second zone's word, which is now asked only where there is one.

**Left.** One gateway that claims to reach a dead majority keeps it listed. The leader sees exactly the same when that gateway is the only one that is not cut off.

**Tests.** `TestALeaderThatIsOutheardHoldsSilenceAgainstNobody`, `TestALeaderThatMissesHalfOfTheGatewaysKnowsItAndGivesWay`, `TestALeaderThatHearsOnlyGatewaysHasTimeToGiveWayBeforeItCallsTheFleetUnheard` and `TestGatewaysThatAllStandInOneZoneNeedOnlyTheLeader`. `TestWhoOuthearsWhom` now wants a leader that misses a zone to give way.
