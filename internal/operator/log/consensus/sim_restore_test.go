package consensus

import (
	"encoding/binary"
	"fmt"

	pb "go.etcd.io/raft/v3/raftpb"
)

// A plot is what befalls the whole cluster in a schedule, beside the faults of single machines.
type plot string

const (
	oneLife          plot = ""
	restoredAgain    plot = ", restored"
	restoredUnmarked plot = ", after an unmarked restore"
	mostDisksLost    plot = ", most disks lost"
	reclaimed        plot = ", most disks lost and entries reclaimed"
)

// restores is the part of a world that knows of the cluster's earlier lives.
type restores struct {
	plot plot
	era  Era
	// refilling holds the machines that have yet to hold an entry of the era. No disk is damaged meanwhile.
	refilling map[ID]bool
}

// The witnesses cosign nothing for a log that a restore has left behind.
func neverWitnessed(Disk) Era { return 0 }

func (w *world) stage(p plot) {
	switch w.plot = p; p {
	case oneLife:
	case restoredAgain:
		w.every(120*tick, w.restoreCluster)
	case mostDisksLost:
		w.every(30*tick, w.loseMostDisks)
	case reclaimed:
		w.every(30*tick, w.loseMostDisks)
		w.every(10*tick, w.reclaim)
	case restoredUnmarked:
		w.history = make([]uint64, 2+w.rand.IntN(20))
		at := Position{Term: 2, Index: uint64(len(w.history) - 1)}
		w.beginRefill()
		for _, m := range w.machines[1:] {
			m.disk = Disk{Promise: Promise{Term: at.Term}, Snapshot: NewSnapshot(at, nil)}
			m.past = []Disk{m.disk}
		}
	}
}

func (w *world) beginRefill() {
	w.damaged, w.refilling = nil, map[ID]bool{}
	for _, m := range w.machines[1:] {
		w.refilling[m.id] = true
	}
}

// restoreCluster restores one machine from all that was committed. Each other machine is emptied, keeps its disk, or
// was cut off and does not even stop.
func (w *world) restoreCluster() {
	if w.calm {
		return
	}
	w.stats.Restores++
	w.beginRefill()
	state := w.history[len(w.history)-1]
	w.history = append(make([]uint64, 1+w.rand.IntN(len(w.history))), state)
	w.era = w.era.beginning() + 1
	disk := Restored(w.era, uint64(len(w.history)-2), binary.BigEndian.AppendUint64(nil, state))
	if w.flaw == restoresInOneEra {
		w.era, w.leaders = firstEra, map[uint64]ID{}
		disk = Restored(firstEra, uint64(len(w.history)-2), disk.Snapshot.GetData())
	}
	chosen := w.machines[1+w.rand.IntN(w.replicas)]
	for _, m := range w.machines[1:] {
		fate := w.rand.IntN(4)
		if w.flaw == restoresInOneEra {
			fate = 0 // so that the flaw shows only by a disk that returns later
		}
		if m == chosen || fate < 3 {
			w.crash(m)
		}
		if m == chosen {
			m.disk, m.past = disk, append(m.past, disk)
		} else if fate < 2 {
			m.disk = Disk{}
		}
	}
}

func (w *world) mayDamage(m *machine) bool {
	return len(w.refilling) == 0 && (w.damaged == nil || w.damaged == m)
}

// maybeForeign may give a damaged machine a disk from before the unmarked restore, whose terms and indexes are much like the present log's.
func (w *world) maybeForeign(m *machine) {
	if w.plot != restoredUnmarked || !w.chance(0.5) {
		return
	}
	at := Position{Term: 2, Index: 1 + w.rand.Uint64N(2*uint64(len(w.history)))}
	m.disk = Disk{Snapshot: NewSnapshot(at, binary.BigEndian.AppendUint64(nil, w.rand.Uint64()))}
	for range w.rand.IntN(30) {
		at = Position{Term: at.Term + w.rand.Uint64N(5)/4, Index: at.Index + 1}
		m.disk.Entries = append(m.disk.Entries, &pb.Entry{Term: new(at.Term), Index: new(at.Index), Data: []byte("foreign")})
	}
	m.disk.Term = at.Term
}

// load starts a machine's state from its snapshot. One from another life counts against it only once it is used.
func (w *world) load(m *machine) {
	if s := m.disk.Snapshot; w.plot == oneLife {
		w.restore(m, s)
	} else if m.applied, m.state = s.GetMetadata().GetIndex(), number(s.GetData()); !w.onHistory(m) {
		w.stats.Foreign++
	}
}

func (w *world) onHistory(m *machine) bool {
	return m.applied < uint64(len(w.history)) && w.history[m.applied] == m.state
}

// outlived reports whether a running machine has yet to hear of the last restore.
func (w *world) outlived(m *machine) bool {
	return !SameBeginning(m.core.promise.Term, w.era.firstTerm())
}

func (w *world) observeRefill(m *machine, s Status) {
	if m.core.applied.Term < w.since {
		w.observeLeftover(m, s)
		return
	}
	if w.plot != oneLife && s.Current && !w.onHistory(m) {
		panic(fmt.Sprintf("replica %d serves a state from another life", m.id))
	}
	if m == w.machines[m.id] && s.CaughtUp && EraOf(m.core.last().Term) != unmarked && (w.plot != restoredUnmarked || s.Current && EraOf(m.core.applied.Term) != unmarked) {
		delete(w.refilling, m.id)
	}
}

// hideOutlived plays keepsUnmarked: a starting replica takes its peers' logs to end in the unmarked era too.
func (w *world) hideOutlived(m *machine, msg Message) {
	if w.flaw == keepsUnmarked && msg.Hello != nil && m.core.node == nil && EraOf(m.core.last().Term) == unmarked {
		msg.Hello.Last.Term = min(msg.Hello.Last.Term, firstEra.firstTerm()-1)
	}
}
