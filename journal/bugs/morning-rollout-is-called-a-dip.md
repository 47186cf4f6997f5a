# The monitor accused a rollout that ran into the morning

**Found by** an independent test, by a model.

**How it showed.** One of four night seats was restarting as the day shift began. The alert said "fell to 3 live seats of 12, against a floor of 8". The page also drew the whole night under the day's floor.

**Cause.** A dip kept its least count from one shift, and was judged by the roster of the next. The chart had only the present floor.

**Fix.** A dip keeps the roster and the floor of its worst moment, and the chart keeps each manifest's floor. The same test saw `RolloutStalled` fire after an hour, where it says half of one: its rule counted that time twice.

**Tests.** `TestARolloutThatRunsIntoTheMorningIsNoAlert`, and the rule's case in `deploy/controller_test.yml`.
