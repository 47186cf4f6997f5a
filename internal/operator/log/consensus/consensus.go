package consensus

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"larchmere.example/blindlot/internal/verify/checkpoint"
)

// A cluster has one of these sizes.
const (
	FewestReplicas = 3
	MostReplicas   = 5
)

// An ID numbers a replica, from 1.
type ID uint8

// Times, in ticks.
const (
	heartbeatTicks   = 2
	leaseTicks       = 12 // of silence, before a follower gives up on its leader
	jitterTicks      = 6  // the most that it then waits before it campaigns
	yieldTicks       = 8  // and so many more if it yields, so that any other has had its try
	checkQuorumTicks = 20
	shunTicks        = 4
	snapshotTicks    = 20 // before a snapshot is sent again
)

// Errors of a Core.
var (
	ErrNotLeader = errors.New("this replica does not lead")
	ErrReplaced  = errors.New("a machine of a higher generation has replaced this one")
)

// Config is what a Core needs beside its disk.
type Config struct {
	ID         ID
	Replicas   int
	Generation uint64
	Run        uint64     // random, never zero, and new at every start
	Rand       *rand.Rand // for challenges and timeouts
	Logger     raft.Logger
	// Witnessed returns the time of the newest cosigned checkpoint on a disk, applied or not, or zero.
	Witnessed func(Disk) Era
	// Cosigned returns that checkpoint's tree, or the zero Tree.
	Cosigned func(Disk) checkpoint.Tree
	// Lacks reports whether a disk surely lacks some entry of a cosigned tree.
	Lacks func(Disk, checkpoint.Tree) bool
}

// A Core is one run of one replica. It is not safe for concurrent use.
type Core struct {
	cfg     Config
	storage *raft.MemoryStorage
	node    *raft.RawNode // nil until a quorum of peers has reported
	peers   []*peer

	promise  Promise  // as the next Output will leave it on disk
	saved    Promise  // as the last Output left it
	applied  Position // the last committed entry in any Output
	caughtUp bool     // the log has reached the floor, in this run
	current  bool     // and so has applied

	cosigned   checkpoint.Tree // what Config.Cosigned returned
	cosignedAt Position        // while the log ended here

	silence, timeout int // ticks since a leader was heard, and until a campaign
	yields           bool

	outdated ID // the last peer that was heard from a restore that this log has outrun

	rewrite bool         // the next Output replaces the whole disk
	restart *pb.Snapshot // and the state machine, with this
	outbox  []Message
}

// An Output is work for the caller, to be done in the order of its fields.
type Output struct {
	// Requests ask for votes and carry entries. They promise nothing, so peers may write while this replica does.
	// No answer is heeded before Write is durable.
	Requests  []Message
	Write     *Disk        // must be durable before anything below happens
	Messages  []Message    // may be lost, delayed or repeated
	Restore   *pb.Snapshot // replaces the state machine
	Committed []*pb.Entry  // are applied to it
}

// New starts a run on a disk, whose snapshot the caller has restored.
func New(cfg Config, d Disk) (*Core, error) {
	if d.Generations.of(cfg.ID) > cfg.Generation {
		return nil, ErrReplaced
	}
	return newRun(cfg, d), nil
}

func newRun(cfg Config, d Disk) *Core {
	c := &Core{cfg: cfg, storage: raft.NewMemoryStorage(), promise: d.Promise, saved: d.Promise}
	c.promise.Generations[cfg.ID-1] = cfg.Generation
	if d.Snapshot == nil {
		d.Snapshot, c.rewrite = NewSnapshot(Position{}, nil), true
	}
	c.applied = PositionOf(d.Snapshot.GetMetadata())
	snapshot, voters := NewSnapshot(c.applied, d.Snapshot.GetData()), new(pb.ConfState)
	snapshot.Metadata.ConfState = voters
	for id := range uint64(cfg.Replicas) {
		voters.Voters = append(voters.Voters, id+1)
	}
	must(c.storage.ApplySnapshot(snapshot))
	must(c.storage.Append(d.Entries))
	for id := ID(1); int(id) <= cfg.Replicas; id++ {
		if id != cfg.ID {
			p := &peer{id: id, challenge: c.newChallenge()}
			c.peers = append(c.peers, p)
			c.greet(p, 0, true)
		}
	}
	return c
}

// must stops on an error that only a broken invariant can cause.
func must(err error) {
	if err != nil {
		panic(fmt.Errorf("consensus: %w", err))
	}
}

// start joins Raft in the highest term that any replica has seen. The vote in
// that term counts as cast, since an earlier run may have cast it.
func (c *Core) start() {
	for _, p := range c.peers {
		c.promise.Term = max(c.promise.Term, p.term)
	}
	if !c.last().Before(genesis) {
		c.promise.Term = max(c.promise.Term, firstEra.firstTerm())
	}
	if c.sharesLoss() {
		c.promise.Term += lostTerms
	}
	c.promise.Vote = c.cfg.ID
	must(c.storage.SetHardState(&pb.HardState{
		Term: new(c.promise.Term), Vote: new(uint64(c.promise.Vote)), Commit: new(c.applied.Index),
	}))
	node, err := raft.NewRawNode(&raft.Config{
		ID:                        uint64(c.cfg.ID),
		ElectionTick:              checkQuorumTicks,
		HeartbeatTick:             heartbeatTicks,
		Storage:                   c.storage,
		Applied:                   c.applied.Index,
		MaxSizePerMsg:             1 << 20,
		MaxInflightMsgs:           16,
		CheckQuorum:               true,
		PreVote:                   true,
		DisableProposalForwarding: true,
		Logger:                    c.cfg.Logger,
	})
	must(err)
	c.node = node
	// There is no lease to wait out, and pre-votes cannot unseat a leader.
	c.restartTimer(leaseTicks)
}

func (c *Core) restartTimer(silence int) {
	c.silence, c.timeout = silence, leaseTicks+2+c.cfg.Rand.IntN(jitterTicks)
}

// Tick advances time. Raft's own clock runs only in the leader. The election
// timer is ours, because a replica that has not caught up must let its
// leader's lease run out and yet never campaign.
func (c *Core) Tick() {
	for _, p := range c.peers {
		p.shunned = max(p.shunned-1, 0)
		if p.run == 0 || !c.caughtUp {
			c.greet(p, 0, true)
		}
	}
	if c.node == nil {
		return
	}
	if c.node.BasicStatus().RaftState == raft.StateLeader {
		c.silence = 0
		c.node.Tick()
		c.retrySnapshots()
		return
	}
	if c.silence++; c.silence >= leaseTicks {
		must(c.node.ForgetLeader())
	}
	if c.silence >= c.timeout && c.caughtUp && (!c.yields || c.silence >= c.timeout+yieldTicks) {
		c.restartTimer(leaseTicks / 2)
		must(c.node.Campaign())
	}
}

// Yield says whether a peer would lead better. The replica then campaigns only after that one has had time to.
func (c *Core) Yield(yields bool) { c.yields = yields }

// retrySnapshots ends Raft's wait for a snapshot that went unanswered.
func (c *Core) retrySnapshots() {
	var waiting [MostReplicas + 1]bool
	c.node.WithProgress(func(id uint64, _ raft.ProgressType, pr tracker.Progress) {
		waiting[id] = pr.State == tracker.StateSnapshot
	})
	for _, p := range c.peers {
		if p.snapshotAge++; !waiting[p.id] {
			p.snapshotAge = 0
		} else if p.snapshotAge >= snapshotTicks {
			p.snapshotAge = 0
			c.node.ReportSnapshot(uint64(p.id), raft.SnapshotFailure)
		}
	}
}

// Step takes a message from a peer. Its only error is ErrReplaced, after which
// the replica must stop.
func (c *Core) Step(m Message) error {
	p := c.peer(m.From)
	switch {
	case p == nil || p.shunned > 0 || m.To != c.cfg.ID:
	case m.Hello != nil:
		return c.stepHello(p, m)
	case m.FromRun != p.run || m.ToRun != c.cfg.Run:
		c.greet(p, 0, false)
	case c.node != nil:
		c.pair(p, m)
		c.stepRaft(m.Raft)
	}
	return nil
}

func (c *Core) stepRaft(m *pb.Message) {
	if c.contradicts(m) {
		c.Discard()
		return
	}
	if !c.caughtUp {
		switch m.GetType() {
		case pb.MsgTimeoutNow:
			return
		case pb.MsgVote, pb.MsgPreVote:
			if (Position{Term: m.GetLogTerm(), Index: m.GetIndex()}).Before(c.floor()) {
				return
			}
		}
	}
	_ = c.node.Step(m) // Raft refuses only messages that peers never send
	s := c.node.BasicStatus()
	heard := s.Lead == m.GetFrom() || m.GetType() == pb.MsgVote && s.GetVote() == m.GetFrom()
	if heard && m.GetTerm() == s.GetTerm() && m.GetType() != pb.MsgPreVote {
		c.restartTimer(0)
	}
}

// Propose appends a command if this replica leads in term. The command has
// taken effect once an entry at the returned position is committed.
func (c *Core) Propose(term uint64, command []byte) (Position, error) {
	if s := c.Status(); s.Leader != c.cfg.ID || s.Term != term {
		return Position{}, ErrNotLeader
	}
	at := Position{Term: term, Index: c.last().Index + 1}
	if err := c.node.Propose(command); err != nil {
		return Position{}, fmt.Errorf("%w: %w", ErrNotLeader, err)
	}
	return at, nil
}

// Compact replaces all applied entries with the state machine's encoding.
func (c *Core) Compact(state []byte) {
	if first, _ := c.storage.FirstIndex(); c.applied.Index < first {
		return
	}
	_, err := c.storage.CreateSnapshot(c.applied.Index, nil, state)
	must(err)
	must(c.storage.Compact(c.applied.Index))
	c.rewrite = true
}

// Resign asks an up-to-date follower to take over, and reports whether there
// is one to ask. Among equals it passes over the unready.
func (c *Core) Resign(unready ...ID) bool {
	if c.Status().Leader != c.cfg.ID {
		return false
	}
	var best tracker.Progress
	var heir uint64
	c.node.WithProgress(func(id uint64, _ raft.ProgressType, pr tracker.Progress) {
		asGood := pr.Match == best.Match && pr.RecentActive == best.RecentActive && heir != raft.None
		switch {
		case ID(id) == c.cfg.ID, asGood && slices.Contains(unready, ID(id)):
		case pr.Match > best.Match, pr.Match == best.Match && pr.RecentActive, asGood:
			best, heir = pr, id
		}
	})
	if heir != raft.None {
		c.HandOver(ID(heir))
	}
	return heir != raft.None
}

// HandOver asks a follower to take over, if this replica leads.
func (c *Core) HandOver(to ID) {
	if c.Status().Leader == c.cfg.ID {
		c.node.TransferLeader(uint64(to))
	}
}

// Next returns the next piece of work, if there is one. The caller must finish
// it before it calls any method again.
func (c *Core) Next() (out Output, ok bool) {
	var entries []*pb.Entry
	out.Restore, c.restart = c.restart, nil
	if ok = c.node != nil && c.node.HasReady(); ok {
		rd := c.node.Ready()
		c.absorb(rd, &out)
		entries = rd.Entries
		c.node.Advance(rd)
	}
	if c.node != nil && !c.current {
		c.caughtUp = c.caughtUp || !c.last().Before(c.floor())
		c.current = c.caughtUp && !c.applied.Before(c.floor())
	}
	if c.rewrite {
		out.Write = c.wholeDisk()
	} else if len(entries) > 0 || c.promise != c.saved {
		out.Write = &Disk{Promise: c.promise, Entries: entries}
	}
	for _, m := range c.outbox {
		if t := m.Raft.GetType(); t == pb.MsgApp || t == pb.MsgVote {
			out.Requests = append(out.Requests, m)
		} else {
			out.Messages = append(out.Messages, m)
		}
	}
	c.outbox, c.saved, c.rewrite = nil, c.promise, false
	return out, ok || out.Write != nil || len(out.Requests)+len(out.Messages) > 0
}

// absorb moves what Raft has ready into memory, the outbox and out.
func (c *Core) absorb(rd raft.Ready, out *Output) {
	if !raft.IsEmptyHardState(rd.HardState) {
		c.promise.Term, c.promise.Vote = rd.GetTerm(), ID(rd.GetVote())
	}
	if !raft.IsEmptySnap(rd.Snapshot) {
		must(c.storage.ApplySnapshot(rd.Snapshot))
		out.Restore, c.rewrite = rd.Snapshot, true
		c.applied = PositionOf(rd.Snapshot.GetMetadata())
	}
	must(c.storage.Append(rd.Entries))
	if out.Committed = rd.CommittedEntries; len(out.Committed) > 0 {
		c.applied = PositionOf(out.Committed[len(out.Committed)-1])
	}
	for _, m := range rd.Messages {
		if p := c.peer(ID(m.GetTo())); p != nil && p.run != 0 {
			c.send(p, Message{Raft: m})
		}
	}
}

func (c *Core) wholeDisk() *Disk {
	snapshot, err := c.storage.Snapshot()
	must(err)
	d := &Disk{Promise: c.promise, Snapshot: snapshot}
	if first, last := snapshot.GetMetadata().GetIndex()+1, c.last().Index; first <= last {
		d.Entries, err = c.storage.Entries(first, last+1, ^uint64(0))
		must(err)
	}
	return d
}

// last returns the position of the last entry on disk.
func (c *Core) last() Position {
	index, err := c.storage.LastIndex()
	must(err)
	term, err := c.storage.Term(index)
	must(err)
	return Position{Term: term, Index: index}
}

// Status describes a replica.
type Status struct {
	Term        uint64
	Leader      ID   // zero if none was heard lately
	Awaited     []ID // peers that have not reported, while too few have for this replica to join
	CaughtUp    bool // it holds every entry that was committed when it started
	Current     bool // and has applied them
	Outdated    ID   // a peer that is ignored, since it was restored while this log went on
	Generations Generations
}

// Status returns the replica's status.
func (c *Core) Status() Status {
	s := Status{Term: c.promise.Term, CaughtUp: c.caughtUp, Current: c.current, Outdated: c.outdated, Generations: c.promise.Generations}
	if c.node != nil {
		s.Leader = ID(c.node.BasicStatus().Lead)
		return s
	}
	for _, p := range c.peers {
		if !p.reported {
			s.Awaited = append(s.Awaited, p.id)
		}
	}
	return s
}
