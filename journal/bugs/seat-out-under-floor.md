# `seat out` neither refused nor returned

**Found by** an independent test of the log and the controller, by a model. Script: `seat-out-under-floor`.

**How it showed.** With three seats of ten dead, `seat out 1,2` said that phones now refuse every question, which was false, and waited with no end.

**Cause.** The check counted dead seats as in service. The effect did not count held seats that the floor keeps live.

**Fix.** The order is refused unless the well seats that are left fill the floor. Holding out seats that are out already is still allowed. If seats die afterwards, the command says what it waits for, and it exits 1 if another order returns its seats. `--now` also ends a drain that has begun.

**Test.** `plan.TestSeatOutRefusesWhenTooFewAreWell`, `TestSeatOutNowSkipsADrainThatHasBegun`.
