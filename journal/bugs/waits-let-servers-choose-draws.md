# Servers chose which prepared draws were used

**Found by** an independent test, by a model. Scripts: `wait-for-room-lets-servers-keep-draw`, `senders-second-request-lets-servers-keep-draw`, `change-of-shift-lets-servers-drop-draw`.

**How it showed.** By holding a question at its request for room, or one of a sender's two requests, relays kept 12 of 12 draws that they liked and 2 of 24 others. At a change of shift they kept 42 of 42, and 15 of 38.

**Cause.** A wait was stored only if the view was old or the wallet empty, and a sender's requests shared one time of starting. At a change of shift, the time in the servers' own view decided whether a held draw was dropped.

**Fix.** Every question stores its own wait, from its claim to its end, in writes that it makes anyway. A held draw that is off shift by the phone's clock is dropped under any fresh view.

**Tests.** `scenario.TestEachCallThatWaitsPinsAnotherProcesssDraw`, `scenario.TestTheAgeOfAViewDoesNotDecideADrawAtAChangeOfShift`.

**Costs.** 8 bytes of the state for each call in flight.

**See also** [the design](../one-way-for-each-rule.md).
