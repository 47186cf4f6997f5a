package sim

import (
	"slices"
	"testing"

	"larchmere.example/blindlot/internal/operator/ledger/core"
)

// machineFaults have two machines pass for one replica, or spenders tell what a replica has missed.
var machineFaults = []func(*world, int){(*world).twin, (*world).oldDisksBesideReplaced, (*world).missedReplacement, (*world).spenderAway}

// seenVoting reports whether m is the last machine that spenders saw vote in its place.
func (w *world) seenVoting(m *machine) bool {
	seen := w.seen[m.index]
	return seen.Mark > 0 && uint16(seen.Mark>>48) == m.generation && seen.Replacement == m.replacement
}

// twin replaces a replica from a topology of before its last replacement. Both machines run, and each peer and spender reaches either.
func (w *world) twin(i int) {
	first, d := w.machines[i], &damage{evident: true}
	if first.generation == 0 {
		w.replace(i)
		return
	}
	if slices.ContainsFunc(w.all(), func(m *machine) bool { return m.rotten }) || w.damagedPeers(i) >= 2 || !w.mayDamage(i, d) {
		return
	}
	w.story("%d: replica %d, generation %d, gets a twin", w.now, i, first.generation)
	w.replaced[i].retire()
	w.replaced[i] = w.newMachine(i, first.generation)
	w.replaced[i].damage = d
	w.replaced[i].start()
	if first.replacement == 0 { // which gives way
		w.machines[i], w.replaced[i] = w.replaced[i], first
	}
}

// replaceAgain is the operator's answer to a machine that has ended because the shard has heard of its twin.
func (w *world) replaceAgain(ended *machine) {
	i := ended.index
	if w.machines[i] != ended {
		return
	}
	w.story("%d: replica %d, generation %d, has ended, and is replaced again", w.now, i, ended.generation)
	w.twoDamaged = w.twoDamaged || slices.ContainsFunc(w.all(), func(m *machine) bool { return m.index != i && m.damage != nil })
	w.machines[i] = w.newMachine(i, ended.generation+1)
	w.machines[i].damage = &damage{evident: true}
	w.machines[i].start()
}

// later has a fault strike after a while, unless the faults have ended by then.
func (w *world) later(ticks int, fault func()) {
	w.after(1+w.IntN(ticks), func() {
		if !w.calm {
			fault()
		}
	})
}

// oldDisksBesideReplaced replaces a replica, and later puts two of its peers back, often to before that.
func (w *world) oldDisksBesideReplaced(i int) {
	w.replace(i)
	w.later(300, func() { w.twoOldDisks(w.next(i, 1)) })
}

// missedReplacement cuts a replica off from its peers while another is replaced. Spenders reach it again before they do.
func (w *world) missedReplacement(i int) {
	until := w.now + w.IntN(300)
	for peer := range w.machines {
		w.cutUntil[i][peer], w.cutUntil[peer][i] = until, until
	}
	w.replace(w.anyPeer(i))
	w.later(300, func() {
		if p := w.machines[i].process; p != nil {
			p.show(w.seen)
		}
	})
}

// spenderAway empties a disk whose last mark only one spender saw. That spender is away for long.
func (w *world) spenderAway(i int) {
	m, seen := w.machines[i], w.seen
	if m.process == nil || !m.process.replica.Voting() || m.damage != nil {
		return
	}
	seen[i] = core.Sighting{Run: m.process.replica.Run(), Mark: m.marks[i], Replacement: m.replacement, Number: m.process.number()}
	w.emptyDisk(i)
	w.crash(w.anyPeer(i))
	w.later(300, func() {
		for _, m := range w.machines {
			if m.process != nil {
				m.process.show(seen)
			}
		}
	})
}

// restartAll has the replicas start together, after which each heeds late spenders.
func (w *world) restartAll() {
	for _, m := range w.machines {
		m.kill()
	}
	w.vote(w.machines...)
	w.pass(1000, func() {})
}

// Replica 3 sees replica 1 refill. Later it is cut off while replica 4 is replaced, and spenders reach it before its peers do.
func TestSchedulesOfFiveWithAMissedReplacement(t *testing.T) {
	idle := func() {}
	for seed := range uint64(4) {
		w := fiveInService(t, seed)
		w.restartAll()
		w.emptyDisk(1)
		w.vote(w.machines...)
		for peer := range w.machines {
			w.cutUntil[3][peer], w.cutUntil[peer][3] = never, never
		}
		w.pass(1000, idle)
		w.machines[4].retire()
		w.replaceAgain(w.machines[4])
		w.vote(w.machines...)
		w.pass(400, idle)
		w.machines[3].process.show(w.seen)
		w.cutUntil = [core.MaxReplicas][core.MaxReplicas]int{}
		if w.settle(); w.failure != nil {
			t.Fatalf("seed %d: %v", seed, w.failure)
		}
	}
}

// Replica 0 loses its disk in a power cut, and the one spender that saw its last marks stays away. It returns just as replica 1 loses its disk.
// From seed 10 on, the shard has restarted once more by then.
func TestSchedulesWithALateSpenderAfterARefill(t *testing.T) {
	for seed := range uint64(20) {
		w := inService(t, seed)
		w.cutUntil[1][0], w.cutUntil[2][0] = never, never
		w.pass(400, func() {})
		others := w.seen[0]
		w.pass(40, func() { w.spend(w.newSpend(core.Tokens), -1) })
		w.pass(400, func() {})
		away := w.seen
		w.emptyDisk(0)
		w.seen[0], w.cutUntil = others, [core.MaxReplicas][core.MaxReplicas]int{}
		w.restartAll()
		if seed >= 10 {
			w.restartAll()
		}
		w.machines[0].process.show(away)
		w.emptyDisk(1)
		if w.settle(); w.failure != nil {
			t.Fatalf("seed %d: %v", seed, w.failure)
		}
	}
}

// Replica 1 is replaced twice from one topology. Replica 0 then restarts, and reaches the first of the two machines.
func TestSchedulesWithTwins(t *testing.T) {
	idle := func() {}
	for seed := range uint64(10) {
		w := inService(t, seed)
		w.machines[1].retire()
		w.replaceAgain(w.machines[1])
		w.vote(w.machines...)
		w.pass(400, idle)
		w.twin(1)
		w.pass(2000, idle)
		w.weather.stale = 0
		w.crash(0)
		w.pass(2000, idle)
		w.pass(100, func() {
			s := w.newSpend(core.Tokens)
			w.spend(s, 0)
			w.spend(s, 2)
		})
		if w.settle(); w.failure != nil || w.voids > 0 {
			t.Fatalf("seed %d: %d voids, %v", seed, w.voids, w.failure)
		}
	}
}

func TestTwinsOfReplacementsThatHaveNoID(t *testing.T) {
	for n := range *schedules / 5 {
		w := worldOf(core.Shape(n%4/3), *firstSeed+n, silent)
		w.lastRelease, w.weather.faults = true, append(w.weather.faults, (*world).twin, (*world).twin)
		if err := w.run(); err != nil {
			t.Fatalf("seed %d: %v", *firstSeed+n, err)
		}
	}
}
