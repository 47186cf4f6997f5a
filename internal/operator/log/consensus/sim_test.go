package consensus

import (
	"bytes"
	"container/heap"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

// A flaw takes one part of the recovery rule away, from outside the core, to
// show that the simulation would notice its absence.
type flaw string

const (
	sound            flaw = ""
	trustsOwnDisk    flaw = "a replica trusts its own disk"
	ignoresTerm      flaw = "it learns last entries but not terms"
	ignoresLast      flaw = "it learns terms but not last entries"
	asksOnePeer      flaw = "it learns from one peer only"
	reusesRun        flaw = "runs are not told apart"
	noGenerations    flaw = "a replacement has no higher generation"
	pairsNoRuns      flaw = "among five, a vote counts with any run"
	sendsThenSyncs   flaw = "messages leave before the write is durable"
	restoresInOneEra flaw = "a restore opens no era"
	keepsUnmarked    flaw = "a disk of the unmarked era is kept"
	skipsNoTerms     flaw = "empty disks skip no terms"
	keepsLostCommits flaw = "a replica keeps commits that its leader lacks"
)

// A world is three or five machines and a network, driven by one seed. Time is in
// hundredths of a tick.
type world struct {
	rand     *rand.Rand
	flaw     flaw
	replicas int
	now      int
	events   events
	calm     bool // faults have ended

	// The weather, which differs from seed to seed.
	loss, late, repeat, powerLoss float64
	cut                           [MostReplicas + 1][MostReplicas + 1]bool

	machines []*machine // by ID
	zombies  []*machine // replaced, and still running
	damaged  *machine   // its disk went back, and it has not caught up yet

	restores // of the whole cluster, in some schedules
	losses   // of most disks, in others

	// What must hold.
	history []uint64      // the state after each committed index
	leaders map[uint64]ID // by term
	stats   stats
}

type stats struct{ Steps, Commits, Elections, Crashes, Damaged, Replaced, Snapshots, Restores, Losses, Foreign int }

// A machine is a disk, and perhaps a running core with its state machine.
type machine struct {
	id         ID
	generation uint64
	disk       Disk
	past       []Disk // everything that the disk has held
	lost       Disk   // what it held when most disks were lost

	core        *Core
	pausedUntil int
	state       uint64 // a hash of all applied entries
	applied     uint64
}

type event struct {
	at, order int
	do        func()
}

type events []event

func (e events) Len() int      { return len(e) }
func (e events) Swap(i, j int) { e[i], e[j] = e[j], e[i] }
func (e *events) Push(x any)   { *e = append(*e, x.(event)) }
func (e events) Less(i, j int) bool {
	return e[i].at < e[j].at || e[i].at == e[j].at && e[i].order < e[j].order
}
func (e *events) Pop() any {
	last := (*e)[len(*e)-1]
	*e = (*e)[:len(*e)-1]
	return last
}

const (
	tick  = 100
	storm = "messages multiply without end"
)

// quiet drops Raft's logs and keeps its panics.
type quiet struct{ raft.Logger }

func (quiet) Debugf(string, ...any)             {}
func (quiet) Infof(string, ...any)              {}
func (quiet) Warningf(string, ...any)           {}
func (quiet) Panicf(format string, args ...any) { panic(fmt.Sprintf("raft: "+format, args...)) }

// simulate runs one schedule: a storm of faults, then a calm in which all
// replicas must agree on a new entry.
func simulate(seed uint64, replicas int, f flaw, p plot) (s stats, err error) {
	w := &world{rand: rand.New(rand.NewPCG(seed, 0)), flaw: f, replicas: replicas, machines: make([]*machine, replicas+1), history: []uint64{0, 0}, leaders: map[uint64]ID{}}
	defer func() {
		if s = w.stats; err == nil {
			if p := recover(); p != nil {
				err = fmt.Errorf("at tick %d: %v", w.now/tick, p)
			}
		}
	}()
	w.loss, w.late = w.oneOf(0, 0.02, 0.1, 0.3), w.oneOf(0, 0.02, 0.1, 0.3)
	w.repeat, w.powerLoss = w.oneOf(0, 0.05, 0.2), w.oneOf(0, 0.01, 0.05)
	for id := ID(1); int(id) <= replicas; id++ {
		w.machines[id] = &machine{id: id, disk: Genesis(), past: []Disk{Genesis()}}
		w.restartLater(w.machines[id])
	}
	w.every(int(w.oneOf(3, 8, 25))*tick, func() {
		if !w.calm {
			w.strike()
		}
	})
	w.every(int(w.oneOf(1, 4, 15))*tick, w.propose)
	w.stage(p)
	w.runUntil(400*tick, func() bool { return false })

	w.calm, w.cut, w.loss, w.late, w.powerLoss = true, [MostReplicas + 1][MostReplicas + 1]bool{}, 0, 0, 0
	for _, z := range w.zombies {
		z.core = nil
	}
	goal := uint64(len(w.history))
	if !w.runUntil(w.now+400*tick, func() bool {
		for _, m := range w.machines[1:] {
			if m.core == nil || w.outlived(m) || m.applied < goal || m.core.applied.Term < w.since || !m.core.Status().Current {
				return false
			}
		}
		return true
	}) {
		return s, errors.New("the log did not recover once the faults had ended")
	}
	return s, nil
}

func (w *world) oneOf(values ...float64) float64 { return values[w.rand.IntN(len(values))] }
func (w *world) chance(p float64) bool           { return w.rand.Float64() < p }

func (w *world) after(delay int, do func()) {
	if w.stats.Steps++; w.stats.Steps > 200_000*w.replicas*(w.replicas-1)/6 {
		panic(storm)
	}
	heap.Push(&w.events, event{w.now + delay, w.stats.Steps, do})
}

func (w *world) every(mean int, do func()) {
	w.after(1+w.rand.IntN(2*mean), func() { do(); w.every(mean, do) })
}

func (w *world) runUntil(deadline int, done func() bool) bool {
	for w.now < deadline && !done() {
		e := heap.Pop(&w.events).(event)
		w.now = e.at
		e.do()
	}
	return done()
}

// strike picks one fault, and aims at the leader half of the time.
func (w *world) strike() {
	m := w.machines[1+w.rand.IntN(w.replicas)]
	for _, other := range w.machines[1:] {
		if other.core != nil && other.core.Status().Leader == other.id && w.chance(0.3) {
			m = other
		}
	}
	if w.replicas > FewestReplicas && w.chance(0.25) {
		w.isolatePair(m)
		return
	}
	switch other := ID(1 + w.rand.IntN(w.replicas)); w.rand.IntN(12) {
	case 0, 1, 2:
		w.crash(m)
	case 3:
		for _, m := range w.machines[1:] {
			w.crash(m)
		}
	case 4:
		m.pausedUntil = w.now + w.rand.IntN(40*tick)
	case 5:
		w.cut[m.id][other] = true
	case 6:
		w.cut[m.id][other], w.cut[other][m.id] = true, true
	case 7, 8:
		w.cut = [MostReplicas + 1][MostReplicas + 1]bool{}
	case 9:
		w.replace(m)
	case 10:
		w.drive(m, func() { m.core.Resign() })
	case 11:
		w.drive(m, func() { m.core.Compact(binary.BigEndian.AppendUint64(nil, m.state)) })
	}
}

// isolatePair leaves m with one peer for a while. That one then crashes and joins the others, of
// whom one soon hears m again.
func (w *world) isolatePair(m *machine) {
	var others []ID
	for _, i := range w.rand.Perm(w.replicas) {
		if id := ID(i + 1); id != m.id {
			others = append(others, id)
		}
	}
	cut := func(id ID, cut bool) { w.cut[m.id][id], w.cut[id][m.id] = cut && !w.calm, cut && !w.calm }
	for i, id := range others {
		cut(id, i > 0)
	}
	w.after(w.rand.IntN(4*tick), func() {
		cut(others[0], true)
		if !w.calm {
			w.crash(w.machines[others[0]])
		}
		w.after(w.rand.IntN(8*tick), func() { cut(others[1], false) })
	})
}

// crash stops a machine. If no other disk is damaged, this one may come back
// empty, one write behind, or as it was at any earlier time.
func (w *world) crash(m *machine) {
	if m.core == nil {
		return
	}
	m.core = nil
	w.stats.Crashes++
	if m != w.machines[m.id] {
		w.restartLater(m)
		return
	}
	if w.mayDamage(m) && w.chance(0.6) {
		back := []int{2, 1 + w.rand.IntN(6), 1 + w.rand.IntN(len(m.past)+1), len(m.past) + 1}[w.rand.IntN(4)]
		if m.disk = (Disk{}); back <= len(m.past) {
			m.disk = m.past[len(m.past)-back]
		}
		w.maybeForeign(m)
		w.maybeLost(m)
		w.damaged = m
		w.stats.Damaged++
	}
	w.restartLater(m)
}

// replace provisions a new machine. The old one may keep running, and may
// keep getting messages.
func (w *world) replace(old *machine) {
	// After a loss of most disks, none that is left need know that a machine was replaced.
	if !w.mayDamage(old) || w.plot.losesDisks() {
		return
	}
	m := &machine{id: old.id, generation: old.generation + 1}
	if w.flaw == noGenerations {
		m.generation = 0
	}
	w.machines[m.id], w.damaged, w.zombies = m, m, append(w.zombies, old)
	w.stats.Replaced++
	w.restartLater(m)
}

func (w *world) restartLater(m *machine) {
	w.after(w.rand.IntN(int(w.oneOf(0.2, 2, 20)*tick)), func() {
		if w.calm && m != w.machines[m.id] {
			return
		}
		run := w.rand.Uint64() | 1
		if w.flaw == reusesRun {
			run = 1
		}
		core, err := New(Config{
			ID: m.id, Replicas: w.replicas, Generation: m.generation, Run: run, Rand: w.rand, Logger: quiet{},
			Witnessed: neverWitnessed, Cosigned: cosignedOn, Lacks: w.lacks,
		}, m.disk)
		must(err)
		m.core = core
		w.load(m)
		w.drive(m, func() {})
		w.tick(m, core)
	})
}

func (w *world) tick(m *machine, core *Core) {
	w.after(tick*9/10+w.rand.IntN(tick/5), func() {
		if m.core == core {
			w.drive(m, core.Tick)
			w.tick(m, core)
		}
	})
}

func (w *world) propose() {
	for _, m := range w.running(0) {
		w.drive(m, func() { m.core.Propose(m.core.Status().Term, w.command(m)) })
	}
}

// running returns the running machines of one replica, or of all.
func (w *world) running(id ID) (found []*machine) {
	for _, list := range [][]*machine{w.machines[1:], w.zombies} {
		for _, m := range list {
			if m.core != nil && (id == 0 || m.id == id) {
				found = append(found, m)
			}
		}
	}
	return found
}

// drive gives a core one input and carries out its outputs, as a replica does.
// The power may fail just before or just after each write.
func (w *world) drive(m *machine, input func()) {
	if m.core == nil || w.now < m.pausedUntil {
		return
	}
	for input(); m.core != nil; {
		out, ok := m.core.Next()
		if !ok {
			w.observe(m)
			return
		}
		w.post(out.Requests)
		if w.flaw == sendsThenSyncs {
			w.post(out.Messages)
		}
		if out.Write != nil {
			fails := w.chance(w.powerLoss)
			if !fails || w.chance(0.5) {
				var err error
				m.disk, err = m.disk.With(*out.Write)
				must(err)
				m.past = append(m.past, m.disk)
				w.observeEra(m.disk)
			}
			if fails {
				w.crash(m)
				return
			}
		}
		w.post(out.Messages)
		w.apply(m, out)
		if out.Write != nil && w.chance(w.powerLoss) {
			w.crash(m)
		}
	}
}

func (w *world) post(messages []Message) {
	for _, m := range messages {
		if m.Hello != nil {
			m.Hello = w.flawed(m)
		}
		for first := true; !w.cut[m.From][m.To] && !w.chance(w.loss) && (first || w.chance(w.repeat)); first = false {
			delay := 1 + w.rand.IntN(tick/4)
			if w.chance(w.late) {
				delay = w.rand.IntN(int(w.oneOf(3, 20, 100)) * tick)
			}
			wire := m.Marshal()
			w.after(delay, func() { w.deliver(wire) })
		}
	}
}

func (w *world) flawed(m Message) *Hello {
	h := *m.Hello
	blind := w.flaw == trustsOwnDisk || w.flaw == asksOnePeer && m.From == m.To%ID(w.replicas)+1
	if blind || w.flaw == ignoresTerm {
		h.Term = 0
	}
	if blind || w.flaw == ignoresLast {
		h.Last = Position{}
	}
	return &h
}

func (w *world) deliver(wire []byte) {
	msg, err := ParseMessage(wire)
	must(err)
	targets := w.running(msg.To)
	if len(targets) == 0 {
		return
	}
	m := targets[w.rand.IntN(len(targets))]
	if w.now < m.pausedUntil {
		w.after(m.pausedUntil-w.now, func() { w.deliver(wire) })
		return
	}
	w.drive(m, func() {
		w.hideOutlived(m, msg)
		if w.flaw == pairsNoRuns {
			msg.Runs = nil
		}
		defer w.hideLoss(m, msg)()
		if err := m.core.Step(msg); err != nil {
			if m == w.machines[m.id] {
				panic("the newest machine was told that it is replaced")
			}
			m.core = nil
		}
	})
}

// apply checks that every replica commits the same history, for all time. An
// entry that was committed and then lost would be overwritten by another.
func (w *world) apply(m *machine, out Output) {
	if w.outlived(m) {
		return
	}
	if out.Restore != nil {
		w.stats.Snapshots++
		w.restore(m, out.Restore)
	}
	for _, e := range out.Committed {
		if m.applied++; e.GetIndex() != m.applied {
			panic("entries were applied out of order")
		}
		m.state = stateAfter(m.state, e)
		if e.GetTerm() < w.since {
			continue
		}
		w.resume(m)
		if m.applied == uint64(len(w.history)) {
			w.history = append(w.history, m.state)
			w.stats.Commits++
		}
		if w.history[m.applied] != m.state {
			panic(fmt.Sprintf("fork: replica %d committed another entry %d", m.id, m.applied))
		}
	}
}

func (w *world) restore(m *machine, s *pb.Snapshot) {
	at := PositionOf(s.GetMetadata())
	if m.applied, m.state = at.Index, number(s.GetData()); at.Term >= w.since && w.history[at.Index] != m.state {
		panic("a snapshot differs from the history")
	}
}

func stateAfter(state uint64, e *pb.Entry) uint64 {
	return (state+e.GetTerm())*0x9e3779b97f4a7c15 + number(e.GetData())
}

func number(data []byte) uint64 {
	return binary.BigEndian.Uint64(append(bytes.Clone(data), make([]byte, 8)...))
}

func (w *world) observe(m *machine) {
	if w.outlived(m) {
		return
	}
	s := m.core.Status()
	w.observeRefill(m, s)
	if m == w.damaged && s.CaughtUp {
		w.damaged = nil
	}
	if s.Leader != m.id || s.Term < w.since {
		return
	}
	if other, known := w.leaders[s.Term]; !known {
		w.leaders[s.Term] = m.id
		w.stats.Elections++
	} else if other != m.id {
		panic(fmt.Sprintf("two leaders in term %d", s.Term))
	}
}
