# A relay that sent only heartbeats held a photo past its deadline

**Found by** a review of the design, and then shown on real processes, by a model. Script: `known-J30-heartbeats-hold-photo`.

**How it showed.** 11 of 24 questions with a photo of 100 KB failed beside a healthy relay, and a call with no deadline took 67 s.

**Cause.** Heartbeats count for as long as the body would take on the slowest link. The small message was doubted after 2 s, but was excused while its part
seemed alive. A wait for open requests did not end at the call's limit either.

**Fix.** A relay whose heartbeats outlast a message's credit has withheld it. Its part no longer excuses that message, and is sent elsewhere once the node
says that it is missing. A body of up to 64 KiB may travel in its message, where nothing tells a sick relay from a slow link, so that gets one hedge
in the last eighth of the call's time. Hedging it sooner would halve the link of a user on 2G. A call with no deadline ends at 30 s, unless a large upload is under way.

A count of bytes in each heartbeat would be exact for honest relays, and no help against one that lies or is older.

**Tests.** `TestAHeartbeatDoesNotSpeakForTheSeat` has its photo back, with the same limit. `TestACallWithNoDeadlineEndsAfter30Seconds`.

**Cost.** A body of 43 to 64 KiB at such a relay is answered after about 27 s. One of over 64 KiB that cannot travel as a part still has the slowest link's time.
