# An issuer that had missed midnight said that the new quota was used up

**Found by** an independent test of clocks and cuts, by a model.

**How it showed.** One issuer was cut off from the other servers just before midnight. A minute later 6 of 24 accounts got the final `quota-exceeded`, with a whole quota left.

**Cause.** The day goes by the last cosignatures, however old.

**Fix.** An issuer whose own clock has passed midnight, while its checkpoint has not, says `unavailable` in place of 429. Its clock still cannot make it charge another day.

**Test.** `issuer.TestAnIssuerThatMayHaveMissedMidnightRefusesNobody`.
