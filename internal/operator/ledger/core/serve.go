package core

import (
	"slices"

	"larchmere.example/blindlot/internal/verify/manifest/lives"
)

// A Step is what a replica asks of a peer.
type Step uint8

// The steps of a start, in order. A voting replica goes on with Copy.
const (
	// Hello asks whether the peer votes, and gets a challenge.
	Hello Step = iota
	// Announce answers the challenge. A peer that grants it puts the asker's
	// run in its vector, and promises a copy of all that it holds by then.
	Announce
	// Copy gets part of what the peer holds.
	Copy
	steps
)

// A Request goes from one replica to another.
type Request struct {
	// ID is random, and comes back in the reply.
	ID    uint64
	Step  Step
	Shape Shape
	// Life, Machine and Run are the asker's. Number is zero until the run announces itself.
	Life      uint32
	Machine   Machine
	Run       RunID
	Number    uint32
	Challenge uint64
	// Copy asks for what lies between From and Until.
	From, Until Position
}

// A Reply answers a Request.
type Reply struct {
	ID      uint64
	Run     RunID
	Machine Machine
	// Grants says that the replica takes announcements, and Granted that this step was carried out.
	Grants, Granted bool
	Challenge       uint64
	// Vector is a voter's, outside life 0.
	Vector lives.Vector
	// Sizes come with a granted announcement, so that the asker can make room once.
	Sizes []Size
	// Facts close any epoch whose digests were left out.
	Facts Facts
	// Head is the end of the journal. A granted announcement has in Batches what the journal does not have by there.
	Head Position
	// After Copy, Batches holds the open epochs' digests up to Next. Done says that Next has reached the request's Until.
	Batches []Batch
	Next    Position
	Done    bool
}

// A Size is the number of digests held for an epoch.
type Size struct {
	Epoch Epoch
	Held  uint32
}

// A promise is a copy that a run has granted.
type promise struct {
	// until is the Head that it gave. writer is in the positions of a copy from memory, which hold for this promise only.
	until  Position
	writer uint64
}

// grants reports whether the replica takes announcements.
func (r *Replica) grants() bool { return r.phase == voting || r.grantsInLifeZero() }

// Serve answers a peer of the same shape. If it has granted a Copy, the caller has
// the journal complete the reply, or calls Recite if the journal cannot.
func (r *Replica) Serve(from int, req Request) (*Reply, Ticket) {
	admitted := r.admit(from, req.Machine)
	reply := &Reply{ID: req.ID, Run: r.Run(), Machine: r.config.Machine, Grants: r.grants(), Facts: r.state.clone(), Head: r.head}
	p := &r.peers[from]
	switch {
	case !admitted || req.Life != r.state.Life:
	case req.Step == Hello:
		p.challenge = r.random()
		reply.Granted, reply.Challenge = true, p.challenge
	case req.Step == Copy:
		reply.Granted = reply.Grants && req.Run == RunID(r.vector[from].ID)
	case reply.Grants && p.challenge != 0 && req.Challenge == p.challenge:
		p.challenge = 0
		r.grant(from, req, reply)
	}
	if r.phase == voting && r.state.Life > 0 {
		reply.Vector = r.vector
	}
	return reply, r.ticket()
}

// grant takes an announcement. Each yes that this run gave before is in the copy, and each later one names the new run.
func (r *Replica) grant(from int, req Request, reply *Reply) {
	p, run := &r.peers[from], lives.Run{ID: uint64(req.Run)}
	if r.state.Life > 0 {
		if run.Generation, run.Number = req.Machine.Generation, req.Number; run.Compare(r.vector[from]) < 0 {
			return
		}
		r.raise(from, run)
	} else if run != r.vector[from] {
		p.asked = Request{} // a grant on its way from the run that has ended would put that run back
	}
	r.vector[from], reply.Granted = run, true
	for _, t := range r.state.Open {
		if set := r.sets[t.Epoch]; set != nil {
			reply.Sizes = append(reply.Sizes, Size{t.Epoch, uint32(set.Len())})
		}
	}
	p.promise.writer = r.random()
	if tail, known := r.unwritten(); known {
		reply.Batches = tail
	} else {
		reply.Head = Position{Writer: p.promise.writer}
	}
	p.promise.until = reply.Head
}

// IsReciting reports whether a Copy goes on with one from memory. The journal knows no such position, and would begin again.
func (r *Replica) IsReciting(from int, req Request) bool {
	promise := r.peers[from].promise
	return promise.writer != 0 && req.From.Writer == promise.writer && req.Until == promise.until
}

// Recite completes the reply to a granted Copy from memory. That costs a copy of everything, so
// only a run that was promised one gets it. A voter that merely trails this replica gets nothing.
func (r *Replica) Recite(from int, req Request, reply *Reply) {
	reply.Facts.Close(r.state.Floors)
	reply.Batches, reply.Next, reply.Done = nil, req.From, true
	promise := r.peers[from].promise
	switch {
	case reply.Run != r.Run() || req.Run != RunID(r.vector[from].ID) || !r.grants():
		reply.Granted = false // something has changed since Serve
	case promise.writer != 0 && req.Until == promise.until:
		if req.From.Writer != promise.writer {
			reply.Next = Position{Writer: promise.writer}
		}
		reply.Batches, reply.Done = r.recite(&reply.Next)
		reply.Batches = slices.DeleteFunc(reply.Batches, func(b Batch) bool { return reply.Facts.Floors.Closed(b.Epoch) })
	}
}
