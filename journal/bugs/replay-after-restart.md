# A restarted relay forwarded a copied first flight

**Found by** a reading of the design, and then shown on real processes by an independent test of the public ports under stress, by a model. Script: `known-j22-replay-after-restart`.

**How it showed.** A phone's first flight, sent again after the relay's restart, was forwarded.

**Cause.** The relay got its ticket keys back from its peers, but not the record of the tickets that it had taken. Apart from that, it kept the `url` that it started with. One that started alone, with none, and was then given peers, acted on early data that named any of them.

**Fix.** Under a key that it got from a peer, a relay takes no ticket that was issued before its own start. Storing the record was rejected: it would put a write before each first flight, and a trace of each visit on the disk. The `url` follows the config, ahead of the peers.

**Test.** `tickets.TestRelaysAgreeOnKeysAndOneThatRestartsGetsThem`. `hop.TestARelayThatIsGivenItsURLTrustsOnlyEarlyDataThatNamesIt` shows the change of `url`.

**Costs, and what is left.** After a relay's start, each older ticket that is offered to it costs its phone a full handshake.

**See also** [wrong-clock-replays-first-flight](wrong-clock-replays-first-flight.md).
