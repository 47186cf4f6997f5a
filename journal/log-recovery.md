# Raft with a disk that forgets

## The problem

An entry is on replicas A and B. B returns with an old disk and, with C, elects a leader that lacks it. The log's key
then signs a fork. Stock etcd Raft has a second failure: its leader remembers how much B held and never lowers that, so
its next heartbeat tells B to commit past the end of its log, and B panics.

## Options

| Option | Why not, or why |
|---|---|
| Detect a bad disk, and recover only then | An old disk looks just like a sound one |
| Remove the member and add a new one through the log | Needs a working quorum, so it fails in a whole-cluster restart |
| Start one term higher, which unseats the leader and resets its marks | Every restart costs an election and a new controller |
| Clamp the heartbeat's commit index | Ends the panic, but the leader still never resends what it thinks B has |
| **Learn both peers' term and last entry at every start; fence old runs; reset the leader's mark in place** | Chosen. A follower's restart costs no election |

The first four were set aside by reading the library, not built. The reset removes the voter and adds it back in the
leader's memory alone. In between the quorum is two of two, so nothing commits that would not have.

The price is that a starting replica needs both peers. With one down, a restart of another stops the log. Questions do
not wait for the log, so that is ten minutes for an operator to notice.

The election timer is ours. A replica below its floor must let its leader's lease run out and yet never campaign, which
Raft's one `Tick` cannot express. Raft also draws its timeouts from `crypto/rand`, so a seed could not have replayed a
schedule.

## Evidence

100,000 schedules of the real core and library passed: 380 million events, 6.7 million commits, 802,000 elections,
3.5 million crashes, 953,000 old or empty disks, 259,000 replacements and 384,000 snapshots installed. They were run again at `ab1a019`, with the same counts.

Each part of the rule was then taken away from outside the core (`-run EachPart -rates 2048`):

| Without | Schedules that fail, of 2,048 | For example |
|---|---|---|
| Any recovery: the replica trusts its disk | 782 | A fork |
| The peers' last entries | 779 | A fork |
| The peers' terms | 4 | Two leaders in one term |
| The second peer's report | 109 | A fork |
| Run IDs | 1,068 | Raft panics |
| Generations | 124 | A fork |
| Syncing before sending | 9 | A fork |

Three more were taken away by editing the core, for 5,000 schedules each:

| Change | Failures | |
|---|---|---|
| The leader keeps its mark | 2,935 | Raft panics |
| A replica keeps each peer's first report, not its lowest | 3 | The log stops for good |
| A run is accepted without a challenge | 0 | |

The second is the rule read plainly: "vote only for logs at least as current as the peers' were". If a peer's last entry
was never committed, and that one disk is then lost, nobody can ever satisfy the two that heard of it. Safety needs only
some report made after the fencing, so the lowest will do.

The third was a wrong guess: the challenge was expected to matter, as it does in the ledger. It stays, since "a dead run
is never heard again" is far easier to reason from, but no schedule has shown that the log needs it.

Without terms only 1 schedule in 500 fails, so the 200 in an ordinary test run would likely miss a fault of that kind.
Run all 100,000 after any change to the core.

## Failover

From the signal to a new leader, with real processes, eight times each, on a 32-core machine at a load average over 100:

| The leader is | ms |
|---|---|
| Paused | 636 to 844, in two sets of eight |
| Killed, and restarted at once | 255 to 648 |
| Stopped with SIGTERM, and hands over | 15 to 48, in two sets of eight |

A restarted leader first took 680 to 846 ms in the six runs where another replica won, since followers waited out the
lease of a run that they knew was dead. Now accepting a leader's new run ends its lease.

## Slow replicas

Tests on starved cores showed eight terms and 20 s before a first leader. A candidate waited at most 650 ms for votes, and a voter writes to disk before it answers.
So replicas that are all slow never agreed. Backing off after each failed campaign was rejected, since it also slows the failover after two real crashes in a row.
Instead a replica's clock slows when its own ticks are kept waiting, which needs no change to the core.

With a sleep added to every write of all three replicas, this is the time to elect a leader and acknowledge three entries, and the term reached. One run each:

| A write takes | Fixed clock | Clock that slows |
|---|---|---|
| 300 ms | 9 s, term 4 | 6 s, term 2 |
| 500 ms | 18 s, term 8 | 10 s, term 2 |
| 700 ms | No leader in 60 s | 14 s, term 2 |
| 1 s | No leader in 60 s | 29 s, term 4 |
| 2 s | No leader in 60 s | No leader in 60 s |

The clock slows five-fold at most. Beyond that, one slow leader's heartbeats would come too seldom for its prompt followers.

## What it does not cover

Two disks damaged together can lose an entry. The witnesses keep that from becoming a fork: a
new leader must have its present tree cosigned before it may add to it. A test rolls back all three disks, and the log
stops without signing anything new.
