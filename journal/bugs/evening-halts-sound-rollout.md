# Stopping machines in the evening halted a sound rollout

**Found by** an independent test, by a model. Script: `evening-halts-sound-rollout`.

**How it showed.** The autoscaler stopped the machines in `may_stop`, and the release "failed on 4 of the 5 seats".

**Cause.** Silence was excused only on seats that were held out. Seats off shift also counted as about to return, which held the next drain back for two minutes.

**Fix.** A seat that leaves the roster during a rollout is excused, unless its node has just exited. Every count is of the shift's own seats.

**Tests.** `plan.TestPoolsAndShiftsUnderRandomOrders` fails if a sound rollout halts with no fault.
