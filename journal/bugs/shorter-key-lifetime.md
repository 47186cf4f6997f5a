# A shorter `min_key_lifetime` locked phones out, or lengthened an outage

**Found by** an independent test, by a model.

**How it showed.** A root lowered the lifetime from 1h to 5m in a key's first hour. After one break, 0 of 4 phones were answered: `short-lived-key`, "44m15s early". After a fourth break, such a root moved the outage's end 195 s later, at a lifetime of 70 s.

**Cause.** A phone holds a debt that was charged under the old lifetime against three of the new. The controller also forgot a debt that equalled the promise.

**Fix.** The controller counts the promise as debt, and refuses a shorter lifetime until no more than one of the new length is owed. Released phones rule out any other cure: see [the design](../where-a-token-can-be-spent.md#a-keys-life).

**Test.** `keystories.TestAShorterKeyLifetimeIsTakenOnlyOncePhonesWouldFollowTheNextKey`.
