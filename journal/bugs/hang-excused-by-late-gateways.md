# A release that hung its machines spread when gateways noticed late

**Found by** one run of `sick-machines.json` on a machine that was several times overloaded. The release reached 7 seats where 6 are allowed. That run kept no logs. The fault below is real in the simulation, but later traces showed [another cause](hang-excused-while-finishing.md) for the drill.

**Cause.** A seat on trial whose platform is silent, and which gateways still reach, serves something that nobody can name, so it counts neither way. That was decided in the first step in which both held.
A hung machine looks just so until gateways notice. In the planner's simulated world, gateways that were 2 s late had the seats excused, and others tried the release in their place.

**Fix.** Gateways must go on reaching the seat for half a proof, as long as they must have lost it before it counts against the release.

**Test.** `plan.TestAReleaseThatHangsMachinesHaltsThoughGatewaysNoticeLate`.

**Cost.** A rollout waits about 5 s longer for a platform that falls silent during its proof.
