package consensus

import pb "go.etcd.io/raft/v3/raftpb"

// An Era is one life of the cluster, and the upper half of each of its terms. Raft takes two entries with the
// same term and index for the same entry, which is true only among logs that grew from one beginning. A restore is a
// new beginning, and so is Refound. Each opens an era, and a disk of an earlier era counts as empty.
//
// The era of a restore is the time at which the witnesses vouched for it, in Unix seconds.
type Era uint32

const (
	// unmarked is the era of disks whose restores, if they had any, counted terms from 2 again.
	unmarked Era = 0
	// firstEra follows it by an ordinary election, which carries the log over.
	firstEra Era = 1
)

// EraOf returns the era that a term belongs to.
func EraOf(term uint64) Era { return Era(term >> 32) }

func (e Era) firstTerm() uint64 { return uint64(e) << 32 }

// beginning is the same for two eras if their logs grew from one another.
func (e Era) beginning() Era { return max(e, firstEra) }

// SameBeginning reports whether no restore that opened an era lies between two terms.
func SameBeginning(a, b uint64) bool { return EraOf(a).beginning() == EraOf(b).beginning() }

// meetEra reports whether a peer's Hello is of this replica's beginning, and so may be heeded. Runs are accepted only by
// such a Hello, and a run ends when it meets a later era, so no Raft message passes from one beginning to another.
// A peer that is heeded for its empty disk accepts no run of this era before it has joined the era.
func (c *Core) meetEra(p *peer, h *Hello) bool {
	switch theirs := EraOf(h.Term); {
	case !h.Last.Before(genesis) && !SameBeginning(h.Last.Term, h.Term):
		// A replica of release 04e153e has taken up a later era's term, and kept its log.
	case SameBeginning(h.Term, c.promise.Term):
		return true
	case h.Term < c.promise.Term && h.Last.Before(genesis):
		// An empty disk belongs to any era. A replica of release 04e153e learns a term only from peers that heed it.
		return true
	case h.Term < c.promise.Term:
		c.greet(p, 0, false) // tells it of this era
	case c.cfg.Witnessed(*c.wholeDisk()) >= theirs:
		// This log went on after that restore, and may hold entries that the restored one lacks.
		c.outdated = p.id
	default:
		c.promise.Term, c.promise.Vote = theirs.firstTerm(), 0
		c.Discard()
	}
	return false
}

// outlived reports whether this replica's log ends in the unmarked era although a majority's do not, or are empty.
// Such a log may be from before an unmarked restore. It is safe to discard even if it is not, since any log that ends
// in a later era holds everything that the unmarked era committed.
func (c *Core) outlived() bool {
	if last := c.last(); EraOf(last.Term) != unmarked || !genesis.Before(last) {
		return false
	}
	var later, empty int
	for _, p := range c.peers {
		switch {
		case !p.reported:
		case EraOf(p.last.Term) != unmarked:
			later++
		case !genesis.Before(p.last):
			empty++
		}
	}
	return later > 0 && later+empty >= c.quorum()
}

// Discard starts a new run on an empty disk, which keeps only the promise. The last Output need not have been applied.
func (c *Core) Discard() { c.rerun(NewSnapshot(Position{}, nil)) }

// rerun starts a new run on a disk that holds only the promise and a snapshot.
func (c *Core) rerun(snapshot *pb.Snapshot) {
	cfg := c.cfg
	cfg.Run = cfg.Rand.Uint64() | 1
	*c = *newRun(cfg, Disk{Promise: c.promise, Snapshot: snapshot})
	c.rewrite, c.restart = true, snapshot
}
