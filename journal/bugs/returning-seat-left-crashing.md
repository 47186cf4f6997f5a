# A seat that was away at a rollout's start was left crashing on the release

**Found by** an independent test of the operator's tools, by a model. Script: `returning-seat-left-crashing`.

**How it showed.** On one machine the new node ended 3 s after each start. That machine was rebooting when the rollout was ordered. The command exited 0 and did not name the seat, which never went back.

**Cause.** A seat that counts neither way had moved as soon as it was first ready, with no proof.

**Fix.** It must serve for 9 s like any other, and goes back if it does not, unless its old release failed there too. It still counts neither for nor against the release.

**Test.** `plan.TestAnAbsentSeatGoesBackIfTheReleaseEndsSoonAfterEachStart`. The simulation plays such machines too.

**Cost.** A rollout may end 9 s later.

**See also** [seat-that-always-fails-goes-back](seat-that-always-fails-goes-back.md).
