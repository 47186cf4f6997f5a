# A gateway that had just lost its nodes cost redraws

**Found by** an independent test of a running fleet, by a model. It is what [the first fix](gateway-without-nodes-stays-in-use.md) left.

**How it showed.** One gateway was cut off from every platform, and two relays used it. One question of 1,141 paid to move from a healthy seat. It depends on chance: another run had none.

**Cause.** A gateway learnt of each link only when it next used or probed it, so its first refusals came before it knew that it was cut off. A phone that tried a second relay met the same gateway.
While the log was down every gateway was behind, so relays could not tell this one from the rest at all.

**Fix.** A ping that is 50 ms late brings a roll call of the quiet links. Once over half are overdue the gateway tells its relays, by a flag of its own, 100 ms before it gives up a stream.
The phone's second try then meets another gateway.

**Rejected.** Such a gateway could say `unavailable` in place of `seat-unavailable`. But when most of the fleet has really died all gateways would say that, and no phone would move to a live seat.

**Tests.** `link.TestAWatcherThatIsCutOffKnowsItBeforeItGivesUpAStream` and `relay.TestGatewaysThatMayLackANodeAreUsedLast`.

**Costs, and what is left.** At most one more ping a second on each quiet link, while some node is late. A cut within a second of a roll call is found up to that much later.
A relay that only forwards reads no notices.
