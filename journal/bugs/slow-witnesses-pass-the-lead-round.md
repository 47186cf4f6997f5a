# Slow witnesses made the leaders hand over to each other without end

**Found by** an independent test of the log, by a model. `04e153e` does it too. Script: `slow-witnesses-pass-the-lead-round`.

**How it showed.** With syncs of 1 s at every witness, a revocation was not acknowledged in 90 s, and the lead changed 12 times.

**Cause.** The first request for each new tree failed, so the leader asked a follower to try. That succeeded just when the leader's own retry did, and the leader handed over without looking again. Each new leader logs a manifest, and met the same.

**Fix.** After a peer's success the leader gives its own retry a second, and stays if that succeeds or anything has been published.
A follower also drops a trial's result once a newer checkpoint is published, or the success of one slow spell would answer for the next.

**Test.** `log.TestALeaderKeepsTheLeadOverWitnessesThatAreOnlySlow`.

**Cost.** A leader that is truly cut off hands over a second later.
