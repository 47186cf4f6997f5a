# Redraws were spent where no other seat could help

**Found by** independent tests, by a model, and by the [phone's simulation](../phone-simulation.md).

**How it showed.** While the app's own sign-in was down for 25 s, five questions spent 20 of 20 redraws. After a change of shift, 3 of 16 new chats paid and 4 failed. In a cold start, a question at an evicted seat paid for another dead one.

**Cause.** Every failure to get a token counted against the region. A pinned draw outlived its seat's shift. A question asked a gateway before it left a barred seat only if it had met overload.

**Fix.**

- Only requests to issuers count as misses. A failed sign-in raises no alarm unless the question has been sealed.
- No move is paid into a region that is lost, that the call has left, or that has not answered a probe. The simulation found a chat that waited ten minutes, and then paid to move into a silent one.
- A held draw is dropped if its seat is off shift by the phone's clock and by the witnesses'. Either alone would let whoever sets that clock drop a draw that they have seen.
- A question asks a gateway before it pays to leave a barred seat for another of a pool at its floor, which may list dead seats, or with its last redraw.

The simulation then showed that an old preparation could stand in for that request, with the bundle that the question already had. It no longer does.

An independent test, by a model, found two faults in this fix. A sign-in that never returned still raised the alarm, so the refiller now says whether it waits for one.
And on a slow link no probe returned within its 3 s, so a chat could not leave a closed pool. A probe now has six round trips.

**Cost.** One round trip before such a move, and before any into another region.

**Test.** `simulation.TestNoPhoneIsStrandedWhileASoundSeatCouldAnswer`, `scenario.TestASilentSignInRaisesNoAlarm` and `scenario.TestAChatOnASlowLinkLeavesAClosedPoolForAnotherRegion`.
