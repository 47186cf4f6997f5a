# A planned restart of an issuer lost each account's credit

**Found by** the project's own list of known limits. An independent test of the ledger, by a model, showed it. Script: `known-J36-quota-is-inexact`.

**How it showed.** Five planned restarts cost 75 tokens.

**Cause.** Credit was only in memory.

**Fix.** A planned stop stores it.

**Test.** `issuer.TestCreditOutlastsAPlannedStopAndIsGivenOnce`.

A plain file of credit would let an old disk sign more than the quota. So the file has a random name, which the next run must spend in the ledger first.

**What is left.** A crash still loses it.

**Cost.** While an issuer is stopped, its disk has a hash of each such account and the day.
