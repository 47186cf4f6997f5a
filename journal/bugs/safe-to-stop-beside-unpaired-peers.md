# A shard burned every token after stops that were called safe

**Found by** an independent test, by a model. Script: `safe-to-stop-beside-unpaired-peers`.

**How it showed.** Two replicas of five could not reach each other, and one of them restarted. `status` cleared two others. All 100 tokens were then lost, with every server ready.

**Cause.** The two never learned each other's runs, so their yeses did not pair. `status` and the spenders counted only voters.

**Fix.** Both now ask the tally whether the voters' yeses would accept a spend. If not, a spender leaves the token unspent and is unready. A replica of `68e117b`, which says only that it votes, no longer counts in `status`.

**Tests.** `ledger.TestVotersThatDoNotPairLeaveTokensUnspent`, and `TestAReplicaOfFiveIsSafeToStopOnlyBesideThreeThatPair` in `cmd/blindlot`.

**Costs, and what is left.** Replicas of `dd575e06` do not tell their runs. In a shard of five, `status` needs four of them, which bears one unpaired pair and not two. Demanding proof would leave no replica to stop in an upgrade.
