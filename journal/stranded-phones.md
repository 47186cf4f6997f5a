# What a phone asks before it pays to change regions

Nine known ways stranded a phone or wasted its redraws. Each was tried in the real client, on a simulated clock.

## A region that only seems alive

**The problem.** A probe took a view for proof that a region could answer, and for a lost region a gateway's reply. But relays outlive their gateways, and gateways their nodes.
So a chat paid its only redraw to enter a second dead region, and while the log was down a phone paid every 30 s to leave the same dead pool.

**The fix.** A gateway's reply about room has a second byte for each pool, which says that under a quarter of its listed seats serve. Every probe now asks for room after its view, and only a reply without that mark counts.
The request names no seat and no pool. A gateway that lies can keep a phone out of its region, which it could always do by refusing. Released phones read only the first 32 bytes.

| | Before | After |
|---|---|---|
| Redraws of a victim whose two regions give only views | 1 | 0 |
| Redraws in two minutes, with a dead pool and the log down | One at each return | At most 1, on the whole simulated fleet |
| The phone's simulation | Excused a redraw for each dead pool that a call entered | 3,000 seeds pass with no such excuse |

The wait that the same reply gives was no substitute. A full pool gives one too, and a dead pool of under eight seats gives none.

**What it costs.** A change of region takes one more round trip. With requests of 1.5 s, a probe then outlasted its 3 s and the question failed, so a call now waits twice as long once a view has come.

**A wrong guess.** Seed 1280 stood for this bug, and still failed. Its seat had moved to a region that the app does not allow, so the call took its first choice for its own region, and paid to enter unasked. It now probes that too.

## Dead issuers

**One question after each probe waited for them,** since no probe asked an issuer. To ask one at that moment would show the operator the phone's address just as it asks a question elsewhere.
So a routine probe ends no loss while the wallet has only other regions' tokens. It schedules an ordinary refill there, at a random time, and the first probe after a refill has succeeded ends the loss.
Twelve questions then all took 450 ms, where some had taken over 2 s more. A phone with no token of a region returns to it 30 s later than before.

**Two regions' silent issuers used up a call's 30 s.** To ask all regions at once would buy batches twice. Instead each silence counts once more for each region that the call has left, so the second is given up after two requests, and not four.
Seed 6047876 passes. A call that has left one region may now pass over the next though one of its three issuers works.

## An offline phone

**A kept connection** held a call for 30 s unless a new one to the same relay failed for want of a route. A name that cannot be looked up now counts the same, and the call ends within 3.5 s.
The price is that a call with no deadline says `offline` if its relay pauses for 3 s while that name cannot be looked up.
Other failures still hold the call, since a paused relay whose balancer refuses looks the same to the client. The kernel knows whether the bytes were acknowledged, and a limit on that was not built.

**A change of region starts the 3 s afresh.** One clock for the whole call would end that, and cannot be had. Until the move, the phone sees just what it sees when its region is dead and the other is sound, so it must go on for the 2 s that a seat is given.
After the move it sees what a short loss of signal shows, for which every call is given 3 s. To give less is [the bug that this mended](bugs/moved-call-gives-up.md). The window is smaller now, since the phone must go offline after both of a probe's replies.

## The instant of a pool's death

The first redraw cannot be saved. Until a gateway has noticed, the phone gets the same refusal as when one node has died, and to leave the region for that would send a user abroad for every crash.

We tried waiting for news after one move among dead seats, in place of two. The question then paid twice in all, in place of three times. But after the loss of a zone, a question with three redraws left then waited for the manifest, which a test forbids.
By arithmetic one question in 9 would wait, where one in 27 does, and with a second region those may go abroad. A zone is lost more often than a whole pool in one instant, so we left it.

## A cold start

We tried always asking a gateway before paying to leave a barred seat. In 12 plays of 30 phones, 315 of 360 kept all their redraws, against 306 without. That is within chance, short of nine in ten, and costs every such move a round trip. We left it.
The rest leave seats that a gateway blames [late in the start](judged-once.md#what-stays-open), or that have just given a bundle.

## A wrapped clone of the transport

A hook by which the client lets an app wrap each transport that it builds would work. But an app must change its code to use that, and can as well wrap the transport itself, which works today.
For an app that does not change, [nothing that `Clone` keeps can serve](bugs/own-transport-misses-new-authority.md). So it is a limit.
