# Retiring the operator's TLS authority evicted sound seats

**Found by** an independent test, by a model. **It is narrowed, and not closed.**

**How it showed.** Within 20 s of the last step of a TLS rotation, 4 of 12 seats were evicted, down to the floor. No question failed, and 13 or 14 of some 2,000 paid a redraw.

**Cause, by reading.** Each end closes a connection of a retired authority at its next check, every 15 s from the connection's start. All gateways link to a node as it starts, so they all lost it in the same instant.
Each then waited about 250 ms before it dialled again, and two of three reports without the seat evict it.

**Fix.** A connection's first check comes at a random time. A gateway dials again after 20 ms if the link that ended had lasted over a second.

**Tests.** `mtls.TestConnectionsThatBeganTogetherAreNotCutOffTogether` and `gateway.TestAGatewayDialsAtOnceWhenALinkThatHasLastedEnds`. Two runs on real processes then evicted 1 seat and none.

**What is left.** Two gateways can still lack a seat at once, by chance. We did not confirm that this caused the one eviction. To end it, a gateway would have to make its new link before the old one is closed.
`gateway.TestKnownIssueASoundSeatIsJudgedDownWhileTwoGatewaysLinkAgain` closes two gateways' links 5 ms before they look at their seats, and the controller's table then judges the seat down. With one link closed it does not.

A seat that shares its machine is now [spared](../credit-and-pairs.md#evictions) for 2 s, so only one that is alone on its machine is still judged down.
