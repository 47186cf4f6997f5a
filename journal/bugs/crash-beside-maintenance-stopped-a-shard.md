# One crash beside a replica in maintenance stopped a shard for five minutes

**Found by** an independent test of the ledger's changes, by a model. No release had it.

**How it showed.** In the only shard, of three, one replica was stopped by SIGTERM. Another was killed, and started again at once. A new phone was answered after 304 s, where v0.7 takes 5 s.

**Cause.** A break waited five minutes for a replica that had stopped by plan. The simulation had been given the same allowance, so it could not object.

**Fix.** The break waits 8 s, and the simulation has its earlier limits again. See [the design](../seals-across-lives.md#how-long-a-break-waits).

**Test.** The stories `crash-beside-maintenance` of `ledger/sim`, and `founding.TestWhenALifeIsFoundedAndByWhom`.

**Costs.** A stopped replica whose seal is needed must start within seconds of the others. The schedules `planned` now have an operator who sees to that.
