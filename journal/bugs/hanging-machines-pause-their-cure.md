# Machines that a release kept hanging paused the rollout that would mend them

**Found by** the planner's simulation, at seed 5748 of a run of 10,000 schedules.

**How it showed.** Six of 20 machines hung five seconds after each reboot, on a bad release. A rollout of a sound one ran for 3 s and paused for 7, for an hour, and moved no seat.

**Cause.** While those platforms were silent, over a fifth of the fleet was lost, and the pause called back every draining seat. While they were heard, they waited for a sound seat to prove the release.

**Fix.** Sick seats get the release at once if the ones that keep falling silent would pause the rollout again, as they already did when no sound seat could be spared.
Not counting them as lost was the other choice, and would have let a rollout drain seats while a zone's network flaps.

**Also.** Seed 3171 showed a fault in that day's fix for [seed 3895](done-rollout-names-no-dead-seat.md): seats that already had a rollback's release no longer spoke against taking it for a first rollout.

**Test.** `plan.TestSimulation` always plays these seeds.
