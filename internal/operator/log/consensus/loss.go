package consensus

import (
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"larchmere.example/blindlot/internal/verify/checkpoint"
)

// A majority's disks can commit entries that no other replica hears of. If they are all lost, the log goes on without
// those entries, and any of the disks may yet turn up. It must then neither outrank the log nor pass for a part of it.

// lostTerms is more terms than a majority can go through while it logs nothing that a witness sees.
const lostTerms = 1 << 14

// sharesLoss reports whether this replica has logged nothing, and a peer's disk is empty, in a log that is not new. The terms that
// a majority had reached may then be unknown to the rest, so it skips them.
func (c *Core) sharesLoss() bool {
	empty := func(p *peer) bool { return p.reported && p.last.Before(genesis) }
	return c.promise.Term > 0 && !genesis.Before(c.last()) && slices.ContainsFunc(c.peers, empty)
}

// outranksWhatItLacks reports whether this log would win an election against a peer's, although it lacks entries that
// the peer has seen cosigned. Those were committed before their checkpoint was proposed, so Raft puts them into every log that is as
// current as the peer's. This one is therefore from a branch that a majority's disks have lost, or that began when they were lost.
func (c *Core) outranksWhatItLacks(h *Hello) bool {
	return !c.last().Before(h.Last) && h.Cosigned.Size > c.newestCosigned().Size && c.cfg.Lacks(*c.wholeDisk(), h.Cosigned)
}

func (c *Core) newestCosigned() checkpoint.Tree {
	if last := c.last(); last != c.cosignedAt {
		c.cosigned, c.cosignedAt = c.cfg.Cosigned(*c.wholeDisk()), last
	}
	return c.cosigned
}

// contradicts reports whether a present leader's log lacks an entry that this replica has applied. Raft never looks
// behind what is committed, and would acknowledge the leader's entries there as its own.
func (c *Core) contradicts(m *pb.Message) bool {
	differs := func(p Position) bool {
		return p.Index <= c.applied.Index && p.Term > c.applied.Term || p.Index == c.applied.Index && p.Term != c.applied.Term
	}
	switch {
	case m.GetTerm() < c.promise.Term:
	case m.GetType() == pb.MsgSnap:
		return differs(PositionOf(m.GetSnapshot().GetMetadata()))
	case m.GetType() == pb.MsgApp:
		return differs(Position{Term: m.GetLogTerm(), Index: m.GetIndex()}) ||
			slices.ContainsFunc(m.GetEntries(), func(e *pb.Entry) bool { return differs(PositionOf(e)) })
	}
	return false
}

// Refound does what a restore does, in a replica that runs. If it leads in term, it replaces its log by the
// state machine of one with so many entries, and opens an era that is later than now.
func (c *Core) Refound(term uint64, now Era, entries uint64, state []byte) error {
	if s := c.Status(); s.Leader != c.cfg.ID || s.Term != term {
		return ErrNotLeader
	}
	era := max(now, EraOf(term).beginning(), c.cfg.Witnessed(*c.wholeDisk())) + 1
	// The next leader may do the same before it hears of this one, so no two replicas choose one era.
	for int(era%Era(c.cfg.Replicas)) != int(c.cfg.ID-1) {
		era++
	}
	d := Restored(era, entries, state)
	c.promise.Term, c.promise.Vote = d.Term, 0
	c.rerun(d.Snapshot)
	return nil
}
