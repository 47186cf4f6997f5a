# One wrong clock dated a new fleet's keys days ahead

**Found by** a review of the system, by a model, and shown on the real programs by an independent test. Script: `known-J27-first-manifest-wrong-clock`.

**How it showed.** The first leader's clock was three days ahead. The first token key could not be rotated for 73 hours, and quota was dated three days ahead.

**Cause.** The controller holds its clock to the witnesses', and an empty log has no cosignature.

**Fix.** The first manifest is dated by the median of a majority of the replicas' clocks, or by the earlier of two middle ones. A key that seems old is simply replaced, but a promise cannot be shortened.

**Test.** `controller.TestOneWrongClockDatesNoFirstKeyAhead`.
