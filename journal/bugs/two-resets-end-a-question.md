# Two resets end a question beside an idle relay

**Found by** an independent test of the fixes to relays, by a model. Script: `two-resets-end-a-question`.

**How it showed.** With two of three relays down behind balancers that reset, and a trip of 0.2 to 0.4 s, 13 of 80 questions failed as `busy` in about 1 s. `9d870d3` failed none.

**Cause.** The [fix for overload](overload-hangs.md) gives up at the second reset once a question is 0.5 s old. On such a link that is before a handshake with the good relay can end.

A simulation of the whole client then showed three more ways, all older than that fix. One dead relay could reset twice, and so bring the third reset, before the good one had spoken.
A device with several calls took the second relay's reset for every relay's, and counted each such borrowed reset. And the wait after a second reset ended a call that had under 4.5 s left, or was a `Refresh`.

**Fix.** One rule replaces the special cases. Every reset counts, late or not, and the third ends a question unless some relay may yet work: one has given the device a view during the call,
or a request is open at one that has not reset, and is young beside the time that the resets took. The resets are the only measure of the link that a cold phone has.
The refusal is still prompt, because the one wait between resets now counts from the call's start. A reset speaks only for its own relay.

**Rejected.** No wait between resets: a lone relay that restarts behind a balancer would fail every question. Trying every relay: it breaks the promise of three, and multiplies the dials in a large fleet's overload.

**Tests.** `TestResetsFailNoCallBesideARelayThatWorks` (12 of its 14 cases failed before), `TestAFleetThatResetsEndsEveryCallWithinTwoSeconds`, and `question`'s `overload.txt`.
The script that found it failed 0 of 80 questions, with three relays and with two.

**Costs, and what is left.** A question in a deep overload dials three times in place of two, and a silent relay adds about 1.2 s to its refusal.
In three quiet runs of `faults-in-overload.json` the fleet answered 11,256 to 12,041 questions, against 12,752 to 13,362 before: about 12% fewer. Some 57 to 80 of 118,000 hung, against 23 to 186.
The third dial also [kept relays behind](hedges-keep-relays-behind.md) once they had fallen so. Three different relays that reset end a question though a fourth works. The phone cannot tell that from overload.
