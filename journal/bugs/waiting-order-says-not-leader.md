# An order that the leader could not finish failed with "not-leader"

**Found by** an independent test, by a model.

**How it showed.** With one of two equal regions down, `key rotate` waited for its whole minute, and then said "no log replica took the call (last: not-leader)".

**Cause.** The leader said each time that too few machines had stored the next keys. But the command asks every replica in turn, and reported whichever had answered last.

**Fix.** The command reports the leader's reason. That now says what a rotation needs, and so does regions.md. The wait stays, since new keys usually reach the machines within it.

**Test.** `api.TestAnOrderThatRunsOutOfTimeSaysWhatTheLeaderWaitsFor`.
