# A second opinion passed to an older view

**Found by** a model's reading of the phone's fixes. It was shown on the question's state machine, and not on real processes.

**Cause.** A view with no proof is not stored, so an older one with a proof can replace it. The relays and the gateway that had agreed to the newer one then counted for the older.
A gateway's word also had to arrive within 5 s, but then lasted through any back-off that a relay caused.

**Fix.** The poll starts again whenever the question's checkpoint shrinks. A gateway's word lasts 5 s from its request, wherever that time goes.

**Tests.** Three stories in `question/testdata/views.txt`.
