# A sound release was blamed for a witness outage

**Found by** an independent test of the log and the controller, by a model. Script: `witness-outage-halts-rollout`.

**How it showed.** "The release failed on 3 of the 3 seats that tried it", though none had run it. It took 35 s without a quorum of witnesses.

**Cause.** A seat's patience ran from the planner's decision, which platforms learn only once it is cosigned. Any seat that ran out of patience counted against the release.

**Fix.** Each restarting seat has a clock that runs only while nothing but the release keeps it from serving.

**Test.** `plan.TestAWitnessOutageHaltsNothing`.

**Rejected.** Stopping the clock by zeroing the seat's `Since`, as drains do. A leader of `04e153e` that took over would have read that as a very long wait.

**What is left.** A machine that vanishes just after it is given a release counts against it, unless its last word was that it was downloading or finishing answers.
Nothing tells it from one that the release hung before it could report, and a release that does that must halt.

**See also** [revoke-then-slow-download](revoke-then-slow-download.md), [full-disk-halts-rollout](full-disk-halts-rollout.md).
