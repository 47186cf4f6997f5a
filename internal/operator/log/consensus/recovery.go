package consensus

import (
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

// A peer is what this run knows of another replica. None of it is stored.
type peer struct {
	id ID

	// run is the only run of the peer whose Raft messages count, or zero. A
	// run is accepted when it answers challenge, which then changes. So a
	// late answer from a dead run can never displace a later run.
	run, challenge uint64

	// What the peer reported once it had accepted our run, and so could no
	// longer be changed by our earlier ones.
	reported bool
	term     uint64
	last     Position

	shunned     int // ticks for which it is still ignored, so that two peers cannot have each other dropped without pause
	snapshotAge int // ticks for which a snapshot has been on its way
}

func (c *Core) peer(id ID) *peer {
	for _, p := range c.peers {
		if p.id == id {
			return p
		}
	}
	return nil
}

func (c *Core) newChallenge() uint64 { return c.cfg.Rand.Uint64() | 1 }

// quorum is a majority of the cluster. So many peers include one from any majority, even from one
// that an earlier run of this replica was part of.
func (c *Core) quorum() int { return c.cfg.Replicas/2 + 1 }

// floor is the least position of a log that surely holds every committed entry: the highest that the
// lowest quorum of peers has reported. It is never below genesis, so empty disks alone elect nobody.
func (c *Core) floor() Position {
	var reports []Position
	for _, p := range c.peers {
		if p.reported {
			reports = append(reports, p.last)
		}
	}
	slices.SortFunc(reports, Position.compare)
	return slices.MaxFunc([]Position{genesis, reports[c.quorum()-1]}, Position.compare)
}

func (c *Core) send(p *peer, m Message) {
	m.From, m.To, m.FromRun, m.ToRun = c.cfg.ID, p.id, c.cfg.Run, p.run
	if c.cfg.Replicas > FewestReplicas {
		m.Runs = new([MostReplicas]uint64)
		for _, other := range c.peers {
			m.Runs[other.id-1] = other.run
		}
	}
	c.outbox = append(c.outbox, m)
}

// pair drops each run that the sender of a vote or an acknowledgement has not accepted too. One that
// is alive is soon accepted again, and then asked again.
func (c *Core) pair(from *peer, m Message) {
	if t := m.Raft.GetType(); m.Runs == nil || t != pb.MsgAppResp && t != pb.MsgVoteResp {
		return
	}
	for _, p := range c.peers {
		if p != from && p.run != 0 && p.run != m.Runs[p.id-1] {
			c.setRun(p, 0)
			p.shunned = shunTicks
		}
	}
}

func (c *Core) greet(p *peer, answer uint64, ask bool) {
	c.send(p, Message{Hello: &Hello{
		Generations: c.promise.Generations,
		Challenge:   p.challenge,
		Answer:      answer,
		Ask:         ask,
		Term:        c.promise.Term,
		Last:        c.last(),
		Cosigned:    c.newestCosigned(),
	}})
}

func (c *Core) stepHello(p *peer, m Message) error {
	h := m.Hello
	if h.Generations.of(c.cfg.ID) > c.cfg.Generation {
		return ErrReplaced
	}
	if h.Generations.of(p.id) < c.promise.Generations.of(p.id) {
		c.greet(p, 0, false) // tells it that it was replaced
		return nil
	}
	c.learnGenerations(h.Generations)
	if !c.meetEra(p, h) {
		return nil
	}
	if c.outranksWhatItLacks(h) {
		c.Discard()
		return nil
	}

	known := m.FromRun == p.run
	if !known && h.Answer == p.challenge {
		c.setRun(p, m.FromRun)
	}
	if m.ToRun == c.cfg.Run {
		c.takeReport(p, h)
	}
	if c.node == nil && len(c.peers)-len(c.Status().Awaited) >= c.quorum() {
		if c.outlived() {
			c.Discard()
			return nil
		}
		c.start()
	}
	if h.Ask || !known || m.ToRun != c.cfg.Run {
		c.greet(p, h.Challenge, false)
	}
	return nil
}

// learnGenerations drops a replaced machine, which may still be running.
func (c *Core) learnGenerations(g Generations) {
	for _, p := range c.peers {
		if g.of(p.id) > c.promise.Generations.of(p.id) {
			c.promise.Generations[p.id-1] = g.of(p.id)
			c.setRun(p, 0)
			if c.node == nil {
				p.reported = false
			}
		}
	}
}

// setRun accepts a run. A leader must then forget how much of the log the peer
// held: Raft never lowers that mark, and would tell an empty disk to commit
// entries that it lacks. Removing the voter and adding it back resets the
// mark. In between the quorum is two of two, which is also two of three, or
// three of four, which is also three of five.
//
// Among five, what other peers have said was not paired with the new run, so that
// is forgotten too.
func (c *Core) setRun(p *peer, run uint64) {
	p.run, p.challenge = run, c.newChallenge()
	switch c.Status().Leader {
	case p.id: // its lease ended with its last run
		must(c.node.ForgetLeader())
		c.restartTimer(leaseTicks)
	case c.cfg.ID:
		for _, other := range c.peers {
			if other == p || run != 0 && c.cfg.Replicas > FewestReplicas {
				c.node.ApplyConfChange(&pb.ConfChange{Type: pb.ConfChangeRemoveNode.Enum(), NodeId: new(uint64(other.id))})
				c.node.ApplyConfChange(&pb.ConfChange{Type: pb.ConfChangeAddNode.Enum(), NodeId: new(uint64(other.id))})
			}
		}
	default:
		if c.cfg.Replicas > FewestReplicas && c.node != nil && c.node.BasicStatus().RaftState == raft.StateCandidate {
			must(c.node.Campaign()) // which discards the votes so far
		}
	}
}

// takeReport keeps the lowest last entry that the peer has reported. Any one
// report covers all that our earlier runs helped to commit. A higher one may
// end in entries that were never committed and that nobody holds any more, and
// waiting for those would stop the log for good.
func (c *Core) takeReport(p *peer, h *Hello) {
	if !p.reported || h.Last.Before(p.last) {
		p.last = h.Last
	}
	p.reported, p.term = true, max(p.term, h.Term)
}
