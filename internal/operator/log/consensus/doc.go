// Package consensus orders the log's commands among three or five replicas. It is
// etcd Raft, made safe for a replica that returns with an old or empty disk.
//
// It has no I/O and no clock. After each call of Tick, Step, Propose, Compact,
// Refound, Discard or Resign, the caller must carry out every Output that Next returns.
//
// Raft assumes that a disk never forgets. A replica cannot tell whether its
// disk did, so at every start it picks a new run ID and:
//
//  1. has a quorum of peers accept that ID, after which they ignore its earlier
//     runs and forget what those acknowledged. That is both of two, or three of four;
//  2. learns those peers' term and last entry;
//  3. votes only in higher terms, and only for logs at least that current,
//     its own included.
//
// Of five replicas, the peer that was not asked may lead, and still count an
// earlier run. So each vote and acknowledgement names the runs that its sender
// has accepted, and counts only together with those very runs.
//
// No committed entry is lost as long as no second disk is damaged before the
// first replica has caught up. A disk from before a restore counts as empty: see Era. If most disks
// are lost, the log goes on from those that are left, and a lost one that turns up cannot harm it: see loss.go.
//
// # The recovery rule in full
//
// At every start a replica does this:
//
//  1. It picks a random run ID. Every message names the sender's run and the receiver's, and a Raft message counts only
//     if both are the ones that the receiver has accepted.
//  2. A peer accepts a run when that run answers its current random challenge, which it then changes. A late answer
//     from a dead run therefore cannot displace a live one. A leader that accepts a run forgets how much of the log
//     that replica held.
//  3. Once a peer has accepted the run, it reports its term and its last entry. Replicas report while they are starting
//     too.
//  4. With a quorum of reports, both of two or three of four, the replica joins Raft in the highest term that it knows,
//     and counts its vote in that term as cast.
//  5. Its floor is the most current last entry in the lowest quorum of reports. Until its own log has reached the
//     floor, it does not campaign, and votes only for a log that has. It serves no checkpoint until it has applied that
//     far.
//
// While it waits, it keeps asking, and keeps each peer's lowest report. Any one report covers what its earlier runs
// helped to commit, whereas a high one may end in an entry that was never committed and that nobody holds any more.
//
// Among five, the peer that was not asked may lead, and still count an earlier run. So each message also names the run
// of every replica that its sender has accepted. A leader or candidate that gets an acknowledgement or a vote drops
// each run that its sender does not name, for 200 ms. When it accepts a run, it forgets all acknowledgements and votes
// so far.
//
// Creating a log writes a snapshot at term 1, index 1, and no floor is lower. So empty folders elect nobody.
//
// A replacement machine has a higher generation. Peers store the highest that they have seen of each replica, pass it
// on in every report, and ignore a lower one. A machine that hears of its own replacement stops.
//
// A leader sends a heartbeat every 100 ms. A follower gives up on it after 600 ms of silence, and a leader that hears
// no majority steps down within 2 s. These times grow while disks or processors are slow, up to syncs of 10 s.
//
// # Eras
//
// Raft takes two entries with the same term and index for the same entry. That fails across a restore or a reclaim, so
// the upper 32 bits of a term are its era.
//
//   - Era 0 begins with a new log. A restore by v0.3 began it too.
//   - Era 1 begins when a replica that holds a log joins Raft. An ordinary election carries the log over. A disk of era
//     0 counts as empty at a start if a quorum of peers report a last entry of a later era, or some of them do and the
//     rest are empty. Such a log holds all that era 0 committed.
//   - Any later era is a time, in Unix seconds. It begins with a restore, which writes a snapshot at the era's first
//     term, and at one more than the log's size. The time is the one that a quorum of witnesses vouches for. A reclaim
//     writes the same, at the next second that is its replica's own, counted in turn. A disk of an earlier era counts
//     as empty as soon as its replica hears a term of the new one. The replica then starts a new run.
//
// A peer with an empty disk is heeded in any era. A peer whose term is of a later era than its log, as only v0.3 could
// leave it, is ignored until its folder is emptied.
//
// A replica never gives up a disk that holds a checkpoint cosigned at or after a restore's time, since its log went on
// and may have more. It ignores that era, and names the peer in its log.
//
// Most disks may also be lost with nothing to reclaim. A replica that joins Raft with nothing logged, beside a peer
// that reports an empty disk, therefore skips 16,384 terms, which the lost disks may have used. A replica whose
// leader's log contradicts what it has applied starts again on an empty disk. So does one that is sent a checkpoint of
// another tree than its own, once a majority of the replicas serve that checkpoint or a later one.
//
// Each report also names the newest cosigned tree on the sender's disk. A replica that lacks entries of that tree,
// although its last entry is no older than the sender's, starts again on an empty disk. Raft makes no such pair of logs
// unless most disks have gone back. So a higher term never outranks cosigned entries.
//
// The simulation checks that no two replicas ever commit different entries, that no term has two leaders, and that the
// log recovers once the faults end. Another test takes each part of the rule away, and must see it fail.
package consensus
