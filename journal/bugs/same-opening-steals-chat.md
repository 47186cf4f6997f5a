# A second chat with the same opening took the first from its seat

**Found by** an independent test of the phone's side, by a model. Script: `same-opening-steals-chat`.

**How it showed.** When the app was killed during a second chat with the same opening,
the first chat's next turn went to the second's seat, and the second's retry drew again.

**Cause.** The mark of a turn with no recorded end weighed as much as an exact answer, and the newer chat won.

**Fix.** An exact answer beats an open mark, unless its chat has already gone on from there.
That alone would let a seat that once gave a common answer take the chat whose stream a gateway keeps open. So the client records what the app has read of an open stream before it matches a later turn.

**Test.** `draw.TestAChatThatBrokeOffTakesNoOtherThatOpenedAlike`. `draw.TestAChatIsKnownWhileItsAnswerHasNoRecordedEnd` asserted the old order, and was split into an open stream and a dead process.
