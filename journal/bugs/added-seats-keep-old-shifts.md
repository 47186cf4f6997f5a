# Seats that were added to a pool with shifts did not serve

**Found by** an independent test, by a model.

**How it showed.** A pool of six grew to nine, and only six served by day.

**Cause.** The schedule holds numbers of seats, and a change of the roster left them as they were.

**Fix.** `drafting.SetRoster` gives the new size to the hours in which the whole roster served. Drafts and amendments both use it.

**Tests.** `api.TestAddedSeatsServeWhenTheWholeRosterDoes`.
