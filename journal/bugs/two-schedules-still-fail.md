# Two of the planner's first 10,000 schedules still fail

**Found by** the planner's simulation, at the end of a run of 10,000 schedules. There was no time to mend them.

**Seed 9467.** A rollback from B is overtaken by a trial, and then by a new rollout of B, which is revoked. The next rollout takes B for its way back, so `release rollback` would refuse in place of going to A.
`releaseBefore` returns the fleet's release even if that is revoked. Why B was still the fleet's was not examined.

**Seed 9509.** On three seats, one is excepted, one has moved, and one is held out with a full disk. The rollout waits for that download, and says so. It also blames the floor, which holds nothing up.
`census` counts a seat that is held out as slow, and `withFloor` speaks though no seat is sick.

**Test.** `plan.TestKnownIssueTwoSchedulesFail` is expected to fail.
