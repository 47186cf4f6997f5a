# A dead branch that the log has not outgrown strands a witness that restarts

**Found by** an independent test of the log, by a model, as a lead from reading. It is what [late-witnesses-ahead-stop-log](late-witnesses-ahead-stop-log.md) left. It was [later fixed](../witnesses-follow-a-quorum.md) for a branch of the log's size.
`witness.TestKnownIssueADeadBranchThatIsLongerStrandsAWitnessThatRestarts` shows the rest.

**How it shows.** Two log disks are lost while the only witnesses of their last entries are down, and the log goes on without those entries. A witness that then starts and hears one of the two halts, if the branches are of one size, or waits for a proof that cannot come.

**Cause.** The log's key has signed two branches, and the witness cannot tell that from a theft.

**Why it is left.** At one size, the halt and its evidence are a promise. A larger head cannot be told from an honest one that the witness has missed, and being bound by those is what keeps a restarted witness from helping a fork.
[witness.md](../../docs/operations/witness.md#when-it-halts-or-falls-behind) has the cure.
