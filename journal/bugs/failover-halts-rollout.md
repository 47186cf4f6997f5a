# A new leader held old exits against a sound release

**Found by** an independent test of the log and the controller, by a model. Script: `failover-halts-rollout`.

**How it showed.** Two moved nodes had each exited once, and been well for long. A second after the leader was killed, the rollout halted.

**Cause.** A platform's count of exits never returns to zero, and a new leader's measure of how long a seat has been well starts at zero.

**Fix.** An exit counts only while the node is not ready, or this leader saw it change within a proof's time. That also works with platforms of earlier releases, which clearing the count in the platform would not. The simulation then found a second way: a silent platform counted against the release whenever the gateways' reports were missing. It counts only if they say that they miss the seat.

**Test.** `plan.TestANewLeaderHoldsNoOldExitAgainstARelease`, and `TestSimulation`.
