# A pause of 4 s replaced the answer of an app that polls

**Found by** an independent test, by a model. Script: `short-pause-replaces-polled-answer`.

**How it showed.** An app allowed each call 5 s for a named answer of 15 s. Its node paused for 4 or 5 s in the second call, and the question ran on a second seat, for a redraw and a token.

**Cause.** So that short calls could leave a dead seat, a retry that had gone unanswered waited only half of its time. A deadline that ended on a sound, running answer counted as that.

**Fix.** A call that ends while it waits for a seat that is out of reach stores when that began, in the tie's `FailingSince`. A chunk erases it. A short call leaves once 8 s have passed since then, and half of its own time too, since the seat may have come back between the calls.

**Cost.** An app that allows 2 s leaves a dead seat after 8 to 10 s, where it took 3. The overdraft's wait counts from the same time, so it may end 8 s sooner. No stored format changes.

**Tests.** `scenario.TestAPolledAnswerOutlivesPausesOfItsNode` and `TestTheWaitForADeadSeatAddsUpOverShortCalls`.
