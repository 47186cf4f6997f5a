# Relays that set their `Date` back held a victim at the floor

**Found by** an independent test of [the fix for a victim at the floor](victim-held-at-floor.md), by a model. Script: `false-date-holds-victim-at-floor`.

**How it showed.** Relays that set their `Date` back made the old view seem current, so that 900 of 900 questions were drawn from it.

**Cause.** The phone learnt its clock's lead from that unsigned field, and judged by it whether a view was stale. With [the opposite fault](log-pause-in-zone-outage-ends-proxy.md), the rule charged honest outages and no attacker.

**Not fixed.** The charge for stale views was undone. Neither half can be mended alone. Servers that hide a newer manifest send the same bytes as servers whose log is down, so a phone must answer both or refuse both.
A refund once the log shows that nothing was hidden would still refuse during the pause. Ignoring `Date` would refuse a device with a fast clock whenever a zone is lost.

**Test.** `TestKnownIssueABurstOfChatsAtTheFloorExceedsItsShare` is expected to fail.
