# A restarted relay forwarded a copied first flight

**Found by** a reading of the design, and then shown on real processes by an independent test of the public ports under stress, by a model.

**How it showed.** A phone's first flight, sent again after the relay's restart, was forwarded.

**Cause.** The relay got its ticket keys back from its peers, but not the record of the tickets that it had taken. Apart from that, it kept the `url` that it started with. One that started alone, with none, and was then given peers, acted on early data that named any of them.

**Fix.** Under a key that it got from a peer, a relay takes no ticket that was issued before its own start. Storing the record was rejected: it would put a write before each first flight, and a trace of each visit on the disk. The `url` follows the config, ahead of the peers.

**Test.** `tickets.TestRelaysAgreeOnKeysAndOneThatRestartsGetsThem`. `hop.TestARelayThatIsGivenItsURLTrustsOnlyEarlyDataThatNamesIt` shows the change of `url`.

**Costs, and what is left.** After a relay's start, each older ticket that is offered to it costs its phone a full handshake.

## With a wrong clock

**Found by** a later independent test, by a model. A relay whose clock was an hour ahead for 2 s forgot its keys with their records, and got the keys back from its peers.
One that restarted a minute behind took older tickets for new ones. Each forwarded a copied flight.

**Fix.** No clock decides it now. A ticket holds its issuer's run and a rising number, and an exchange of keys gives the sender's last. Under a key that it did not make,
a relay takes only tickets that were numbered after it first heard of their run with that key in hand. `tickets.TestNoWrongClockLetsARelayTakeATicketAgain` shows both cases.

**Costs.** A ticket has 16 bytes more. One from a relay that this one has not met, or of another release, costs a full handshake.
