# The monitor judged a pool by its last move

**Found by** an independent test of the operator's tools, by a model. Script: `late-seat-hides-lent-seats`, `late-seat-makes-trial-alert`, `second-trial-raises-false-alert` and `new-keys-monitor-forgets-trial`.

**How it showed.** Two seats of twelve got the newest release with no trial, and a seat that had missed the last rollout returned. No `lent-seat` came. The other way round, a signed trial's rollback paged with `old-release` after such a return, after a second trial, after a dip, or on a monitor that began with new offline keys.

**Cause.** The last move's release was taken for the pool's target, and any other seat's move erased every record of signed trials.

**Fix.** A pool's own release is the newest that half of its seats have reached, and every seat that is ahead of it must be named in a trial. A seat that catches up changes nothing. Each seat keeps its own stint, which ends only when it returns or an unsigned seat follows it. A seat that is found on a signed trial's release gets one, however it came there.

**Test.** `monitor.TestEveryUnsignedLoanAlertsAndNoSignedOneDoes`, on 48 seeded histories, and `TestATrialThatDipsTheFleetMayStillEnd`. Two earlier tests of attacks now expect `lent-seat` beside their other alerts.

**The fix's first form** left a trial's seats out of the count once an unsigned seat had passed them, so a loan of half the other seats looked like the pool's own release. A second independent test, by a model, showed that (`signed-trial-hides-lent-seats`). They now count for the release that they came from, unless every seat has followed: `TestATrialsSeatsHideNoLoanOfALaterRelease`.
It also took a move to a release that the pool had passed over for catching up (`skipped-release-is-lent-unseen`). That now alerts at once, if the pool never settled on it and no other seat runs it: `TestAReleaseThatThePoolPassedOverIsLentToNoSeat`.
