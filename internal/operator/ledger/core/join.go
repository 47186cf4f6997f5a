package core

import "larchmere.example/blindlot/internal/verify/manifest/lives"

// absorbAtOnce bounds the work of one call of Receive in a voting replica, and so a vote's wait.
const absorbAtOnce = 1024

// A peer is what a run knows of one of the other replicas.
type peer struct {
	// challenge is the latest given to the peer, until it is used. promise is what this run has last granted it.
	challenge uint64
	promise   promise

	// asked is the one request whose reply still counts.
	asked Request
	// grants and said are from the peer's last reply: whether it takes announcements, and its vector.
	grants bool
	said   lives.Vector
	// next is the step to take, with answer if that is Announce.
	next   Step
	answer uint64
	// run, grant and until are from the reply that took our announcement. Once
	// we vote, until moves on through heads, the peer's last Lag heads.
	run   RunID
	grant lives.Vector
	until Position
	heads []Position
	// copied says that we hold all that the peer held when it gave that grant.
	copied bool
}

// quorumOf returns a quorum of the peers for which word gives a vector, if those vectors agree. It returns zero if there is none.
func (r *Replica) quorumOf(word func(*peer) (lives.Vector, bool)) (quorum, all placeSet) {
	var vectors [MaxReplicas]Runs
	for i := range r.peers {
		if v, ok := word(&r.peers[i]); ok {
			all, vectors[i] = all|1<<i, idsOf(v)
		}
	}
	return r.config.Shape.agreeing(all, &vectors), all
}

// mayAnnounce reports whether a starting run has heard enough voters to expect to join. An announcement
// spoils the agreement between the peer and this disk's seal, so the run makes none before that.
func (r *Replica) mayAnnounce() bool {
	quorum, _ := r.quorumOf(func(p *peer) (lives.Vector, bool) { return p.said, p.grants })
	return quorum != 0 && (r.state.Life > 0 || r.mayJoinLifeZero())
}

// Awaits reports whether a starting replica has yet to copy peer i.
func (r *Replica) Awaits(i int) bool {
	return r.phase == starting && i != r.config.Index && !r.peers[i].copied
}

// Ask returns the next request for a peer. It gives up on any earlier request to that peer.
func (r *Replica) Ask(to int) Request {
	p := &r.peers[to]
	if p.asked.ID != 0 {
		p.grants = false
	}
	step := p.next
	switch {
	case r.phase > voting:
		step = Hello
	case r.phase == voting && r.state.Life > 0:
		step = Copy
	case step == Announce:
		p.next = Hello // a challenge serves once
		r.takeNumber()
	}
	p.asked = Request{
		ID: r.random(), Step: step, Shape: r.config.Shape, Life: r.state.Life, Machine: r.config.Machine, Run: r.Run(), Number: r.own().Number,
		Challenge: p.answer, From: r.state.Copied[to], Until: p.until,
	}
	return p.asked
}

// takeNumber puts the run above all that its peers know in its place. The run keeps that number, so an ID has one rank.
func (r *Replica) takeNumber() {
	own := &r.vector[r.config.Index]
	if r.announced = true; own.Number > 0 || r.state.Life == 0 {
		return
	}
	for _, p := range r.peers {
		own.Number = max(own.Number, p.said[r.config.Index].Number+1)
	}
	own.Generation = r.config.Machine.Generation
}

// Progress says what to do after Receive.
type Progress uint8

// The results of Receive.
const (
	// Rest says to wait a while before the next Ask.
	Rest Progress = iota
	// AskAgain says to Ask at once.
	AskAgain
	// ReceiveAgain says to call Receive again with what is left of the reply.
	ReceiveAgain
	// ReceiveLater says the same, once the disk has had time to catch up.
	ReceiveLater
)

// Receive takes in a peer's reply, and uses up its batches.
func (r *Replica) Receive(from int, reply *Reply) Progress {
	p := &r.peers[from]
	req := p.asked
	if req.ID == 0 || reply.ID != req.ID || r.phase > voting {
		return Rest
	}
	heeded := r.hear(from, reply)
	if p.asked = (Request{}); !heeded || req.Run != r.Run() || r.phase > voting {
		p.grants = false
		return Rest
	}
	p.grants, p.said = reply.Grants, reply.Vector
	if reply.Grants && reply.Run != r.stoppedRuns[from] {
		r.mayHaveStopped &^= 1 << from
	}
	if progress, more := r.absorb(from, reply); more {
		p.asked = req
		return progress
	}
	switch {
	case !reply.Granted:
		p.next = Hello
		return Rest
	case req.Step == Hello:
		if !p.grants || r.phase == starting && (p.copied || !r.mayAnnounce()) {
			return Rest
		}
		p.next, p.answer = Announce, reply.Challenge
		return AskAgain
	case req.Step == Announce:
		r.takeGrant(from, reply)
		return AskAgain
	}
	if r.state.Copied[from] != reply.Next {
		r.state.Copied[from], r.dirty = reply.Next, true
	}
	switch {
	case r.phase == voting:
		return p.trail(reply, r.config.Lag)
	case reply.Run != p.run:
		p.next = Hello // the peer has restarted, perhaps without what it promised
	case reply.Done:
		p.copied, p.next = true, Hello
		r.join()
	}
	return AskAgain
}

// hear takes in a reply's facts and vector, and reports whether it comes from the peer's present machine, in this life.
func (r *Replica) hear(from int, reply *Reply) bool {
	if reply.Machine.isTwinOf(r.state.Machines[from]) {
		return false
	}
	f := &reply.Facts
	r.enter(f.Life)
	r.close(f.Floors)
	for i := range r.config.Shape.Replicas() {
		r.learn(i, f.Machines[i])
	}
	if !r.admit(from, reply.Machine) || f.Life != r.state.Life {
		return false
	}
	for _, t := range f.Open {
		r.open(t)
	}
	if f.Life == 0 {
		r.carryMarks(f.Marks)
		return true
	}
	rival, own := reply.Vector[r.config.Index], r.own()
	switch {
	case rival.Compare(own) <= 0:
	case r.phase == voting || rival.Generation > r.config.Machine.Generation:
		r.displace()
	case r.phase == starting && own.Number > 0:
		r.beginRun() // which will take a higher number
	}
	if r.phase == voting {
		for i, run := range reply.Vector {
			r.raise(i, run)
		}
	}
	return true
}

func highest(a, b lives.Vector) lives.Vector {
	for i := range a {
		if a[i].Compare(b[i]) < 0 {
			a[i] = b[i]
		}
	}
	return a
}

func (r *Replica) takeGrant(from int, reply *Reply) {
	for _, size := range reply.Sizes {
		if !r.state.Floors.Closed(size.Epoch) && int(size.Held) > 2*r.set(size.Epoch).Len() {
			r.set(size.Epoch).Reserve(int(size.Held))
		}
	}
	p := &r.peers[from]
	p.next, p.run, p.grant, p.until = Copy, reply.Run, reply.Vector, reply.Head
	if r.state.Life == 0 {
		r.vector[from] = lives.Run{ID: uint64(reply.Run)}
	}
}

// join lets the run vote if it has copied a quorum of peers whose grants agree.
func (r *Replica) join() {
	quorum, copied := r.quorumOf(func(p *peer) (lives.Vector, bool) { return p.grant, p.copied })
	if quorum == 0 {
		// Some peer has restarted between two of the grants. Copying them all again costs only what is new.
		for i := range r.peers {
			r.peers[i].copied = r.peers[i].copied && copied.size() < r.config.Shape.Quorum()
		}
		return
	}
	vector := r.vector
	for i := range r.peers {
		if p := &r.peers[i]; p.copied {
			vector, p.next = highest(vector, p.grant), Copy
		}
	}
	r.mayHaveStopped &= copied // with this run, those bear a crash without the others' seals
	r.beginVoting(vector)
	r.markStart()
}

// trail keeps a voting replica a little behind its peer's journal, which leaves
// little to copy at its next start.
func (p *peer) trail(reply *Reply, lag int) Progress {
	if reply.Run != p.run {
		p.run, p.until, p.heads = reply.Run, Position{}, nil
	} else if !reply.Done {
		return AskAgain
	}
	if p.heads = append(p.heads, reply.Head); len(p.heads) > lag {
		p.until, p.heads = p.heads[0], p.heads[1:]
	}
	return Rest
}

// absorb adds some of a reply's digests. If more are left, it says when to go on.
func (r *Replica) absorb(from int, reply *Reply) (_ Progress, more bool) {
	room := absorbAtOnce
	if r.phase == starting {
		room = maxBacklog / 4
	}
	for ; len(reply.Batches) > 0; reply.Batches = reply.Batches[1:] {
		b := &reply.Batches[0]
		if r.state.Floors.Closed(b.Epoch) {
			continue
		}
		if r.backlog >= maxBacklog/2 {
			return ReceiveLater, true
		}
		n := min(room, len(b.Digests))
		if b.Epoch.Kind == Claims {
			n &^= 1
			r.record(b.Epoch, r.claimSet(b.Epoch).addAll(b.Digests[:n])...)
		} else {
			r.record(b.Epoch, r.set(b.Epoch).AddAll(withoutClaimed(b, n, from))...)
		}
		b.Digests, room = b.Digests[n:], room-n
		if len(b.Digests) > 0 {
			return ReceiveAgain, true
		}
	}
	return 0, false
}
