# A rollback refused after a revocation

**Found by** the planner's simulation, at seed 9467.

**How it showed.** The fleet ran A and then B. B was revoked, and a rollout of C began. `release rollback` answered that B was revoked, though A was sound.
The schedule got there by a rollback that failed, but plain use does too: roll out B, roll out C, revoke B.

**Cause.** The controller remembered one step of the fleet's past, and fixed the way back when the rollout was ordered.

**Fix.** Each release notes the earlier one whose place it took as the fleet's. The way back is worked out when it is asked for, and passes over releases that are withdrawn.
It stops at the rollout's own target, and at a release that was given up.

Only steps to a later release are noted. A fleet that goes from B to A, by either command, may be fleeing B, so revoking A must not lead there. That also keeps the chain free of loops, whatever an older leader has dropped from it.

**Rejected,** on paper:

| Option | Why not |
|---|---|
| The newest release in force | It may never have run, or have halted in its trial |
| Go on when a rollback's own release is revoked | Repeating an order would then do something new. The command refuses, and says to name a release |

**What is left.** A state that an earlier release stored has no such notes, so the chain starts at the upgrade.

**Tests.** `plan.TestARollbackPassesOverWithdrawnReleases`. `TestSimulation` always plays the seed.
It used to demand that a rollback name the release before even once that was revoked. It now demands none, or an earlier one that was the fleet's, is in force and was not given up.

**See also** [rollback-reaches-abandoned-release](rollback-reaches-abandoned-release.md), [rollout-waits-for-held-out-download](rollout-waits-for-held-out-download.md), [new-leader-blames-finishing-seat](new-leader-blames-finishing-seat.md), [repeated-rollback-leaves-bad-way-back](repeated-rollback-leaves-bad-way-back.md), [excepted-rollback-leaves-no-way-back](excepted-rollback-leaves-no-way-back.md).
