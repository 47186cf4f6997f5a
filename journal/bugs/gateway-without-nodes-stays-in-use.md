# A gateway that reached no node stayed in use

**Found by** an independent test of a running fleet, by a model. Script: `gateway-without-nodes-stays-in-use`.

**How it showed.** It said `ready`. Relays kept using that gateway, and 3 to 7 questions in 100 paid for a move from a healthy seat.

**Cause.** A gateway did not count the seats that it reached.

**Fix.** A gateway that reaches under half of the listed seats is unready, and tells relays that it is behind. Calling it unfit would stop all questions when most of the fleet dies, and calling it stalled would let a relay end its open requests.

**Test.** `gateway.TestAGatewayMustReachHalfOfTheListedSeats`.

**What is left.** [A gateway that has just lost its nodes](gateway-without-nodes.md) needed a second fix.
