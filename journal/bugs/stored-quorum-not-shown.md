# Only a leader that had just had a quorum showed it to stuck witnesses

**Found by** an independent test of shards, keys and witnesses, by a model.

**How it showed.** Two witnesses returned with a branch that the log had lost. After a restart of the leader the log took no entry, with six witnesses of seven up, or with all up and most of them halted.

**Cause.** A witness leaves a dead branch for a checkpoint that a quorum has cosigned. A leader showed only one from its own leadership, and its survey, trials, deputies and restores showed none.

**Fix.** Every request to a witness carries its sender's newest cosigned checkpoint, and the one function that asks for a cosignature shows it after such a refusal. A restore also shows the checkpoint that the other witnesses have just cosigned.

**Test.** `log.TestANewLeaderShowsWitnessesTheStoredQuorum`, `TestARestoreShowsWitnessesTheStoredQuorum` and `TestADeputyShowsWitnessesTheStoredQuorum`.

**Costs, and what is left.** A restore that a witness refuses for another branch takes 3 s longer to say so.
