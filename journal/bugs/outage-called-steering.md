# Behind a proxy, an outage of the ledger was still called steering

**Found by** `scenario.TestAnOutageOfTheLedgerOrTheIssuersIsCalledUnavailable`, which failed 4 of 76 runs.

**How it shows.** One client asks twice a second while the ledger is down. From the eighth question on, the errors say `steering-suspected`.

**Cause.** There were two.

1. Only a relay's 503 made later questions ask for room before their draws. A gateway's own `ledger-unavailable` did not. In a passing run 2 to 4 questions drew, and in a failing one over 60, with no 503 at all.
   There the relay had not learnt that the gateway was unfit. The likely reason is that the simulation puts off a gateway's periodic work while all requests are brief. But another maker's relay never learns it, so the phone must not depend on that.
2. Once the alarm was raised, every `unavailable` was renamed, even for a question that never had a seat. So any burst of eight at an outage's start named steering for the rest of it.

A busy machine was a wrong guess: the test runs on a simulated clock.

**Fix.** A gateway's word now holds back later draws as a relay's does. A second refused token counts as a second miss, since a question counts no misses while it tries other shards.
And `unavailable` is renamed only for a question that took its seat under a wary alarm, and so after a gateway had the chance to tell of an outage.

**What a lying gateway gains.** No draw, and none sooner: the counters and the spacing are unchanged, and a request for room names no seat. It can delay the name, but not `Status`, until the first draw under a wary alarm.
A phone that asks one question at a time is wary from its fifth, so its eighth failure is named as before. Retries are no longer named, since apps retry in outages too, and a retry makes no free draw.

| Other option | Why not |
|---|---|
| Do not count a question that ends in `ledger-unavailable` | A gateway could then fail any seat that it has seen, with no spacing |
| Keep the code whenever the last refusal told of an outage | A gateway could grant room, fail the seat with that word, and never be named |
| Always ask for room when several questions are open | Each question of a sound proxy would pay a round trip |

**Still so.** A burst that draws before the first refusal raises the alarm, and draws are spaced after the outage until answers end it. The phone sees the same from a gateway that fails those questions for their seats.

**Tests.** `scenario/outage_crowd_test.go` has an outage that relays never learn of, bursts into both outages, and a gateway that feigns one after the draws.
