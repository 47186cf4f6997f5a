# A rollout waited for the download of a seat that was held out

**Found by** the planner's simulation, at seed 9509.

**How it showed.** On three seats, one was excepted, one had moved, and one was held out with a full disk. The rollout waited for that download for good, and also blamed the floor.

**Cause.** A rollout waits while slow downloads are as many as the seats that have moved, and that count took in seats which are held out. The floor was named whenever no seat was spare, though none was sick.

**Fix.** Only seats in service count. A trial whose only seats are held out still waits, since halting would blame the release for a download. The floor is named only if some seat in service is unwell.

**Test.** `plan.TestOnlyATrialWaitsForTheDownloadOfASeatThatIsHeldOut`. `TestSimulation` always plays the seed.
