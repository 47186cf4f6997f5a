# Questions outlive the log

## The problem

Phones refuse cosignatures that are ten minutes old, and only the log's leader asked for new ones. In a stress test of `68e117b`, every phone stopped
ten minutes after the log did. Two lost replicas of three, or a slow restore, so stopped a fleet in which every machine on a question's path was well.

A witness cosigns for anyone who shows it a checkpoint that the log has signed. So no new trust is needed. The questions were who asks, and how the answer spreads.

## Who asks

None but the last was built. The rates are arithmetic, for 2,000 platforms and 100 other servers.

| Option | Against it |
|---|---|
| A longer `max_manifest_age` | Hostile servers could hide a logged revocation for as long |
| Every mirror asks the witnesses | About 110 requests a second at each witness, where the log makes 0.1. Public witnesses limit that. GPU machines would need a path to the internet |
| Surviving replicas ask | None may survive, and none runs during a restore |
| Gateways ask | Platforms and ledger replicas do not call them, and they have no path out |
| A new role | One more thing to deploy, which is idle until the day that it must work |
| **Issuers ask** | Other servers must reach their private port |

Issuers stand in every zone, already call out to the identity provider, and are few. They serve the replica's own interface, so a mirror has one way to follow both.
The deputy uses the leader's client of the witnesses and its search of their parcels. For that, a request now carries a `provable` tree: a replica's disk, or a mirror's hashes.

## What took thought

- **The log may die between two witnesses.** If three have cosigned a larger checkpoint, neither size has a quorum. A mirror holds no entries,
  so the deputy takes them from those witnesses' parcels, and passes them on before the others cosign. A restore then finds all that phones have seen.
- **Deputies follow one another,** or ten of them would ask a witness ten times as often as it allows. But each then counts as the other's live log for ever.
  So a reply carries the age of the last real quorum, and that age is passed on.
- **We first meant to judge "under 15 s old" by the cosignatures' timestamps.** The manual allows each clock a minute of error, so half a fleet could have stayed unready. The monotonic age needs no agreement.
- **The day must survive restarts.** A manifest has no date, so each deputy stores when it last heard the log. One with an empty disk leaves the job to the others.

## What we saw

`e2e.TestADayWithoutTheLog` kills all three replicas of a real fleet, and puts every clock forward to 1, 6 and 23 hours. At each, an issuer, a gateway, a relay and a platform
are killed and started, and an old phone and a new one are answered. At 25 hours the phone says `stale-log`. It is answered again once the log returns. It plays no load, and repeats a question that fails while the fleet wakes from a jump.
At that return one seat of three left the manifest for one entry, and the monitor said so.
[A later test](incidents.md) plays six hours under load.

## What is left

Nothing evicts a dead seat meanwhile. A monitor that lacks the last entries cannot fetch them until the log returns. A witness that knows only a retired key of the log's could not cosign for a deputy, until [a later fix](bugs/deputy-lacks-retired-signature.md).
