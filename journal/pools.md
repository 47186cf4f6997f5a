# Pools: several models in one fleet

## The problem

With three releases on one fleet, 30 of 60 requests for the chat model were answered by the vision or the embedding model, with status 200.
The only cure was three fleets, each with its own log, servers and quota. [The formats](formats-for-growth.md) were agreed beforehand. This entry is about the rest.

## The annex is a field of the approval

It began as a value of its own beside the approval. Every place that signs, compares, renews or checks an approval would have had to remember it, and one that forgot would have trusted an unsigned table.
As `Approval.Annex`, it goes through `Sign`, `Signers`, `Equal` and `Successor` with no caller's help. The bytes on the wire are the same.

Two things came out of reading the last release. Its log leader drops an unknown JSON field, and would log an approval without its pools, so `approval publish` first asks each replica whether it knows them.
Its phones store a manifest's annex unchecked, so an updated app must not draw ahead from one that it finds in a memory of version 2.

## What a tie belongs to

A chat may send words to one model and a photo to another, and a tie is claimed before any view is fetched. These were compared on paper only.

| Option | Against it |
|---|---|
| One tie, which moves with the model | Each change of model costs a redraw, and a budget of 4 lasts two photos |
| A tie for each model name | Two names of one pool are two draws. In a fleet with one pool, a retry under another name would win a free draw |
| A tie for the pool of its seat | The claim needs every roster, and a seat that has left its roster belongs nowhere |
| **A tie for the request's first choice of pool** | The phone must remember the pools' names and models |

The stored manifest cannot supply those names, since a refused view is stored too, and the operator could then make a claim miss. So version 3 of the memory keeps the last names that were verified.

The first draft shared the steering alarm. Eight failures in a dead pool would then have spaced every other pool's chats by up to 30 s. It is now kept for each pool, as are the prepared draw and the excess.
One prepared draw for all pools was no good either: once pinned for a pool that the app no longer asks, it would block `Prepare` for good.

The budget is still shared. At first an attacker could spend in a rarely used pool the redraws that a busy one earns: six questions paid for 24 moves.
Each pool now also has a debt, which only its own chats pay off, and the same six pay for 4. Charging moves to the pool's excess would have needed no new field, but a device would then have refused new chats after an outage.

## Pushing a victim into a small pool

The design counts a second choice's excess against the first choice's roster. That alone does not hold. A payment of excess covers later draws for some minutes, whatever they cost,
and paid moves paid none. The victim asks 60 questions, with a first choice of 100 seats and a second of 10:

| Questions sealed to the small pool | As designed | With no cover for the part beyond a floor's toll, and moves paying that part |
|---|---|---|
| The first choice stays under its floor | 60 | 3 |
| A cheap draw at the floor comes first | 54 | 3 |
| Only prepared draws see it so | 44 | 5 |
| It falls after each draw is seen, with the budget refilled | 60 | 5 |

Without the toll on moves, the last row stays at 60. A fleet with one pool never has a toll above its floor's, so nothing changes for it.

## The controller plans each pool as a fleet

| Option | Against it |
|---|---|
| Teach each rule of the planner about pools | 2,200 lines that count seats, with 19 past bugs in rollbacks alone |
| Run it on the whole fleet with other pools' seats masked | Each pool costs a pass over all seats, and `--waves` divides the wrong number |
| **Cut out a small `Fleet` for each pool, and copy the result back** | Places must be mapped to seat numbers |

I missed that mapping in `InRoster`, and the first cluster's second pool stayed "joining" for ever. No test of one pool could show it. I also found it missing in the list of evicted seats.

Health is judged by pool too. Otherwise, once a pool with most of the seats dies, no gateway reaches half the fleet, none counts, and no other pool can evict or roll out.
On a real cluster, with 12 platforms of one pool and 1 of 4 of another killed, the small pool evicted its dead seat and answered 25 of 25 questions with one draw each.
The monitor does the same, since a pool of 20 at its floor is only 7% of a fleet of 120.

## Cost

On a busy shared machine, so single runs differ by 10%.

| | Before | After |
|---|---|---|
| CPU of 600 questions in a fleet of one pool, in s, in turn (`scenario.BenchmarkQuestion`) | 4.95, 4.91, 4.88 | 5.34, 5.04, 5.26 |
| The same, side by side | 5.07, 5.34, 4.74, 4.74, 4.19 | 4.79, 5.20, 4.95, 4.79, 3.85 |
| The controller's step, in ms (`BenchmarkLeader`) | 4.6, 3.6, 4.3 | 4.0, 4.3, 4.8 |
| Its status, in ms | 0.57, 0.46, 0.53 | 0.94, 1.00, 1.32 |

The first row looked like a loss of 6%, and the second like a gain of 2%. I could not tell the two versions apart. The status really is twice as dear.

| Verifying a view of 2,000 seats, in µs (`view.BenchmarkPools`) | One pool | Nine |
|---|---|---|
| A running app | 278, 290, 315 | 303, 330, 338 |
| An app's first, with the annex's two signatures | 373, 374, 389 | 598, 638, 661 |

Such a view has 5,081 bytes with its proofs. No relay, gateway or node changed.

In `workloads/pools.json`, one pool rolls out while another loses its only release. Of 12,915 questions, 463 failed with `fleet-too-small`, and no first turn of the other two pools did.
Its first whole run reported six broken promises. That was the drill's fault: its misused tokens draw from the first pool, and were recorded under their kind's.

## Regions

They came later, and have [their own entry](regions.md).
