# An operator could hold a victim on a manifest at the floor

**Found by** a model's review of the limits that the manual admitted, and then shown on the real programs: 3 seats of 15 read 1.53 times their share. Script: `known-D7-victim-held-at-floor`.

**Cause.** A draw is uniform among the live seats of a logged manifest, and the operator may log one with 60% of the roster live. The floor is that low so that one zone of three may fail.

**The first attempt.** A second budget, which holds 16 and earns 1/32 a draw. A draw from a manifest with a live share L costs 1/L − 1, and with too little the phone refuses.
It was built in two forms: charging every manifest, and charging only those that were cosigned over 30 s ago. `experiments/steering/shrunken.patch` has both, and the test.
One phone asked 1,500 questions, with 3 bad seats of 15, in one run of each:

| | No budget | Only stale manifests | Every manifest |
|---|---|---|---|
| The victim is shown an old manifest at the floor | 1.74 times the share | 25 questions answered | 25 answered |
| The floor is logged afresh for each of its questions | 1.67 | **1.64** | 25 answered |
| A third of the seats are really lost | All answered | All answered | **34 answered** |

**Why neither was kept.** The relay knows when the victim asks, so the operator can log the floor at that moment, and the view is then fresh. For a user who asks less than once in ten minutes,
that takes no more manifests than the old view does. So charging stale views moves the attack and does not lower its share. It would also shut out a phone whose clock is a minute fast, whenever a zone is down.

Charging every manifest holds the share, but ended service in a real outage after 32 chats. That is seconds for a proxy.

**Fix.** The two cases differ in one thing that the phone can see: a person opens chats minutes apart, and the device that must not stop opens them seconds apart.
So every manifest is charged, but a payment covers other draws for five minutes for each unit paid. The sum is stored, as the *excess*.
The cover grows with the payment, or the operator would buy it with a manifest that lacks one seat. Draws and [releases](seat-moved-to-later-release.md) have a cover each, for the same reason.
A prepared draw pays only if a question takes it, or typing would fill the sum, and unused draws would earn.

A chat first earned 1/8, for 1.125 times the share. That would in time have shut out every phone from a fleet that stays under 89% live, and a halted rollout may stay at 80% with no alert. It now earns 1/4.

All four rules were then built into the product. In one simulated run of each, with 15 seats, a phone tried 300 questions. The figures are the odds of its free draws, against 300 from the whole roster:

| | No charge | Stale views | Every draw | Covered, unless stale |
|---|---|---|---|---|
| A burst under an old view at the floor | 500 | 127, with 76 answered | 127, 76 | 127, 76 |
| The floor logged afresh, three minutes apart | 500 | **500** | 127, 76 | 127, 76 |
| The floor for 80 chats and then for every second | 412 | 405 | 392, with 289 answered | 384, 282 |
| A zone really lost, and a chat every 30 s | Never refused | Never | Refused after **64 minutes** | Not within 160 |

`zone-loss.json` was played under all four at a smaller scale, 15 nodes and 100 questions a second, with 266,000 devices and again with 500. No run refused a question as `fleet-too-small`, or broke a promise, so it does not tell the rules apart.
The machine was several times overloaded, and every run failed the rows on waits, those with no charge too. So did the unchanged program at `one_machine`. Seven of the eight also lost 2% to 8% of their questions to that overload.
A later run of the last rule answered all 11,308 questions, and still missed the waits.

**The exception for stale views was undone,** since it [stopped honest devices](log-pause-in-zone-outage-ends-proxy.md) and [no attacker](false-date-holds-victim-at-floor.md).

**What is left, and why.** A burst under a manifest at the floor still has 1.67 times the share. A phone sees the same signed bytes then as in a real outage, and the operator can even make the outage real.
A rule that answers all of those chats from L seats gives some k of them k/L. So it must refuse a busy device as soon as a zone fails, or allow this. One logged manifest serves for ten minutes, and the monitor alerts on it.
Two more rules were weighed, and not built, since that argument covers them. Drawing from the whole roster and paying to leave a seat that is out empties the budget within about 13 chats of a zone's loss.
Covering payments only down to two thirds of the roster would leave 1.5 times the share, and refuse a busy device when the largest of uneven zones fails, or one more seat with it, which the floor exists to allow.
The script that found this asks its 900 questions in one burst, so it still fails.
A restored or damaged state forgets the sum. Filling it in that case was dropped, since a moved folder would then be refused in the first minute of an outage.

**Tests.** `TestAVictimAtTheFloorKeepsNearItsShare`, `TestNoDeviceIsRefusedInTheFirstHoursOfALostZone` and `TestABusyDeviceGoesOnWhenTheLogPausesInALostZone`. `TestKnownIssueABurstOfChatsAtTheFloorExceedsItsShare` holds a burst to the first one's bound, under an old view and a current one, and is expected to fail: 300 chats have the odds of 500 draws, where 407 are allowed.

**Costs.** With a zone of three lost, a device's new chats fail with `fleet-too-small` after 128 of them, and no sooner than 160 minutes, until seats return or the app team signs a smaller roster.
A fleet that stays under 80% of its roster, as by keeping retired seats in it, meets the same end. The state has version 4.

**See also** [false-date-holds-victim-at-floor](false-date-holds-victim-at-floor.md), [log-pause-in-zone-outage-ends-proxy](log-pause-in-zone-outage-ends-proxy.md).
