# A seat with a hung platform stayed listed under a raised patch floor

**Found by** an independent test, by a model.

**How it showed.** It was still listed 45 s after an approval that phones refused it under.

**Cause.** Only a trust root told the planner that quotes were void.

**Fix.** An approval with stricter terms does too.

**Tests.** `controller.TestASilentSeatGoesOutWhenThePatchFloorRises`.
