# A pause of 2 s lost every answer that had not reached its app

**Found by** an independent test, by a model. Scripts: `short-pause-loses-unstreamed-answer`, `short-pause-replaces-named-answer`, `change-of-network-runs-answer-again`, `dropped-packets-hold-recall-for-a-minute`.

**How it showed.** A node's pause of 2 s lost 9 of 9 whole answers and 7 of 7 recalls, and no stream. A change of network just after the question ran 9 of 18 again. One gateway's `not-held` ended a recall. With no signal, a recall waited 60 s.

**Cause.** Only an answer that the app had part of waited for its node. Before the first chunk, the wait between copies grew to 8 s, which is when a node stops an answer.

**Fix.** One rule covers any answer that a node may hold: one with a chunk, one whose envelope has left and was not refused unspent, and an earlier call's. It is resumed in a hurry, and its seat is left only after 6.5 to 8 s.

**Tests.** `scenario.TestAnAnswerThatTheAppHasNoneOfOutlivesAPauseOfItsNode`, `scenario.TestAnAnswerWithNoChunkYetOutlivesALossOfSignal`, `scenario.TestOneGatewaysWordEndsNoRecall`, `scenario.TestARecallThatHearsNothingGivesUpAsAnyCallDoes`, `scenario.TestARetryWithAShortDeadlineLeavesADeadSeat`.

**Costs.** Such a question leaves a dead seat after 6.5 to 8 s, where it took about 1 s. A refusal that leaves the token unspent moves it as fast as before.

**See also** [the design](../one-way-for-each-rule.md).
