# A restore during an outage forgot the fleet's release

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** The running release was revoked, and the log was restored. The next release was published with `{}` in place of the fleet's configuration, and went to every seat with no rollout.

**Cause.** The fleet's release was the one that the last manifest listed most, and it listed none. A fleet with no release takes the next for its first.

**Fix.** It is the release that most seats were last listed with, in any manifest. If no seat ever was, it is the first release.

**Test.** `plan.TestARestoreWithNoSeatListedKnowsTheFleetsRelease`.
