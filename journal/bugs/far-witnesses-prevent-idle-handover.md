# With far witnesses and an idle log, a leader that was cut off from them never handed over

**Found by** an independent test of the log, by a model. It is what [far-witnesses-prevent-handover](far-witnesses-prevent-handover.md) left. Script: `far-witnesses-prevent-idle-handover`.

**How it showed.** With 0.4 s of round trip, no checkpoint was cosigned in 70 s.

**Cause.** With no tail there is no survey to open the connections, so four round trips had to fit into the trial's 1.4 s.

**Fix.** A trial has as long as any request to a witness. Only once it has a quorum does it stop waiting for the rest, so a witness that hangs costs no more than before.

**Test.** `log.TestAnIdleLeaderGivesWayThoughTheWitnessesAreFar`.
