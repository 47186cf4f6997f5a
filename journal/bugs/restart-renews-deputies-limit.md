# An issuer's restart renewed the deputies' day

**Found by** an independent test, by a model.

**How it showed.** With the log cut off from its witnesses alone, one issuer restarted 85 s into a `max_log_outage` of 90 s. Every deputy got its time again, and new phones were answered at 170 s.

**Cause.** [A log whose checkpoint stands counts as unheard](log-without-witnesses-idles-deputies.md), but a mirror that had just started took its first reply for a move.

**Fix.** A checkpoint has stood at least as long as the stored view is newer, by the witnesses' own times. A mirror with an empty disk has no such view, and needs 45 s to tell. It then holds only the log's own time, so it renews nothing.

**Test.** `mirror.TestARestartDoesNotMakeAStandingLogHeard`.
