package core

// A starting replica needs both peers, because either may be the only other holder of a spend that its own disk has lost.
// A run that stops by plan can spare the next one that. It says its last yes, and has one peer, its heir, copy its
// journal to the end. The heir then holds all that the replica must, until another run of it votes.
//
// The heir learns of any such run, since a run votes only after it has announced itself to both peers, or to the heir
// of the run before. That is why a run has one heir at most, and the heir answers for it to one later run only.
// If that run withdraws, it has not voted and never will, and the heir answers to the next.

// A handover is what an heir knows of a peer's run that is leaving or has left. It is never stored.
type handover struct {
	// left is that run, and whole says that its journal has been copied to the end, and that no other run than successor can have voted since.
	left  RunID
	whole bool
	// successor is the run that has announced itself afterwards, and has not withdrawn.
	successor RunID
}

// A leave is what a run knows of its own handover.
type leave struct {
	begun bool
	// heir is the peer that was chosen, and run the one run of it that is told so.
	heir int
	run  RunID
}

// Leave ends the replica's voting for good, and has a peer copy all that it holds.
func (r *Replica) Leave(heir int) {
	if !r.leave.begun {
		r.leave = leave{begun: true, heir: heir}
	}
}

// Withdraw ends a run that has never voted, and returns the request that tells a peer so. It does nothing to any other run.
func (r *Replica) Withdraw() (Request, bool) {
	r.withdrawn = !r.voted
	return Request{Step: Withdraw, Run: r.Run(), Generation: r.config.Generation}, r.withdrawn
}

// IsHeir reports whether peer i has said that it is the heir of this replica's last run.
func (r *Replica) IsHeir(i int) bool { return r.peers[i].heir }

// handsOver returns the Handover of the reply to a request that was granted.
func (r *Replica) handsOver(from int, req Request) bool {
	if req.Step == Copy {
		if !r.leave.begun || !r.voting || from != r.leave.heir || req.Run == 0 {
			return false
		}
		if r.leave.run == 0 {
			r.leave.run = req.Run
		}
		return req.Run == r.leave.run
	}
	h := &r.peers[from].handover
	if !h.whole {
		return false
	}
	switch {
	case req.Step == Announce && h.successor == 0:
		h.successor = req.Run
	case req.Step == Announce && h.successor != req.Run:
		*h = handover{} // that run may vote, whatever the successor says later
	case req.Step == Withdraw && h.successor == req.Run:
		h.successor = 0
	}
	return h.whole && (h.successor == 0 || h.successor == req.Run)
}

// inherit is trail for a peer that is leaving, and whose head therefore covers its last yes.
func (p *peer) inherit(reply *Reply) Progress {
	switch {
	case p.handover.left != reply.Run:
		// The rest lets spends that are under way arrive before their copies.
		p.handover = handover{left: reply.Run}
		p.run, p.until, p.heads = reply.Run, reply.Head, nil
	case !reply.Done:
		return AskAgain
	default:
		p.handover.whole = true
	}
	return Rest
}

// succeeds reports whether the replica may vote without one peer, because it has copied its last run's heir.
// It still hears the spenders out. They alone can show that the heir is a machine that has since been replaced.
func (r *Replica) succeeds() bool {
	for i := range r.peers {
		if p := &r.peers[i]; p.heir && p.copied && p.health == Sound {
			return r.vouched && !r.state.Damaged
		}
	}
	return false
}

// Pairs reports whether the replica votes, and both peers have taken its announcement.
func (r *Replica) Pairs() bool {
	return r.voting && !r.leave.begun && r.both(func(p *peer) bool { return !p.passedOver })
}
