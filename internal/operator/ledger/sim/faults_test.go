package sim

import (
	"slices"

	"larchmere.example/blindlot/internal/operator/ledger/core"
)

// faults each hit the replica given.
var faults = []func(*world, int){
	(*world).crash, (*world).powerLoss, (*world).blackout, (*world).failingDisk,
	(*world).emptyDisk, (*world).oldDisk, (*world).corruptDisk, (*world).replace, (*world).cut, (*world).rotate,
	(*world).rot, (*world).createAgain, (*world).lateReplica, (*world).twoOldDisks, (*world).restartCutOff,
}

type snapshot struct {
	disk *disk
	mark core.Mark
}

// A damage to a disk can be found if it is evident, as an empty disk or one that spenders saw further on is, or while
// a witness, who saw the disk further on, keeps its own.
type damage struct {
	evident   bool
	witnesses []*machine
}

func (w *world) all() []*machine {
	return slices.DeleteFunc(slices.Concat(w.machines, w.replaced), func(m *machine) bool { return m == nil })
}

// mayDamage reports whether the promise still holds if replica i suffers d, and if
// so notes that it has. It holds for one damaged replica at a time, and for more
// if each can be found.
func (w *world) mayDamage(i int, d *damage) bool {
	victim, others := w.machines[i], false
	findable := func(d *damage) bool {
		return d.evident || slices.ContainsFunc(d.witnesses, func(m *machine) bool { return m != victim })
	}
	allFindable := findable(d)
	for _, m := range w.all() {
		// A rotten disk may yet become a damaged one, and would then be no witness.
		if m.index != i && m.rotten && (!d.evident || len(w.all()) > len(w.machines)) {
			return false
		}
		if m.index == i || m.damage == nil {
			continue
		}
		others, allFindable = true, allFindable && findable(m.damage)
		// Only two disks keep out a replaced machine that is still running, until spenders have seen its successor vote.
		if slices.ContainsFunc(w.replaced, func(old *machine) bool {
			return old != nil && old.index != i && old.index != m.index && !w.seenVoting(w.machines[old.index])
		}) {
			return false
		}
	}
	if others && (!allFindable || !w.weather.allowTwoDamaged) {
		return false
	}
	for _, m := range w.all() {
		if m.damage != nil {
			m.damage.witnesses = slices.DeleteFunc(m.damage.witnesses, func(m *machine) bool { return m == victim })
		}
	}
	w.twoDamaged = w.twoDamaged || others
	w.damages++
	return true
}

func (w *world) crash(i int) {
	m := w.machines[i]
	if w.replaced[i] != nil && w.chance(0.5) {
		m = w.replaced[i]
	}
	w.story("%d: replica %d, generation %d, crashes", w.now, i, m.generation)
	m.kill()
}

// restartCutOff restarts a replica a little later, at times on an old disk. Its next run cannot reach one peer for a while.
func (w *world) restartCutOff(i int) {
	p := w.machines[i].process
	if p == nil {
		return
	}
	peer := w.anyPeer(i)
	delay := 1 + w.IntN(pick(w, 20, 60))
	w.faultsUntil = max(w.faultsUntil, w.now+delay)
	p.after(delay, func() {
		w.cutUntil[i][peer] = w.now + w.IntN(150)
		w.story("%d: replica %d stops, and cannot reach %d until %d", w.now, i, peer, w.cutUntil[i][peer])
		if p.kill(); w.chance(0.3) {
			w.oldDisk(i)
		}
	})
}

func (w *world) powerLoss(i int) {
	w.story("%d: replica %d loses power", w.now, i)
	m := w.machines[i]
	m.kill()
	m.disk = m.disk.afterPowerLoss()
}

// blackout cuts all power, and may bring one replica back with an old disk.
func (w *world) blackout(i int) {
	for replica := range w.machines {
		w.powerLoss(replica)
	}
	if w.chance(0.3) {
		w.oldDisk(i)
	}
}

// failingDisk stops the process inside a write, a sync or its next start.
func (w *world) failingDisk(i int) {
	if w.machines[i].disk.fuse = 1 + w.IntN(6); w.chance(0.3) {
		w.crash(i)
	}
}

func (w *world) swapDisk(i int, what string, d *damage, disk *disk) {
	if !w.calm && w.mayDamage(i, d) {
		w.story("%d: replica %d gets %s disk", w.now, i, what)
		m := w.machines[i]
		m.kill()
		m.disk, m.damage, m.marks = disk, d, [core.MaxReplicas]core.Mark{}
	}
}

func (w *world) emptyDisk(i int) { w.swapDisk(i, "an empty", &damage{evident: true}, newDisk(w.Rand)) }

func (w *world) corruptDisk(i int) {
	// If the bit is in a segment that is no longer needed, nothing is lost.
	if m := w.machines[i]; m.damage == nil {
		if disk := m.disk.afterPowerLoss(); disk.flipBit() {
			w.swapDisk(i, "a corrupt", &damage{evident: true}, disk)
		}
	}
}

// rot flips a bit under a running replica, and often gives a peer an empty disk just then.
func (w *world) rot(i int) {
	m := w.machines[i]
	// The process may end before it has mended, and the promise must hold then too.
	sound := !slices.ContainsFunc(w.all(), func(m *machine) bool { return m.damage != nil || m.everRotten })
	if m.process == nil || !m.process.replica.Voting() || !sound || len(w.all()) > len(w.machines) || !m.disk.flipBit() {
		return
	}
	w.story("%d: a bit flips under replica %d", w.now, i)
	m.rotten, m.everRotten = true, true
	if w.chance(0.5) {
		w.emptyDisk(w.next(i, 1))
	}
}

func (w *world) rotBecomesDamage(m *machine) {
	w.twoDamaged = w.twoDamaged || slices.ContainsFunc(w.all(), func(o *machine) bool { return o != m && o.damage != nil })
	m.damage = &damage{evident: true}
}

// createAgain loses all three disks, and has the operator declare some or all of them new.
func (w *world) createAgain(int) {
	if !w.released || !w.weather.allowTwoDamaged || len(w.all()) > len(w.machines) || w.chance(0.7) {
		return
	}
	w.story("%d: all disks are lost", w.now)
	w.twoDamaged = true
	for _, m := range w.machines {
		m.kill()
		m.disk, m.damage, m.marks, m.snapshots = newDisk(w.Rand), &damage{evident: true}, [core.MaxReplicas]core.Mark{}, nil
		if w.chance(0.8) {
			m.create()
		}
	}
}

func (w *world) takeSnapshots() {
	if m := w.machines[w.IntN(len(w.machines))]; m.process != nil && m.damage == nil && !m.rotten && m.process.synced > 0 && w.chance(0.15) {
		m.snapshots = append(m.snapshots, snapshot{m.disk.afterPowerLoss(), m.marks[m.index]})
	}
}

func (w *world) oldDisk(i int) {
	if len(w.machines[i].snapshots) == 0 {
		return
	}
	old := pick(w, w.machines[i].snapshots...)
	d := &damage{evident: old.mark > 0 && w.seen[i].Mark > old.mark && w.seenVoting(w.machines[i])}
	for _, m := range w.machines {
		if m.index != i && m.damage == nil && w.replaced[m.index] == nil && m.marks[i] > old.mark {
			d.witnesses = append(d.witnesses, m)
		}
	}
	w.swapDisk(i, "an old", d, old.disk.afterPowerLoss())
}

func (w *world) twoOldDisks(i int) {
	w.oldDisk(i)
	w.oldDisk(w.next(i, 1))
}

// replace starts a new machine, and often leaves the old one running.
func (w *world) replace(i int) {
	d, old := &damage{evident: true}, w.machines[i]
	// With two peers damaged, or both, nobody would be left to keep the old machine out.
	rotten := slices.ContainsFunc(w.all(), func(m *machine) bool { return m.rotten })
	if rotten || w.damagedPeers(i) >= 2 || !w.mayDamage(i, d) {
		return
	}
	w.replaced[i].retire()
	if w.replaced[i] = old; w.chance(0.2) {
		old.retire()
	}
	w.story("%d: replica %d is replaced; the old machine is off: %v", w.now, i, old.retired)
	w.machines[i] = w.newMachine(i, old.generation+1)
	w.machines[i].damage = d
	w.machines[i].start()
	if w.chance(0.5) { // the only peer to know of the new machine forgets it
		told, untold := w.next(i, 1), w.next(i, 2)
		w.cutUntil[i][untold] = w.now + w.IntN(150)
		w.after(5+w.IntN(60), func() { w.emptyDisk(told) })
	}
}

func (w *world) damagedPeers(i int) (n int) {
	for _, m := range w.machines {
		if m.index != i && m.damage != nil {
			n++
		}
	}
	return n
}

// cut loses all that replica i asks of one peer, for a while.
func (w *world) cut(i int) {
	peer := w.anyPeer(i)
	w.cutUntil[i][peer] = w.now + w.IntN(150)
	w.story("%d: replica %d cannot reach %d until %d", w.now, i, peer, w.cutUntil[i][peer])
}

// lateReplica cuts a replica off from the log for a while, and often empties a quorum of disks just then, its own among them.
func (w *world) lateReplica(i int) {
	w.logCutUntil[i] = w.now + w.IntN(300)
	w.story("%d: replica %d cannot reach the log until %d", w.now, i, w.logCutUntil[i])
	if w.chance(0.5) {
		for n := range w.shape.Quorum() {
			w.emptyDisk(w.next(i, n))
		}
	}
}

// noteDoubt is called before any damage is made up for, and so sees every time that two disks have some.
func (w *world) noteDoubt() {
	damaged := map[int]bool{}
	for _, m := range w.all() {
		if m.damage != nil {
			damaged[m.index] = true
		}
	}
	w.mayVoid = w.mayVoid || len(damaged) >= w.shape.Quorum()
	if len(damaged) >= 2 {
		w.doubtful = max(w.doubtful, w.issuing)
	}
}

func (w *world) rotate(int) {
	w.issuing++
	w.story("%d: epoch %d", w.now, w.issuing)
}
