# A reclaim cut off the only witness that had the entries

**Found by** an independent test of the log, by a model, as a lead from reading. A Go test reproduced it. There is no script.

**How it showed.** With lost entries at one witness behind a slow link, every try ended after 5 s with none.

**Cause.** Once a quorum had answered, the rest got 5 s. A witness that keeps nothing, or is down, answers at once.

**Fix.** That limit begins only once some parcel reaches as far as the largest checkpoint that a witness has shown. Before that, each has the time that its link earns.
A witness that trickles can therefore delay only a reclaim that has no other source, or a restore, which it could refuse anyway.

**Test.** `log.TestTheOnlyKeeperIsGivenTimeForItsSlowLink`.
