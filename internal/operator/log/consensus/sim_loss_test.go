package consensus

import (
	"encoding/binary"
	"fmt"
	"slices"

	"larchmere.example/blindlot/internal/verify/checkpoint"
)

// losses is the part of a world in which a majority's disks are lost together. The log goes on from any disk that is
// left, with whatever tail that has. The lost ones turn up again, as the old disks of any crash do.
type losses struct {
	// since is above every term that was used before the last loss. The history begins anew with the first commit from there on.
	since uint64
	// adrift says that this commit has yet to come.
	adrift bool
	// witnessed is the state that the lost disks had reached, until a leader has reclaimed it.
	witnessed []byte
}

func (p plot) losesDisks() bool { return p == mostDisksLost || p == reclaimed }

// loseMostDisks leaves one machine behind for a while, and then empties a majority of the others. Of five, the one that has seen more is then cut off.
func (w *world) loseMostDisks() {
	order := slices.Clone(w.machines[1:])
	w.rand.Shuffle(len(order), func(i, j int) { order[i], order[j] = order[j], order[i] })
	lost, left := order[:w.replicas/2+1], order[w.replicas/2+1:]
	isolate := func(m *machine) {
		w.cut = [MostReplicas + 1][MostReplicas + 1]bool{}
		for _, other := range order {
			w.cut[m.id][other.id], w.cut[other.id][m.id] = true, true
		}
	}
	may := func() bool { return !w.calm && len(w.refilling) == 0 && w.damaged == nil }
	if !may() {
		return
	}
	isolate(left[0])
	w.after(w.rand.IntN(50*tick), func() {
		for _, m := range lost {
			if w.chance(0.5) {
				w.drive(m, func() { m.core.Compact(binary.BigEndian.AppendUint64(nil, m.state)) })
			}
		}
		if !may() {
			return
		}
		w.stats.Losses++
		for _, m := range order {
			w.since = max(w.since, m.disk.Term+1)
		}
		w.adrift, w.witnessed = true, binary.BigEndian.AppendUint64(nil, w.history[len(w.history)-1])
		w.beginRefill()
		for _, m := range lost {
			w.crash(m)
			m.lost, m.disk = m.disk, Disk{}
		}
		if w.cut = ([MostReplicas + 1][MostReplicas + 1]bool{}); len(left) > 1 && w.chance(0.5) {
			isolate(left[1])
		}
	})
}

// maybeLost may give a damaged machine the very disk that it lost.
func (w *world) maybeLost(m *machine) {
	if m.lost.Snapshot != nil && w.chance(0.5) {
		m.disk = m.lost
	}
}

// resume begins the history anew at a machine's last entry, if that is the first commit since a loss.
func (w *world) resume(m *machine) {
	if w.adrift {
		w.adrift, w.history = false, make([]uint64, m.applied)
	}
}

// reclaim has any leader find entries at the witnesses that its log lacks.
func (w *world) reclaim() {
	for _, m := range w.running(0) {
		if s := m.core.Status(); w.calm || w.witnessed == nil || w.outlived(m) || m.core.applied.Term != s.Term || s.Term < w.since {
			continue
		}
		w.drive(m, func() { _ = m.core.Refound(m.core.Status().Term, w.era, w.rand.Uint64N(m.applied+5), w.witnessed) })
	}
}

// observeEra begins a life when a disk comes to hold its first snapshot.
func (w *world) observeEra(d Disk) {
	at := PositionOf(d.Snapshot.GetMetadata())
	if w.plot != reclaimed || EraOf(at.Term) <= w.era.beginning() {
		return
	}
	w.stats.Restores++
	w.era, w.since, w.witnessed = EraOf(at.Term), 0, nil
	w.history = append(make([]uint64, at.Index), number(d.Snapshot.GetData()))
	w.beginRefill()
}

// observeLeftover checks a machine that has applied nothing since the last loss. Once all have caught up, only an old disk is such.
func (w *world) observeLeftover(m *machine, s Status) {
	if m == w.damaged && s.Current {
		panic(fmt.Sprintf("replica %d serves a state from before the loss", m.id))
	}
}

// hideLoss plays the flaws of these plots while a machine takes one message, and returns how to end that.
func (w *world) hideLoss(m *machine, msg Message) (undo func()) {
	c := m.core
	switch {
	case w.flaw == skipsNoTerms && msg.Hello != nil && msg.Hello.Last.Before(genesis):
		msg.Hello.Last = genesis
	case w.flaw == keepsLostCommits && msg.Raft != nil && c.contradicts(msg.Raft):
		applied := c.applied
		c.applied = Position{}
		return func() { c.applied = applied }
	}
	return func() {}
}

// command returns a random number, and then the leader's applied index and state, which stand for a cosigned tree.
// If most disks may be lost it has only the number, since those plots lose nothing that a witness has seen without reclaiming it.
func (w *world) command(m *machine) []byte {
	data := binary.BigEndian.AppendUint64(nil, w.rand.Uint64())
	if w.plot.losesDisks() || w.outlived(m) {
		return data
	}
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(data, m.applied), m.state)
}

func cosignedOn(d Disk) (tree checkpoint.Tree) {
	for _, e := range slices.Backward(d.Entries) {
		if data := e.GetData(); len(data) == 24 {
			tree.Size = number(data[8:])
			copy(tree.Root[:], data[16:])
			break
		}
	}
	return tree
}

// lacks implements Config.Lacks, and checks that no disk is given up for that while only one is damaged at a time.
// An era that a restore has left behind may have lost most of its disks.
func (w *world) lacks(d Disk, tree checkpoint.Tree) bool {
	at, state := d.Snapshot.GetMetadata().GetIndex(), number(d.Snapshot.GetData())
	for _, e := range d.Entries {
		if at < tree.Size {
			at, state = e.GetIndex(), stateAfter(state, e)
		}
	}
	lacks := at < tree.Size || at == tree.Size && state != number(tree.Root[:])
	if lacks && SameBeginning(d.Term, w.era.firstTerm()) {
		panic("a log outranks one whose cosigned entries it lacks")
	}
	return lacks
}
