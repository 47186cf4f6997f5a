# Ledger shards of five, and void epochs that mend themselves

## The problem

A starting replica cannot tell whether its disk is old, so in a shard of three it needs both peers. With one dead, the restart of a second stopped the shard, and [no handover can mend that](ledger-no-handover.md).

## The rules for five

The core now counts to a quorum wherever it counted to two. Three yeses accept a spend, and any three of a replica's four peers include one of the other two voters. Four things did not carry over by counting alone.

| With three | With five |
|---|---|
| Two yeses agree on each other's runs | All three pairs must. The one voter that a new run copies may be either of the others |
| A run has announced itself to every peer before it votes | It may have missed one, whose votes would never pair with its own. It goes on announcing itself while it votes |
| A damaged replica that finds a damaged peer voids | It waits for three sound peers, which hold everything. It voids only beside two damaged ones |
| A generation that spenders know and the disk lacks proves the disk old | The replica may only have been away. It counts as damaged all the same, which makes it copy three sound peers |

## Growing

| Option | Verdict |
|---|---|
| Add two replicas to a running shard, with a quorum for each epoch | Not built. A replica would vote in some epochs and wait in others, and damage, marks and voiding would each need two meanings at once |
| **New shards of five, which get the new epochs** | Shipped. It is how shards were already added. For three days both sets run |

The agreed format listed the members once for each open epoch. Five shards in six epochs would take 1.7 KB of every view, which has 1.4 KB to spare.
A shard's members never change, so extension 19 lists each shard once, in 55 bytes, and a fleet with only threes lists nothing.
The controller asks every gateway and issuer for its shards before it gives a new one an epoch. That is for availability. Safety does not rest on it: a spender or replica whose config differs from the log refuses,
and every message carries the shard's size in its version, so a gateway of `68e117b` gets no vote from a shard of five.

## The simulation

The first run failed at seed 56, with a token accepted twice. A damaged replica had heard that two peers were damaged, had copied only one of them, and so counted three copies and no doubt.
It now waits as soon as it has heard of them. That mistake is one of seven new weakened rules, which were all caught within 2,000 schedules.
30,000 schedules from seed 7000001 then passed, with 14.7 million attempts, 126,300 damaged disks and 9,894 voidings. No drill has played a shard of five under load.

Two failures of the new scripted schedule were its own. It demanded that a token be accepted in weather that repeats messages, which can lose one. And at seed 71 a refill took 24,000 ticks, at one frame for each slow round trip, where it waited for 20,000. It now waits for as long as the copy moves.

**A wrong guess** was that with one replica of five down, asking the lowest first would keep two copies of a question from splitting the votes. On real sockets the copy that was far from that replica hedged, and each won two.
Now all ask the lowest three at once, and only a copy with two yeses asks the fourth. That also saves a round trip.

## Beside three

`go run ./ledger speed -replicas 5` in `experiments/`, in turn with three on [the same machine](ledger-cost.md#each-change-by-itself). All replicas share one disk, which counts against five in the waits.

| Spends a second | Three: µs a spend | Five | Ratio of medians | Three: p99, ms | Five |
|---|---|---|---|---|---|
| 300 | 555, 486, 463 | 854, 934, 801 | 1.8 | 3.3, 2.4, 1.9 | 4.3, 4.3, 2.3 |
| 1,200 | 353, 347, 322 | 532, 536, 523 | 1.5 | 3.3, 4.4, 1.7 | 4.6, 5.6, 2.7 |
| 12,000 | 76, 68, 76 | 111, 102, 114 | 1.5 | 4.0, 5.8, 3.0 | 5.8, 6.9, 5.1 |

The bar for production's default was 1.2, so **the default stays three**. The bar was set when three replicas meant three votes. Five take less CPU than three did at `68e117b`.

## Void epochs

A void epoch lasted until an operator rotated the token key.

| Option | Verdict |
|---|---|
| The controller polls the replicas | It needs their addresses, and so new folders before an upgraded fleet gains anything |
| Gateways report `closed` verdicts | A quiet fleet would report nothing |
| **Replicas tell the controller** | Shipped. They know the log's address, and a sound fleet sends nothing |

It takes the word of two. That does not stop one hostile replica: its peers copy its `VoidBelow`, and then report too. Such a replica could already close its shard's epochs. Phones enforce a key's least lifetime, so a void in a key's first hour still lasts until that hour ends.
Under load on a busy guest, tokens were refused for about 2 s in one run and 12 s in another, by the count of refusals. We did not trace the second. A rotation must first make a new key. On `68e117b` all were still refused after 15 s.

## Regions

Extension 19 has a byte for a shard's region, which is always 0. [Tokens' homes](regions.md) took an extension of their own.

## Later: five by default

A restart beside a dead replica stops a shard of three, and no rule can mend that. So `topology` now gives a production shard five replicas. That is two more machines a shard, and 1.5 to 1.8 times the ledger's CPU for a spend.
Topologies list their machines, so those that exist keep theirs, and the chart follows the topology. Development topologies and the drill keep three.
