# Planned stops alone broke a shard of five

**Found by** an independent test of shards, keys and witnesses, by a model.

**How it showed.** One replica was stopped, a second restarted, and then the rest were stopped. With those two among the first three to return, 0 of 40 unspent tokens were good.

**Cause.** Seals agreed only if their vectors named one another's runs exactly. The first replica's seal named the second one's earlier run.

**Fix.** Seals disagree only if one knows a *later* run than another's, which is all that the proof uses. See [the design](../seals-across-lives.md).

**Test.** The schedules `planned` of `ledger/sim`, and `founding.TestWhenALifeIsFoundedAndByWhom`.
