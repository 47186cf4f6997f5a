# A wrong clock let a relay forward a copied first flight

**Found by** an independent check of clients' records under faults, by a model. Script: `wrong-clock-replays-first-flight`.

**How it showed.** A relay whose clock was an hour ahead for 2 s forgot its keys with their records, and got the keys back from its peers.
One that restarted a minute behind took older tickets for new ones. Each forwarded a copied flight.

**Cause.** [The earlier fix](replay-after-restart.md) compared a ticket's time with the relay's own start, by wall clocks.

**Fix.** No clock decides it now. A ticket holds its issuer's run and a rising number, and an exchange of keys gives the sender's last. Under a key that it did not make,
a relay takes only tickets that were numbered after it first heard of their run with that key in hand.

**Test.** `tickets.TestNoWrongClockLetsARelayTakeATicketAgain` shows both cases.

**Costs.** A ticket has 16 bytes more. One from a relay that this one has not met, or of another release, costs a full handshake.
