package core

// refillLeap takes a refilled disk's mark past the last ones of the lost disk, which perhaps only an absent
// spender saw. That spender would else make a later run take its sound disk for an old one.
const refillLeap = 1 << 22

// absorbAtOnce bounds the work of one call of Receive, and so a vote's wait.
const absorbAtOnce = 1024

// A peer is what a run knows of one of the other replicas.
type peer struct {
	// challenge is the latest given to the peer, until it is used.
	challenge uint64

	// asked is the one request whose reply still counts.
	asked Request
	// heard says that the peer has told this run what it saw of our disk, and
	// has stored our generation.
	heard bool
	// next is the step to take, with answer if that is Announce.
	next   Step
	answer uint64
	// run, health, source and until are from the peer's reply to our announcement. Once
	// we vote, until moves on through heads, the peer's last Lag heads.
	run    RunID
	health Health
	source Source
	until  Position
	heads  []Position
	// number is the latest that any of its runs was known to have by then.
	number RunNumber
	// copied says that we hold the peer's journal up to until. copiedOnce stays set when the peer must be asked anew.
	copied, copiedOnce bool
	// skipped says that we vote without having copied the peer, and have yet to announce this run to it.
	// Until then our votes do not pair with its own.
	skipped bool
}

// Health returns what the replica knows of its disk.
func (r *Replica) Health() Health {
	switch {
	case r.state.Damaged:
		return Damaged
	case r.voting || r.most(func(p *peer) bool { return p.heard }) && !r.AwaitsSpenders():
		return Sound
	}
	return Undiagnosed
}

// count returns the number of peers of which something holds.
func (r *Replica) count(holds func(*peer) bool) (n int) {
	for i := range r.config.Shape.Replicas() {
		if i != r.config.Index && holds(&r.peers[i]) {
			n++
		}
	}
	return n
}

// most reports whether something holds of a quorum of peers: both of two, or three of four.
func (r *Replica) most(holds func(*peer) bool) bool { return r.count(holds) >= r.config.Shape.Quorum() }

func (r *Replica) caughtUp() bool { return r.most(func(p *peer) bool { return p.copied }) }

// Awaits reports whether the replica must copy more peers before it votes, and has not copied peer i.
func (r *Replica) Awaits(i int) bool {
	return !r.voting && i != r.config.Index && !r.peers[i].copied && !r.InDoubt()
}

// Ask returns the next request for a peer, or false if there is none just now.
// It gives up on any earlier request to that peer.
func (r *Replica) Ask(to int) (Request, bool) {
	p := &r.peers[to]
	req := Request{ID: r.random(), Step: p.next, Run: r.Run(), Machine: r.config.Machine, Shape: r.config.Shape}
	switch {
	case r.voting && p.skipped:
	case r.voting:
		req.Step = Copy
	case p.copied, r.recalled:
		return req, false
	case p.next == Announce && !r.most(func(p *peer) bool { return p.heard }):
		// A quorum of peers stores a new generation before any accepts the run. Else
		// one could lose its disk and take the old machine back unopposed.
		return req, false
	case p.next == Announce:
		r.takeNumber()
	}
	req.Challenge, req.From, req.Until, req.Number = p.answer, r.state.Copied[to], p.until, r.number
	p.asked = req
	return req, true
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
	if req.ID == 0 || reply.ID != req.ID {
		return Rest
	}
	if !reply.Machine.isTwinOf(r.state.Machines[from]) {
		r.merge(reply.Facts)
	}
	if !r.admit(from, reply.Machine) {
		return Rest
	}
	if reply.Health != Sound {
		r.noteStartingPeer()
	}
	if reply.Health == Damaged {
		r.noteDamage(from, reply.Run)
	}
	p.asked = req // a new generation resets p
	if r.backlog >= maxBacklog/2 {
		return ReceiveLater
	}
	if r.absorb(from, reply) {
		return ReceiveAgain
	}
	p.asked = Request{}
	switch {
	case !reply.Granted:
		p.next = Hello
		return Rest
	case req.Step == Hello:
		p.heard, p.next, p.answer = true, Announce, reply.Challenge
		return AskAgain
	case req.Step == Announce && r.voting:
		p.skipped = false
		r.noteRun(from, reply.Run)
		return AskAgain
	case req.Step == Announce:
		r.runs[from], p.source = reply.Run, r.sourceIn(from, reply)
		for _, size := range reply.Sizes {
			if int(size.Held) > 2*r.Held(size.Epoch) {
				r.set(size.Epoch).Reserve(int(size.Held))
			}
		}
		p.next, p.run, p.health, p.until = Copy, reply.Run, reply.Health, reply.Head
		p.number = r.state.Numbers[from]
		r.noteOldPeers()
		return AskAgain
	}
	if r.state.Copied[from] != reply.Next {
		r.state.Copied[from], r.dirty = reply.Next, true
	}
	switch {
	case r.voting:
		// A machine that was voting before this run learned of it will not announce itself again.
		p.skipped = r.runs[from] == 0 && reply.Health == Sound
		return p.trail(reply, r.config.Lag)
	case reply.Run != p.run:
		// The peer restarted, perhaps without what we were promised.
		p.next = Hello
	case reply.Done:
		p.copied, p.copiedOnce = true, true
		r.tryVoting()
		if !p.copied {
			return Rest
		}
	}
	return AskAgain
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

func (r *Replica) merge(f Facts) {
	r.Follow(f.Floors, f.Open)
	if raise(r, &r.state.VoidBelow, f.VoidBelow) {
		r.forgetVoided()
		r.forgetRefills()
		if r.voting {
			r.known = max(r.known, r.leastMark())
			raise(r, &r.state.Marks[r.config.Index], r.leastMark()+1)
		}
	}
	for i := range r.config.Shape.Replicas() {
		r.learn(i, f.Machines[i])
		raise(r, &r.state.Numbers[i], f.Numbers[i])
		if raise(r, &r.state.Marks[i], f.Marks[i]) && i == r.config.Index && !r.voting {
			r.state.Damaged = true
		}
	}
}

// absorb adds some of a reply's digests, and reports whether more are left.
func (r *Replica) absorb(from int, reply *Reply) bool {
	room := absorbAtOnce
	if !r.voting {
		room = maxBacklog / 2
	}
	for ; len(reply.Batches) > 0; reply.Batches = reply.Batches[1:] {
		b := &reply.Batches[0]
		if r.state.Floors.Closed(b.Epoch) {
			continue
		}
		n := min(room, len(b.Digests))
		r.record(b.Epoch, r.set(b.Epoch).AddAll(withoutClaimed(b, n, from))...)
		b.Digests = b.Digests[n:]
		room -= n
		if len(b.Digests) > 0 {
			return true
		}
	}
	return false
}

// InDoubt reports whether the replica has copied a quorum of peers, and yet the shard may have lost spends: because
// a quorum of its disks was found damaged, this one included, or because no replica has ever voted, as when all disks are new.
// The replica then waits for Settle.
func (r *Replica) InDoubt() bool {
	return !r.voting && !r.Superseded() && r.caughtUp() && (r.quorumDamaged() || r.neverVoted())
}

func (r *Replica) quorumDamaged() bool {
	return r.damagedWith(func(p *peer) bool { return p.copied && p.health == Damaged })
}

// damagedWith reports whether this disk is damaged, and makes a quorum with the peers that count.
func (r *Replica) damagedWith(counts func(*peer) bool) bool {
	return r.state.Damaged && (r.besideDamage() || 1+r.count(counts) >= r.config.Shape.Quorum())
}

func (r *Replica) neverVoted() bool { return r.state.Marks == [MaxReplicas]Mark{} }

// Settle ends a doubt by a manifest that was fetched after InDoubt became true, and reports whether it voided.
// issuing is the epoch that tokens are issued under, and inUse says whether any can have been spent on this shard.
//
// Unless the shard is truly new, Settle voids: it closes every token epoch up to issuing. No token of a later
// epoch can have been spent. Quota epochs stay open: what is lost of them lets an account have a batch again,
// which breaks no promise.
func (r *Replica) Settle(issuing uint32, inUse bool) (voided bool) {
	if !r.InDoubt() {
		return false
	}
	voided = r.quorumDamaged() || inUse
	if voided && r.wouldVoidBelow != issuing+1 {
		// The peers may have begun to vote since they were copied, and may hold this epoch whole.
		// So the replica voids an epoch only if the doubt is still there when it asks during that epoch.
		r.wouldVoidBelow = issuing + 1
		for i := range r.peers {
			r.peers[i].copied = false
			r.peers[i].next = Hello
		}
		return false
	}
	if voided {
		raise(r, &r.state.VoidBelow, issuing+1)
		r.Follow(Floors{Tokens: r.state.VoidBelow}, nil)
		r.together, *r.lastTogether() = false, 0 // whatever else was lost is void too
	}
	r.startVoting()
	return voided
}

func (r *Replica) tryVoting() {
	mayVoid := r.damagedWith(func(p *peer) bool { return p.health == Damaged })
	for i := range r.peers {
		// A damaged replica needs a quorum of sound peers, unless too many are damaged for that. One that
		// may yet prove to be damaged needs no spender's word if it has such a quorum.
		p := &r.peers[i]
		useless := p.health == Undiagnosed || p.health == Damaged && !mayVoid
		if p.copied && (r.state.Damaged && useless || r.AwaitsSpenders() && p.health != Sound) {
			p.copied, p.next = false, Hello
		}
	}
	if r.mayBeRecalled() {
		return
	}
	if r.caughtUp() && !mayVoid && !r.InDoubt() {
		r.startVoting()
	}
}

// startVoting need not wait for the disk: every vote waits for a commit that
// comes after the copies.
func (r *Replica) startVoting() {
	if r.Superseded() {
		return
	}
	mark := &r.state.Marks[r.config.Index]
	r.known = max(*mark, r.shown, r.leastMark())
	raise(r, mark, r.known+1)
	if r.state.Damaged {
		r.sawDamage = 0
		r.forgetRefills()
		*mark += refillLeap
	}
	if saw := r.sawRefills(); saw.Mark != 0 {
		saw.Run = r.Run()
	}
	r.state.Damaged, r.voting, r.ended = false, true, nil
	r.state.Accusation = Accusation{}
	if r.together || *r.lastTogether() == unfinished {
		*r.lastTogether() = r.number
	}
	r.heedsBefore = *r.lastTogether()
	for i := range r.peers {
		if p := &r.peers[i]; !p.copied {
			*p = peer{challenge: p.challenge, skipped: true}
		} else if p.source.By != 0 {
			r.state.Sources[i] = p.source
		}
	}
}

// leastMark is above the marks of earlier generations, so that a replaced machine that still runs does not make its successor look behind.
// It is also above those from before the last voiding, which a spender that was away may remember of disks that no longer matter.
// That leaves 2³² marks for each token epoch, far more than a replica can hold spends.
func (r *Replica) leastMark() Mark {
	const lastFloor = 1<<(generationShift-32) - 1<<10 // which leaves room for all later marks
	return Mark(r.config.Machine.Generation)<<generationShift | Mark(min(r.state.VoidBelow, lastFloor))<<32
}
