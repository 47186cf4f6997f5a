package sim

import (
	"errors"

	"larchmere.example/blindlot/internal/operator/ledger/core"
	"larchmere.example/blindlot/internal/operator/ledger/journal"
)

// A machine is a disk, and the process that runs on it if there is one.
type machine struct {
	w           *world
	index       int
	generation  uint16
	replacement uint32
	disk        *disk
	process     *process
	retired     bool

	// marks are the highest that are durable here.
	marks     [core.MaxReplicas]core.Mark
	snapshots []snapshot
	// damage is nil unless the disk has lost something and not yet made up for it.
	damage *damage
	// rotten says that the disk has gone bad under the running process. That is no damage unless the process ends.
	rotten, everRotten bool
}

// A process does what package ledger does around a replica, one step an event.
type process struct {
	*machine
	replica *core.Replica
	journal *journal.Journal

	// greeted says that the spenders have shown their marks, which they do before they spend.
	greeted bool

	committing bool
	synced     core.Ticket
	held       []held
	// turn counts each peer's requests, so that only the newest one's timer acts.
	turn [core.MaxReplicas]int
}

// A held message waits for its commit.
type held struct {
	ticket  core.Ticket
	release func()
}

func (w *world) newMachine(index int, generation uint16) *machine {
	m := &machine{w: w, index: index, generation: generation, disk: newDisk(w.Rand)}
	if generation > 0 && (!w.lastRelease || w.machines[index].generation > 0) {
		w.replacements++
		m.replacement = w.replacements
	}
	return m
}

func (m *machine) journalConfig() journal.Config {
	return journal.Config{Disk: m.disk, Shape: m.w.shape, Index: m.index, SegmentSize: m.w.weather.segmentSize, ExtractSize: m.w.weather.extractSize}
}

func (m *machine) create() { m.w.must(journal.Create(m.journalConfig())) }

func (m *machine) start() {
	if m.process != nil || m.retired {
		return
	}
	w := m.w
	w.starts++
	p := &process{machine: m, replica: core.New(core.Config{Shape: w.shape, Index: m.index, Machine: core.Machine{Generation: m.generation, Replacement: m.replacement}, Lag: 8, Rand: w.source})}
	p.replica.HoldKeys(map[uint16]uint64{0: w.key})
	m.process = p
	var why string
	var err error
	if p.journal, why, err = journal.Open(m.journalConfig(), p.replica); !p.survives(err) {
		return
	}
	w.story("%d: replica %d, generation %d, starts run %x %s", w.now, m.index, m.generation, p.replica.Run()>>48, why)
	if why != "" && m.damage == nil {
		w.fail("false alarm: replica %d: %s", m.index, why)
	}
	for peer := range w.machines {
		if peer != m.index {
			p.ask(peer)
		}
	}
	// Spenders may be long in coming.
	p.after(1+w.IntN(pick(w, 3, 3, 60, 300)), func() {
		p.show(w.seen)
		p.replica.Vouch()
		p.commit()
	})
	p.chores()
}

// graceTicks outlasts the time between a spender's reaching one replica and the next.
const graceTicks = 10

func (p *process) show(seen [core.MaxReplicas]core.Sighting) {
	p.showAs(core.ShowingTo(p.w.shape, p.index, seen))
}

func (p *process) showAs(showing core.Showing) {
	p.greeted = true
	if p.replica.Show(showing) {
		p.w.story("%d: replica %d is recalled", p.w.now, p.index)
		p.after(graceTicks, p.replica.Rejoin)
	}
	p.commit()
}

// kill ends the process and keeps its unsynced writes. It is restarted later.
func (m *machine) kill() {
	if m.rotten {
		m.rotten = false
		m.w.rotBecomesDamage(m)
	}
	if m.process != nil {
		m.process.replica.Close()
		m.process = nil
		m.w.after(1+m.w.IntN(m.w.weather.downTime), m.start)
	}
}

func (m *machine) retire() {
	if m != nil {
		m.retired = true
		m.kill()
	}
}

// survives stops the process at a disk's failure.
func (p *process) survives(err error) bool {
	if err == nil {
		return true
	}
	if !errors.Is(err, errDisk) {
		p.w.must(err)
	}
	p.w.story("%d: replica %d stops: %v", p.w.now, p.index, err)
	p.kill()
	if p.w.chance(0.5) {
		p.disk = p.disk.afterPowerLoss()
	}
	return false
}

// current reports whether spenders have a link to this process.
func (p *process) current() bool { return p.w.machines[p.index].process == p }

// after runs f later, if the process is still alive.
func (p *process) after(ticks int, f func()) {
	p.w.after(ticks, func() {
		if p.process == p {
			f()
		}
	})
}

// chores tidies, follows a mirror that may lag far behind, and voids.
func (p *process) chores() {
	w := p.w
	p.replica.FollowKey(0, loggedKey)
	p.replica.Follow(manifest(pick(w, w.issuing, 1+w.Uint32N(w.issuing))))
	if w.now >= w.logCutUntil[p.index] && p.replica.InDoubt() && p.replica.Settle(w.issuing, w.released) {
		w.story("%d: replica %d voids through epoch %d", w.now, p.index, w.issuing)
		w.voids++
		if !w.twoDamaged {
			w.fail("false alarm: replica %d voids, though disks were damaged one at a time", p.index)
		}
		if w.noteDoubt(); w.issuing > w.doubtful {
			w.fail("false alarm: replica %d voids epoch %d, though no two disks were damaged after epoch %d", p.index, w.issuing, w.doubtful)
		}
		if w.shape == core.Five && !w.mayVoid {
			w.fail("false alarm: replica %d voids, though three disks of five were always sound", p.index)
		}
		if w.chance(0.7) {
			w.issuing++
		}
	}
	if w.chance(0.3) {
		p.journal.Scrub()
	}
	wasMending := p.journal.Mending()
	p.journal.Mend(p.replica, p.synced)
	if wasMending && !p.journal.Mending() {
		w.story("%d: replica %d has mended its journal", w.now, p.index)
		w.mends++
		p.rotten = false
	}
	if p.replica.Superseded() && w.chance(0.2) {
		p.retire()
		w.replaceAgain(p.machine)
	} else if p.survives(p.journal.Tidy()) {
		p.commit()
		p.after(1+w.IntN(20), p.chores)
	}
}

// commit takes, writes and reports a commit in three events.
func (p *process) commit() {
	if p.committing || !p.replica.Pending() {
		return
	}
	p.committing = true
	p.after(1, func() {
		c, ticket := p.replica.Take()
		voting := p.replica.Voting()
		p.after(1+p.w.IntN(p.w.weather.diskTime), func() {
			if !p.survives(p.journal.Append(c)) {
				return
			}
			if c.State != nil {
				p.marks = c.State.Marks
			}
			p.marks[p.index] = c.Mark
			if voting {
				p.w.noteDoubt()
				if p.damage != nil && p.current() {
					p.w.counts(p, &core.Ballot{Runs: p.replica.Runs(), Mark: c.Mark, Replacement: p.replacement, Number: p.number()}) // as the next probe finds
				}
				p.damage = nil
				p.w.founded[p.index] = true
			}
			p.replica.Synced()
			p.synced, p.committing = ticket, false
			waiting := p.held
			p.held = nil
			for _, h := range waiting {
				p.hold(h.ticket, h.release)
			}
			p.commit()
		})
	})
}

// number is that of the run, if it votes.
func (p *process) number() core.RunNumber {
	var probe core.Ballot
	p.replica.Vote(nil, &probe)
	return probe.Number
}

func (p *process) hold(ticket core.Ticket, release func()) {
	if ticket <= p.synced {
		release()
		return
	}
	p.held = append(p.held, held{ticket, release})
}

func (p *process) vote(request []byte, deliver func(core.Ballot)) {
	_, spends, err := core.ParseSpends(request, nil)
	p.w.must(err)
	var ballot core.Ballot
	p.hold(p.replica.Vote(spends, &ballot), func() {
		var got core.Ballot
		p.w.must(got.Parse(ballot.Append(nil)))
		p.w.send(func() {
			if p.w.counts(p, &got) {
				deliver(got)
			}
		})
	})
	p.commit()
}

// counts has the spenders take a ballot. A real link keeps ballots in order and ends with its process, so one that comes late moves no mark.
func (w *world) counts(from *process, b *core.Ballot) bool {
	seen, counts := w.seen[from.index].After(from.index, b, core.Machine{})
	if from.process == from && (seen.Run != w.seen[from.index].Run || seen.Mark > w.seen[from.index].Mark) {
		w.seen[from.index] = seen
	}
	return counts
}

func (p *process) askAfter(ticks, peer int) {
	p.turn[peer]++
	turn := p.turn[peer]
	p.after(ticks, func() {
		if p.turn[peer] == turn {
			p.ask(peer)
		}
	})
}

func (p *process) ask(peer int) {
	req, ok := p.replica.Ask(peer)
	if !ok {
		p.askAfter(2, peer)
		return
	}
	p.askAfter(pick(p.w, 10, 30, 150), peer) // the time-out
	if p.w.now < p.w.cutUntil[p.index][peer] {
		return
	}
	request, asker := req.Append(nil), p.machine
	if req.Step == core.Announce {
		p.w.echoes = append(p.w.echoes, func() {
			p.w.sendTo(peer, 0.5, func(server *process) { server.serve(asker, req.Number, request, func([]byte) {}) })
		})
	}
	p.w.sendTo(peer, p.w.weather.stale, func(server *process) {
		server.serve(asker, req.Number, request, func(data []byte) {
			// Even a later run on the machine may get it.
			if q := asker.process; q != nil {
				reply := new(core.Reply)
				q.w.must(reply.Parse(data))
				q.receive(peer, reply, q == p && reply.ID == req.ID)
			}
		})
	})
}

func (p *process) serve(from *machine, number core.RunNumber, request []byte, deliver func([]byte)) {
	var req core.Request
	p.w.must(req.Parse(request))
	req.Machine.Replacement, req.Number = from.replacement, number
	reply, ticket := p.replica.Serve(from.index, req)
	p.hold(ticket, func() {
		if err := p.journal.Complete(req, reply); err != nil {
			if !p.everRotten {
				p.w.must(err)
			}
			return
		}
		data := reply.Append(nil)
		p.w.send(func() { deliver(data) })
	})
	p.commit()
}

func (p *process) receive(peer int, reply *core.Reply, awaited bool) {
	was, health := p.replica.Voting(), p.replica.Health()
	progress := p.replica.Receive(peer, reply)
	if health != core.Damaged && p.replica.Health() == core.Damaged {
		p.w.story("%d: replica %d, generation %d, is behind what %d saw: %v", p.w.now, p.index, p.generation, peer, reply.Facts.Marks)
	}
	if !was && p.replica.Voting() {
		p.w.story("%d: replica %d, generation %d, votes", p.w.now, p.index, p.generation)
	}
	switch {
	case progress == core.ReceiveAgain || progress == core.ReceiveLater:
		p.after(1, func() { p.receive(peer, reply, awaited) })
	case progress == core.AskAgain:
		p.ask(peer)
	case awaited && p.replica.Voting():
		p.askAfter(p.w.weather.poll, peer)
	case awaited:
		p.askAfter(pick(p.w, 2, 10), peer)
	}
	p.commit()
}
