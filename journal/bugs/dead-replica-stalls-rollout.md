# One dead model server stalled the fleet's rollout

**Found by** an independent test, by a model.

**How it showed.** A seat's first server of two died at every launch. After 330 s no seat had moved, and `status` spoke of long answers with none open.

**Cause.** The platform asks for the later half of the servers, and the node keeps those while no other serves. The controller took that for a wait for open answers, which may last an hour.

**Fix.** The node reports the servers that it needs. After 5 s of that the platform gives up the standby, and the seat restarts in the plain way.

**Tests.** `platform.TestAStandbyIsGivenUpOnlyIfTheLastNodeGoesOnNeedingItsServers` and `model.TestANodeStartsWithoutItsLateServersAndNeverYieldsItsLast`.

**What is left.** A node of v0.7 makes no such report, so the rollout that replaces it can still wait.
