# The monitor's page counted retired seats in a rollout

**Found by** an independent test of the monitor's page in Chromium, by a model.

**How it showed.** "10 of 12 seats moved" after two were retired.

**Cause.** Every seat that had ever run counted.

**Fix.** Seats that are out, and retired or outside the roster, do not.

**Test.** `monitor.TestRetiredSeatsAreNoPartOfARollout`.
