package sim

import (
	"fmt"
	"slices"
	"time"

	"larchmere.example/blindlot/internal/operator/controller/founding"
	"larchmere.example/blindlot/internal/operator/ledger/core"
	"larchmere.example/blindlot/internal/operator/ledger/journal"
)

// A place is one replica of the shard. Any number of processes may run in it.
type place struct {
	index int
	// machine and disk are those of the latest process. snapshots has earlier states of any disk of the place.
	machine   core.Machine
	disk      *disk
	snapshots []*disk
	// cut has the places that this one cannot reach. cutFromLog is the same for the log.
	cut        uint8
	cutFromLog bool
	// wrong says, in life 0, that the disk has lost something which the replica has yet to copy and write.
	wrong bool
	// crashed says that a schedule's one crash was here, and joining that a run has asked for grants. Both last until the place votes.
	crashed, joining bool
	// joinCutShort says that some replica has stopped, or a life has been founded, since that run asked.
	joinCutShort bool
}

// A process is the server around one core.Replica, as package ledger has it.
type process struct {
	*world
	*place
	number  int
	own     *disk
	replica *core.Replica
	journal *journal.Journal
	// side is the part of the network that it is in. Processes of two sides cannot reach each other, but spenders reach all.
	side int
	// deaf says that it cannot reach the log, whatever the place's other processes can.
	deaf        bool
	ended       bool
	pausedUntil time.Duration
	// slowUntil is when the disk next finishes a write.
	slowUntil time.Duration
	// writeTime is the longest that a write takes after that.
	writeTime time.Duration

	state founding.State
	run   core.RunID
	// writing says that a commit is due or under way. finish ends one that is under way.
	writing bool
	finish  func()
	synced  core.Ticket
	// held has the messages that wait for a commit.
	held []heldMessage
	// asking counts the requests to each peer, so that only the last one's reply or time-out leads to the next.
	asking [core.MaxReplicas]int
}

type heldMessage struct {
	ticket core.Ticket
	leave  func()
}

func (p *process) String() string { return fmt.Sprintf("%c%d", 'A'+p.index, p.number) }

// start runs a new process on a disk that no other uses.
func (w *world) start(at *place, d *disk) *process {
	w.starts++
	p := &process{world: w, place: at, number: w.starts, own: d, writeTime: 5 * ms}
	at.disk, d.fuse = d, 0
	p.replica = core.New(core.Config{Shape: w.shape, Index: at.index, Machine: at.machine, Lag: w.lag, Chunk: w.chunk, Rand: w.bytes})
	var err error
	if p.journal, _, err = journal.Open(w.journalConfig(at, d), p.replica); err != nil {
		w.fail("%s cannot open its journal: %v", p, err)
		return p
	}
	p.replica.HoldKeys(map[uint16]uint64{0: 0})
	w.tell("%s starts in life %d with seal %v", p, p.replica.Life(), p.replica.State().Seal)
	w.processes = append(w.processes, p)
	for peer := range w.places {
		if peer != at.index {
			w.after(w.upTo(20*ms), p.doing(func() { p.ask(peer) }))
		}
	}
	w.after(w.upTo(100*ms), p.doing(p.follow))
	w.after(w.upTo(100*ms), p.doing(p.keepReporting))
	return p
}

func (w *world) journalConfig(at *place, d *disk) journal.Config {
	return journal.Config{Disk: d, Shape: w.shape, Index: at.index, SegmentSize: w.segmentSize, ExtractSize: w.segmentSize / 2}
}

func (p *process) paused() bool { return p.now < p.pausedUntil }

// doing returns a step of the process. It waits out a pause, and is dropped if the process has ended.
func (p *process) doing(step func()) func() {
	return func() {
		switch {
		case p.ended:
		case p.paused():
			p.after(min(p.pausedUntil-p.now, second/2), p.doing(step))
		default:
			step()
			p.react()
		}
	}
}

// react does what the server does after each step of its replica.
func (p *process) react() {
	if p.ended {
		return
	}
	if p.replica.Displaced() {
		p.tell("%s is displaced", p)
		p.stop()
		p.displaced(p)
		return
	}
	if state, run := p.replica.Doing(), p.replica.Run(); state != p.state || run != p.run {
		p.tell("%s is %s in life %d, with runs %.2x", p, state, p.replica.Life(), short(p.replica.Runs()))
		if p.state, p.run = state, run; state == founding.Voting {
			p.crashed, p.joining, p.joinCutShort = false, false, false
			p.after(p.upTo(pick(p.world, ms, second)), func() { p.replayAll(p) })
		}
		p.report()
	}
	if p.replica.Pending() && !p.writing {
		p.writing = true
		wait := 100 * ms
		if p.replica.Pressing() {
			wait = ms
		}
		p.after(p.upTo(wait), p.doing(p.commit))
	}
}

func short(runs core.Runs) (ids [core.MaxReplicas]uint16) {
	for i, run := range runs {
		ids[i] = uint16(run >> 48)
	}
	return ids
}

func (p *process) commit() {
	c, ticket := p.replica.Take()
	p.finish = func() {
		p.writing, p.finish = false, nil
		p.write(c, ticket)
	}
	p.after(max(p.upTo(p.writeTime), p.slowUntil-p.now), p.doing(p.finish))
}

func (p *process) write(c core.Commit, ticket core.Ticket) (ok bool) {
	_ = p.journal.Tidy() // without a spare, the segment grows
	head, err := p.journal.Append(c)
	if err != nil {
		p.tell("%s: %v", p, err)
		p.replica.LoseJournal()
		return false
	}
	if c.Writer != 0 {
		p.rewrites++
	}
	p.replica.Synced(head)
	p.synced = ticket
	if p.replica.Voting() && !p.replica.Pending() {
		p.wrong = false
	}
	for len(p.held) > 0 && p.held[0].ticket <= ticket {
		p.after(0, p.held[0].leave)
		p.held = p.held[1:]
	}
	return true
}

// once lets a message leave when its commit is durable.
func (p *process) once(ticket core.Ticket, leave func()) {
	if ticket <= p.synced {
		leave()
	} else {
		p.held = append(p.held, heldMessage{ticket, leave})
	}
}

// stop is a planned stop.
func (p *process) stop() {
	if p.finish != nil {
		p.finish()
	}
	for p.replica.Stop(); p.replica.Pending() && p.write(p.replica.Take()); {
	}
	p.tell("%s stops", p)
	p.cutJoinsShort()
	for _, q := range p.processes {
		if run := p.replica.Run(); p.replica.LeavesSeal() && q.place != p.place && q.side == p.side && p.cut>>q.index&1 == 0 {
			p.send(q.doing(func() { q.replica.HearStop(p.index, run) }))
		}
	}
	p.kill()
}

func (w *world) cutJoinsShort() {
	for _, at := range w.places {
		at.joinCutShort = at.joining
	}
}

func (p *process) kill() {
	p.ended = true
	p.processes = slices.DeleteFunc(p.processes, func(q *process) bool { return q == p })
}

// in returns the processes that run in a place.
func (w *world) in(at *place) (running []*process) {
	for _, p := range w.processes {
		if p.place == at {
			running = append(running, p)
		}
	}
	return running
}

// ask makes one request of whichever process answers at a peer's address, and goes on to the next.
func (p *process) ask(peer int) {
	p.asking[peer]++
	if p.replica.Voting() && p.chance(p.aloof) {
		p.after(250*ms, p.doing(func() { p.ask(peer) }))
		return
	}
	turn, req := p.asking[peer], p.replica.Ask(peer)
	p.joining = p.joining || req.Step == core.Announce
	next := func(pause time.Duration) {
		p.after(pause, p.doing(func() {
			if p.asking[peer] == turn {
				p.ask(peer)
			}
		}))
	}
	rest := func() {
		if p.replica.Voting() {
			next(250 * ms)
		} else {
			next(100 * ms)
		}
	}
	reached := slices.DeleteFunc(p.in(p.places[peer]), func(q *process) bool { return q.side != p.side })
	if len(reached) == 0 {
		rest()
		return
	}
	next(2 * second)
	if p.cut>>peer&1 != 0 {
		return
	}
	q := pick(p.world, reached...)
	p.send(q.doing(func() {
		q.serve(p.index, req, func(data []byte) {
			p.send(p.doing(func() {
				reply := new(core.Reply)
				if err := reply.Parse(data); err != nil {
					p.fail("%s cannot read the reply of %s: %v", p, q, err)
				}
				p.receive(peer, reply, rest, next)
			}))
		})
	}))
}

func (p *process) receive(peer int, reply *core.Reply, rest func(), next func(time.Duration)) {
	switch p.replica.Receive(peer, reply) {
	case core.Rest:
		rest()
	case core.AskAgain:
		next(0)
	case core.ReceiveAgain, core.ReceiveLater:
		p.after(ms, p.doing(func() { p.receive(peer, reply, rest, next) }))
	}
}

func (p *process) serve(from int, sent core.Request, answer func([]byte)) {
	var req core.Request
	if err := req.Parse(sent.Append(nil)); err != nil {
		p.fail("%s cannot read a request: %v", p, err)
	}
	req.Life, req.Machine.Replacement, req.Number = sent.Life, sent.Machine.Replacement, sent.Number
	reply, ticket := p.replica.Serve(from, req)
	p.once(ticket, func() {
		// Other steps come between the two, as they do in the server.
		p.after(p.upTo(2*ms), p.doing(func() {
			if req.Step == core.Copy && reply.Granted && (p.replica.IsReciting(from, req) || !p.complete(req, reply)) {
				p.replica.Recite(from, req, reply)
			}
			answer(reply.Append(nil))
		}))
	})
}

func (p *process) complete(req core.Request, reply *core.Reply) bool {
	if p.slowUntil > p.now+second {
		return false
	}
	held, err := p.journal.Complete(req, reply)
	if err != nil && !p.replica.Rewriting() {
		p.replica.LoseJournal()
	}
	return held
}
