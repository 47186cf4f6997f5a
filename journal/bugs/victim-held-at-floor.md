# An operator can hold a victim on a manifest at the floor (open)

**Found by** a model's review of the limits that the manual admitted, and then shown on the real programs: 3 seats of 15 read 1.53 times their share.

**Cause.** A draw is uniform among the live seats of a logged manifest, and the operator may log one with 60% of the roster live. The floor is that low so that one zone of three may fail.

**What was tried.** A second budget, which holds 16 and earns 1/32 a draw. A draw from a manifest with a live share L costs 1/L − 1, and with too little the phone refuses.
It was built in two forms: charging every manifest, and charging only those that were cosigned over 30 s ago. `experiments/steering/shrunken.patch` has both, and the test.
One phone asked 1,500 questions, with 3 bad seats of 15, in one run of each:

| | No budget | Only stale manifests | Every manifest |
|---|---|---|---|
| The victim is shown an old manifest at the floor | 1.74 times the share | 25 questions answered | 25 answered |
| The floor is logged afresh for each of its questions | 1.67 | **1.64** | 25 answered |
| A third of the seats are really lost | All answered | All answered | **34 answered** |

**Why neither was kept.** The relay knows when the victim asks, so the operator can log the floor at that moment, and the view is then fresh. For a user who asks less than once in ten minutes,
that takes no more manifests than the old view does. So charging stale views moves the attack and does not lower its share. It would also shut out a phone whose clock is a minute fast, whenever a zone is down.

Charging every manifest holds the share, but ends service in a real outage after 32 chats. That is seconds for a proxy, and `TestAProxyWithAHundredChatsStartsNewOnesAfterAZonesLoss` fails.
`zone-loss.json` was not played under either. By its figures its busiest devices ask less than once during the loss, so it could not tell them apart.

**Why no rule can do both.** A phone sees the same signed bytes in the second row as in the third. The operator can even make the outage real, by switching the seats off.
So a phone must either refuse while a zone is down or draw among the seats that are left. The share is k over the *live* seats, and the monitor alerts on each such manifest.

**Test.** `TestKnownIssueAVictimAtTheFloorExceedsItsShare`, which is expected to fail.
