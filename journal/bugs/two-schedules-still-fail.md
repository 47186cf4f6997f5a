# A rollback refused after a revocation, and a rollout waited for a seat that was held out

**Found by** the planner's simulation, as the last two failures in 10,000 schedules.

## Seed 9467

**How it showed.** The fleet ran A and then B. B was revoked, and a rollout of C began. `release rollback` answered that B was revoked, though A was sound.
The schedule got there by a rollback that failed, but plain use does too: roll out B, roll out C, revoke B.

**Cause.** The controller remembered one step of the fleet's past, and fixed the way back when the rollout was ordered.

**Fix.** Each release notes the earlier one whose place it took as the fleet's. The way back is worked out when it is asked for, and passes over releases that are withdrawn.
It stops at the rollout's own target, and at a release that was given up.

Only steps to a later release are noted. A fleet that goes from B to A, by either command, may be fleeing B, so revoking A must not lead there. That also keeps the chain free of loops, whatever an older leader has dropped from it.

At first a release kept the newest that it had ever replaced. An independent test of this fix, by a model, went back from C by way of B to A, and on to C and D. With C revoked, a rollback then reached B.
A step back now also takes the releases that it passes out of every note.

**Rejected,** on paper:

| Option | Why not |
|---|---|
| The newest release in force | It may never have run, or have halted in its trial |
| Go on when a rollback's own release is revoked | Repeating an order would then do something new. The command refuses, and says to name a release |

**What is left.** A state that an earlier release stored has no such notes, so the chain starts at the upgrade.

## Seed 9509

**How it showed.** On three seats, one was excepted, one had moved, and one was held out with a full disk. The rollout waited for that download for good, and also blamed the floor.

**Cause.** A rollout waits while slow downloads are as many as the seats that have moved, and that count took in seats which are held out. The floor was named whenever no seat was spare, though none was sick.

**Fix.** Only seats in service count. A trial whose only seats are held out still waits, since halting would blame the release for a download. The floor is named only if some seat in service is unwell.

**Tests.** `plan.TestARollbackPassesOverWithdrawnReleases` and `TestOnlyATrialWaitsForTheDownloadOfASeatThatIsHeldOut`. `TestSimulation` always plays both seeds.
It used to demand that a rollback name the release before even once that was revoked. It now demands none, or an earlier one that was the fleet's, is in force and was not given up.

## Beyond the first 10,000

With those passing, schedules 10,001 to 15,000 were played, and three failed.

| Seed | What happened | Outcome |
|---|---|---|
| 14059 | A platform fell silent during an election, while its old node finished answers. Only the last leader had heard that, so the new one counted the seat against a sound release | The seat's stored state says so now |
| 11703 | A leader of an earlier release dropped a rollback's terms, and the order was repeated as a rollout. The next rollout took the bad release for its way back | A rollout that overtakes one of unknown origin has none either |
| 13650 | A rollback ended with every seat excepted, and its release was revoked. After the next rollout the controller named no way back | Left. One of the simulation's checks demands the release that was given up there, and another forbids it. The controller refuses, and says to name a release |

`TestSimulation` always plays the first two.
