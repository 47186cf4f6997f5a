# A leader offered a dead branch for ever

**Found by** an independent test of the log, by a model, as a lead from reading. A Go test reproduced it. There is no script.

**How it showed.** Two witnesses came back with an entry that the log had lost. The leader had a tail, which the other five had cosigned and could not show. It gave up the tail for the two, and the log stopped.

**Cause.** Only witnesses that show their branch have a say in the choice, and an offer was never withdrawn.

**Fix.** The leader gives a branch up once so many witnesses answer 422 that no quorum is left for it.

**A wrong guess.** To count the witnesses that show nothing for the tail. When the tail is the dead branch they say just the same, and the log would sign a fork.
A 409 does not count either: that witness may hold more of the very branch that is offered.

**Test.** `log.TestABranchThatCanGetNoQuorumIsGivenUp`.
