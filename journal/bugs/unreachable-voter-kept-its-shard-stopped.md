# A voter that took no connections kept its shard stopped

**Found by** an independent test of shards, keys and witnesses, by a model.

**How it showed.** One replica of three took no connections and still reported to the log. A second was restarted, and could not copy it. After 45 s, 0 of 4 phones were answered.

**Cause.** The controller heard two voters, and took their word. Gateways' reports could only prevent a seal.

**Fix.** If most gateways miss a shard while an applicant has a seal, the voters are asked to seal. The founding waits up to a second for all of them, so that none has to join through the sick one. An applicant with no seal would be no founder, so it causes no such request, and lives cannot be founded in a loop.

**Test.** The schedules `unreachable` of `ledger/sim`.

**Costs, and what is left.** If the second replica crashed, the shard still waits for the sick one or is left out. Only a break could cure that, and gateways' word is too little for losing every token.
