# A cancel waited 3 s for a relay that had gone

**Found by** [a check of an upgrade](../final-check.md#the-upgrade), by a model: 2 of 627 closed streams kept their node too long.

**How it was traced.** On the test bed a real phone left five or ten calls a second, each after 15 ms to 4 s, while servers were replaced. Planned stops of relays, gateways and nodes delayed no cancel, with UDP or without, and nor did a gateway's crash.
After a relay's crash, or beside a silent one, some nodes wrote on for about 3 s.

**Cause.** The cancel went to a second relay only once the first had failed. Over QUIC a relay that has ended says nothing, so that took the request's whole limit.

**Fix.** It also goes to the second after 500 ms without a reply. On a link that slow, or in an overload, a closed stream costs one small request more.

**Test.** `world.TestLeavingACallFreesItsNodeWhileServersComeAndGo`. Its crashing and its silent relays each failed five runs of five before.

**Not shown.** That the check's two cancels had this cause. Nearly all its calls came from phones of `68e117b`, which send only one cancel, and lose it at a relay that is stopping. The upgrade was not played again.
