# A sick leader, five replicas, and a lost log

## One watchdog

Raft replaces a leader that is silent. It kept, for ever, one that had lost its route to the witnesses or heard no platform, and a replica whose disk hung still called itself ready.

| Option | Why not |
|---|---|
| Resign on any trouble | If the witnesses are down for everyone, leadership circles, and each new leader is useless until it is cosigned |
| Ask peers whether they can connect to the witnesses | A path can pass a probe and drop a request |
| **Ask a peer to do the job, and hand over if it can** | Chosen. The peer has its committed tree cosigned, which is always safe, and counts who calls it |

Gateways count before platforms, or two replicas that each heard one kind would take turns. A hung disk needs no comparison: the replica's loop stops, so peers elect another,
and the watchdog only has to stop it answering. To tell a follower that is behind from an idle log, the leader commits an empty entry when nothing else has been for 12 s.

## Five replicas

A replica that starts cannot trust its disk, so of three it needs both peers. The obvious rule for five, three peers of four, is wrong. The peer that was not asked
may be the leader. It holds an acknowledgement from the replica's earlier run, gets one more from a peer that has already reported, and commits an entry that only two disks hold.

| Option | Result |
|---|---|
| Ask all four | Safe, and worse than three replicas |
| Raise the term at each start | An election at every restart, and we could not show that it bounds the term of the unheard peer |
| **Pair by runs, as the ledger does** | An acknowledgement or a vote names the runs that its sender accepted, and others are dropped |

Without the pairing the simulation forks in its first 32 schedules, once it has a fault that isolates a leader with one peer. With it, 20,000 schedules with a million crashes were clean.
The first version stormed in 3 schedules of 400: two peers that were cut off from each other had the leader drop and accept them in turn, at the speed of the network. A dropped run now waits 200 ms.

Five replicas in three zones still do not bear a lost zone *and* a restart. That needs five zones.

## Restoring

Relays and monitors were thought to hold copies. They hold hashes, and a log of hashes cannot be audited. So an archive is its own small program, which follows the log.
A restore writes one replica's snapshot at a position that grows with the copy's size. The recovery rule then does the rest: the other replicas start empty, and a longer copy prevails.

## Mirrors

Each server held every hash: 64 bytes an entry. A mirror now holds the partial tile of each level, and full tiles in a bounded cache that is keyed by their hash, so a false tree cannot poison it.

| Log entries | Heap of a mirror that has served phones of every age |
|---|---|
| 1,000 | 3.6 MB |
| 100,000 | 7.0 MB |
| 1,000,000 | 6.7 MB |

The first measurement gave under 1 MB at a million, which was too good: the test's entries were all alike, and so were its tiles.
A view costs 2 µs as before if it is cached, and about 15 µs where it cost 11 if not. Phones spread evenly over 100,000 entries, a third of them beyond the cache, cost 300 µs each.
