# A release that hid its own failure could not be rolled back

**Found by** the planner's simulation, on its first runs.

**How it showed.** In 10 of the first 500 schedules a sound release never brought the fleet back. The old release either let no gateway connect, or hung each machine soon after every reboot.

**Cause.** Gateways that reach under half of the fleet do not count, so such seats were neither well nor sick, and no rule moved them. Machines that hung counted as lost, which paused the rollout that would have mended them.

**Fix.** A seat that has been ready and reached by no gateway for 2 minutes is restarted, three at first and six more for each that is then reached. The fault may be the gateways', so the trial stays small. A seat whose platform has come back three times, without a minute of service between, gets the release even in a pause.

**Test.** `plan.TestARollbackLeavesAReleaseThatNoGatewayCanReach`, and `TestSimulation`.

**Rejected.** Giving the release to every seat that is heard and down, whenever the fleet is under its floor. After a power cut in mid-rollout that would add a download to the outage.
