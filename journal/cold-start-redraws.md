# Redraws in a cold start

## The problem

Gateways [blame no seat in a cold start](relay-overload.md), but that was tested with one phone and no controller. We played the first find again on real processes, each machine in its own network namespace.
300 phones asked 15 questions a second of 24 seats. Every server but the witnesses was down for 20 s, platforms started over 66 s, and models loaded for 30 s. Each row is one run.

| Code | Phones left with 4 redraws | 3 | 2 | 1 | 0 |
|---|---|---|---|---|---|
| `68e117b` | 6 | 8 | 4 | 2 | 280 |
| Gateways blame no seat | 185 | 79 | 29 | 7 | 0 |
| That, and the controller evicts nobody for 45 s once all seats are down | 282 | 18 | 0 | 0 | 0 |
| **That, and a question asks a gateway before it leaves a barred seat** (the controller is unchanged) | 279 | 20 | 0 | 0 | 0 |

In the second row, questions that had gathered in the outage drew their seats in the 10 s before relays refused new ones. The controller then evicted dead seats down to the floor, and each question at one of those paid for another dead seat.

## The options

Holding evictions back works as well, but `TestALostMajorityLeavesDownToTheFloorAndComesBack` demands them within seconds. [A hold of two minutes](../experiments/relay/cold-evictions.patch), for `fa5b8cf8`, also fails the planner's simulation.

The phone's rule frees no draw: it only puts off a paid one, and a gateway could always refuse to pass a question on. It costs one more round trip when a seat is evicted during an overload. A phone that has another region does not wait.

## The simulation

`testkit/world/herd_test.go` plays the same story with real clients, relays, gateways and nodes, under the real health table and planner. A seed decides when phones ask and in which order seats start, and draws stay random.
It checks that no question, repeated or not, reaches a second seat without paying. `68e117b` has no test bed. With the gateways' rule turned off, as in that release, all 30 phones paid all four redraws.

| Phones that kept all four, with 12 seats | Every server was down | Only the nodes |
|---|---|---|
| Before, with half of the failed questions repeated | 33 of 60 | 38 of 60 |
| Evictions held for 45 s, the same | 114 of 150 | 108 of 150 |
| Evictions held for two minutes, the same | 53 of 60 | 54 of 60 |
| **The phone's rule**, the same | 123 of 150 | 116 of 150 |
| **The phone's rule**, with none repeated | 140 of 150 | 134 of 150 |

**So nine in ten keep all four only if users do not repeat their questions, and barely.** A repeated question keeps its seat, and pays if that is still out when the fleet opens. A draw made ahead pays if the first view already has its seat out.

## A dead pool

The same rule of the gateways covers a region of eight or more seats whose nodes all die: the phone pays once, to leave the region. It does not cover one dead pool beside a live one, since a gateway counts all its seats together.
We did not have phones wait 15 s after two dead seats. That would save one redraw of four, until the next question, and delay questions in a pool that is only at its floor. The gateway should count each pool by itself.

## One run with real processes

In one run on one machine, with 300 phones and 24 seats, 93% of the phones kept all four redraws, and the rest paid one. `go test ./internal/testkit/world -run NinePhones -v -cold-phones 300 -cold-seats 24 -cold-repeats 0` simulates it.
