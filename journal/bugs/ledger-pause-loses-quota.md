# A pause of the ledger cost an account its quota

**Found by** the project's own list of known limits. An independent test of the ledger, by a model, showed it. Script: `known-J36-quota-is-inexact`.

**How it showed.** A 3 s pause of the ledger cost 256 tokens.

**Cause.** The spends were given up after a second, and the replicas then stored them.

**Fix.** They outlast their request, and a late yes becomes credit.

**Test.** `issuer.TestAYesThatComesTooLateIsKeptAsCredit`.

**What is left.** A [pause of over six seconds](long-pause-costs-a-batch.md) loses the slots under way.
