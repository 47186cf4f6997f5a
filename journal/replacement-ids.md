# A replacement has a random ID

## The problem

A generation is one more than the topology says, so two copies of a topology give two machines the same one. Each of these [twins](bugs/twin-replicas-accept-twice.md) could pair with another peer.
Provisioning cannot be the only guard, since it must work while the fleet is down.

## The options

| Option | Verdict |
|---|---|
| Of two twins, the higher ID wins | Safe by the proof for generations, and needs no new format if the ID fits in the number. **Shipped for the log**, whose generation has 64 bits. Whether the later machine takes over or exits is chance. A ledger's mark has only 16 bits for it, so twins' marks would mix |
| Each peer keeps the first ID that it meets | Peers that meet different twins never agree, and a refilled disk forgets |
| Peers pass IDs on. A twin is refused, and news of both ends both | **Shipped for the ledger.** What replicas know only grows, so they agree in the end. The operator meant the first machine to go, so ending it costs one more `topology replace` |

`topology replace` draws the ID, since only the topology shows that the command ran twice. It travels in the certificate, where servers of the last release ignore it: they would refuse a new config key.
That also lets every server refuse the twin of a gateway or a relay.

Replicas now store what spenders have seen. [That was dropped once](bugs/replaced-heir-accepts-twice.md), because the `ledger-marks` of an earlier fleet would end a sound replica. It does, with a clear error, and the other choice accepts tokens twice.

## Costs

- Once a replica is replaced, its shard's journals have a form that `dd575e06` cannot read, and the new machine cannot go back to that release. Nor can that release's tools read the topology.
- A replacement's ballots are 4 bytes longer, and a showing is 81 bytes where it was 23. A spender does one more atomic load for each spend.
- A hostile gateway can end a shard's replicas by showing a high generation. Before, it could have the shard void an epoch. The protocol assumes honest spenders.

## Wrong guesses

- That a replacement of the last release should take a fixed ID. The upgrade alone then changed the journal, and an independent test, by a model, found that such a shard could not go back. It now has none, and gives way to a twin.
- That 300 random schedules with twins would find the double accept under the old rules. They did not, so a scripted schedule plays it.
- That a voter should greet each new machine at once. A greeting tells a starting replica that it is not alone, so the replacement waited for spenders. The same test saw that by reading. A voter now greets only a machine that is sound and has not announced itself.

## The simulation

Fresh schedules with twins found [two more voids](bugs/late-spender-recalls-refilled-replica.md), and no double accept. With the last rules, shards of three then played the 100,000 seeds from 900000001.
Seed 900087271 showed the void that is left, before the simulation excused it for every late spender, and the last 13,000 were played after that. Shards of five passed 40,000.
An independent reading, by a model, found that excuse far wider than the fault, so it was removed. Such seeds fail again until the fault is fixed.
