# A question that kept its seat went round only three relays

**Found by** a review of the design, and then shown on real processes, by a model. Scripts: `known-J15-only-three-relays`, `known-j15-three-relays`.

**How it showed.** 9 of 16 later turns with no redraw failed at their deadline, though one of six relays reached their seat.

**Cause.** Only the last two relays that brought a refusal were shunned, to spare the fleet handshakes when a zone is lost.

**Fix.** That holds for the 3 s in which the manifest drops a dead seat, and while it has the seat out. A seat that stays listed is reached by
most gateways, so the question then goes round every relay.

**Tests.** `TestAQuestionThatKeepsItsSeatTriesEveryRelay`. Its first version passed without the fix, since its transport kept no connections.

**Cost.** If a zone and the log are lost together, each waiting question makes about one handshake a second.
