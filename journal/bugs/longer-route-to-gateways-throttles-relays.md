# Distance was taken for a queue

**Found by** an independent test of the request path, by a model. Script: `longer-route-to-gateways-throttles-relays`. The same mistake in the gateway was a known issue.

**How it showed.** With gateways 180 ms away, half of 70 questions a second were `busy`. A gateway whose routes to its nodes grew by 150 ms refused a share of questions for ten minutes.

**Cause.** Both took all of a round trip beyond the shortest for waiting.

**Fix.** A gateway looks whether its own sockets hold unread bytes, and tells its relays. Without that word a relay counts only what exceeds 600 ms, and a gateway goes by the same fixed bound toward its nodes. The links' estimate of distance is gone. The script now fails 0 of 2,883.

**Tests.** `world.TestARelayTakesNoRouteToItsGatewaysForAQueue`, `relay.TestOnlyABackloggedGatewaysTripCountsAsWaiting` and `link.TestAGroupIsBackloggedOnlyWhileItsPeersBytesWait`.
`TestAGatewayThatIsFarFromMostNodesRefusesNoQuestion` now also demands no refusal after a route has grown within that bound, and some behind a real limit on packets.

**Costs.** A queue in the network stands up to 450 ms longer before a gateway sheds, and 600 ms longer before a relay does. So does one in a gateway of an earlier release.

**What is left.** A route of over 600 ms is still shed: `TestKnownIssueARouteOfOver600msIsTakenForAQueue`.
