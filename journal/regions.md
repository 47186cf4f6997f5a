# Regions

## The problem

An app that must keep its users' questions in the EU needed a fleet of its own. In one fleet across regions, shards chosen by digest would add 40 to 80 ms to two thirds of all spends.
[Pools](pools.md) had a field for a region, which nothing read. The options in the tables below were compared on paper, and only the chosen ones were built.

## A token's home, in the middle of an upgrade

A tagged token is a good token to a gateway of `68e117b`, which spends it in the first region. So an old gateway with an old shard, and a new one abroad, could each get a yes.

| Option | Against it |
|---|---|
| The [agreed](formats-for-growth.md) byte for a shard's region, and the controller waits for every spender | Safety would rest on nobody downgrading. Every shard's members would be listed, at 37 bytes each |
| Mix the homes into each spend's seal | New replicas then refuse an old gateway, and old replicas do not |
| **Move the shard maps to extension 28, and leave the number of no shard where old programs look** | An old gateway or replica stops serving, so the controller must wait for replicas too |

`e2e.TestTheLastReleasesFleetGainsARegion…` puts the real old gateway and replicas back, sees them accept tokens of the earlier epoch, and sees them refuse a token that the other region has spent.

A tag is a hash of the region's name, since the first epochs open before any approval exists. It begins with `home`, so the phone can sort its wallet with no list from the operator,
who could otherwise have a tagged token sent to the first region, where it would mark its holder. A quota epoch may gain a region while it is open. Otherwise no rotation could open a region in under a day.

## Who says that a region is lost

The design has a new chat draw in the first pool that meets its floor, so the controller would have to empty a lost region's pools.

| Option | Against it |
|---|---|
| The controller empties a silent region | It cannot tell a dead region from one that it is cut off from, whose own users are being answered. With two regions, the log may be lost with the first |
| The phone alone judges | Where relays live and all behind them is dead, it finds out only after a draw, and each try costs a redraw |
| **Both: the phone judges silence, and the controller closes a pool on its own region's word** | A victim can be pushed into another allowed region with no trace in the log |

That last is a departure from rule 39. It does not change the bound, since the excess counts against the first choice either way. A victim asks 24 questions, with a first region of 100 seats and a second of 10:

| The first region | Draws in the small one, in two runs |
|---|---|
| Never answers | 3, 3 |
| Fails once it has seen the draw | 4, 4 |
| Fails every third question | 4, 4 |

Closing only masks the manifest. Evicting under the floor would have been simpler, but the planner would then have waited for 60% of the roster before listing any seat again.

Four things went wrong on the way.

- The first rule counted only failed requests. Patience grows fourfold with each silence, so a new device took 13 s to leave a silent region. It now decides on a timer once enough has failed.
- A probe at first checked only that a view was not smaller than the phone's. A region that was cut off from a quiet log passed that with an expired view, and six questions paid three redraws. They now pay one.
- A call with no deadline gives up on refused connections after 3 s. On a slow link that came before the move in 2 of 30 runs. Another region's reply now starts that time again.
- I meant to keep the loss in memory. A program that ends after each question would then have drawn in the dead region from the other's view, and paid each time. It is in the device's state.

A phone carries no tokens for a region that it has not used. That would triple the issuers' work for apps that allow any region. The price is most of the 5 to 8 s that a device's first question takes after a loss,
since a visit to an issuer after a draw has random pauses of up to 4 s.

## Three regions, 80 ms apart

On the test bed, with a phone 60 ms from its region (`world.TestAQuestionNeitherTouchesNorWaitsForAnotherRegion -region-questions 300`), the p99 is 120 ms in one region and in each of three. No packet passed between regions but the log's.

`experiments/regions` runs the real processes in network namespaces, with 50 questions a second in each region. The machine was shared, with a load over 100 on 32 cores, so the two fleets ran side by side.
The p99 there is mostly waiting for a processor, and cannot show a difference of 5 ms.

| Whole question, ms | One region | The worst of three |
|---|---|---|
| Median | 8.5, 8.5, 10.8 | 7.8, 8.7, 9.4 |
| p99 | 30.8, 34.4, 46.0 | 31.1, 48.2, 38.8 |

Twice, the region with the log's leader was cut off for 20 s. None of the other two regions' 3,994 questions in that time failed or paid a redraw, and the cut region went on answering the phones inside it.
Thirty phones outside, which allowed it and one other, lost no question. Each paid one redraw, and they went back to it by themselves.

## Cost

| | Before | After |
|---|---|---|
| CPU of 300 questions in a fleet with no regions, in s, side by side (`scenario.BenchmarkQuestion`) | 3.98, 3.96, 3.99, 4.23, 4.10 | 3.85, 3.87, 3.84, 4.04, 4.04 |
| Allocations for each | 6,508 | 6,537 |

I know no cause for the 3% gain. A gateway does one more comparison for each token. A view of 2,000 seats in nine pools has 6,287 bytes with its proofs, with six open epochs and five shards of five replicas in each region.
The phone grew by 600 lines.

## Keeping the first region first

`provision machines` refused a topology that put another region first, but only if the fleet answered. `provision all` never asks the fleet, so it took such a topology, and the first region's questions would fail two rotations later.
Both now fall back on the config that the folder last gave a log replica. The first trust root would not do: a fleet that gained its regions later names none there.
A folder that holds no such config, while the fleet is down, [goes by that root's relays](bugs/lost-config-lets-regions-swap.md).
