# Far witnesses kept a leader that could not reach them from handing over

**Found by** an independent test of the fixes to the log, by a model. A regression from [the survey](stale-tail-defeats-reclaim.md), found before any release had it. Script: `far-witnesses-prevent-handover`.

**How it showed.** With 0.25 s of round trip, one witness silent and the leader cut off from all, no order passed in 60 s.

**Cause.** A follower had to fit the survey and the cosignatures into the 1.5 s for which its leader waits, and kept nothing between tries.

**Fix.** The trial outlives the question, and the next question gets its result (`log/trial.go`). The cosignatures start from the sizes that the survey found.
A longer wait was dropped, since a leader of `04e153e` would not have waited.

**Test.** `log.TestALeaderGivesWayThoughTheWitnessesAreFar`.
