package sim

import (
	"testing"

	"larchmere.example/blindlot/internal/operator/ledger/core"
)

// never is a tick that no schedule reaches.
const never = 1 << 30

// pass plays ticks with no faults.
func (w *world) pass(ticks int, each func()) {
	for range ticks {
		each()
		w.tick()
	}
}

// vote reports whether the machines all come to vote.
func (w *world) vote(machines ...*machine) bool {
	for _, m := range machines {
		for deadline := w.now + 20000; m.process == nil || !m.process.replica.Voting(); w.tick() {
			if w.now > deadline {
				return false
			}
		}
	}
	return true
}

// inService returns a world that loses no message, and whose replicas all vote.
func inService(t *testing.T, seed uint64) *world { return putInService(t, newWorld(seed, silent)) }

func putInService(t *testing.T, w *world) *world {
	w.weather.loss, w.weather.poll = 0, 4
	t.Cleanup(w.end)
	w.begin()
	w.vote(w.machines...)
	w.released = true
	w.pass(320, func() {})
	return w
}

// replay offers every token again to replicas 1 and 2.
func (w *world) replay() {
	for _, s := range w.spends {
		w.spend(s, 0)
	}
	w.pass(300, func() {})
}

func TestRestartsBehindCutsAmongFaults(t *testing.T) {
	for seed := range *schedules / 2 {
		w := newWorld(seed, silent)
		w.weather.faults = append(w.weather.faults, (*world).restartCutOff, (*world).restartCutOff, (*world).restartCutOff, (*world).oldDisk)
		w.weather.poll, w.weather.faultGap = pick(w, 1, 4), pick(w, 20, 50)
		if err := w.run(); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
	}
}

// journal/bugs/restart-while-one-is-dead.md shows that no replica may vote here.
func TestKnownIssueARestartWhileOneReplicaIsDeadStopsTheShard(t *testing.T) {
	w := inService(t, 1)
	w.pass(20, func() { w.spend(w.newSpend(core.Tokens), 2) })
	w.machines[0].retire()
	w.machines[1].kill()
	if w.vote(w.machines[1]) {
		t.Fatal("the known issue did not show: the replica votes")
	}
	w.machines[0].retired = false
	w.machines[0].start()
	if w.settle(); w.failure != nil {
		t.Fatal(w.failure)
	}
	t.Skip("expected to fail: with one replica of three dead, a second that restarts does not vote until the first is back")
}

// Replica 2 sees nothing while 0 and 1 accept tokens. Replica 1 comes back on a disk from before,
// and reaches only replica 2. No spender remembers a thing.
func TestSchedulesInWhichAnOldDiskReachesOnePeer(t *testing.T) {
	for seed := range uint64(48) {
		w := inService(t, seed)
		m := w.machines[1]
		restart := func() {
			m.kill()
			w.pass(3000, func() { w.seen = [core.MaxReplicas]core.Sighting{} })
		}
		old := m.disk.afterPowerLoss()
		w.cutUntil[2] = [core.MaxReplicas]int{never, never}
		w.pass(200, func() {})
		if seed%2 == 0 {
			restart()
		}
		w.pass(20, func() { w.spend(w.newSpend(core.Tokens), 2) })
		w.pass(300, func() {})
		m.kill()
		m.disk, m.damage, w.cutUntil[1] = old, new(damage), [core.MaxReplicas]int{never}
		restart()
		if w.replay(); w.failure != nil || w.accepts == 0 {
			t.Fatalf("seed %d: %d accepted, %v", seed, w.accepts, w.failure)
		}
	}
}

// Replica 2 is cut off and replaced, and goes on running. Its successor and replica 0 accept tokens. Replica 1 then comes
// back on a disk from before the replacement, and it and the spenders reach only the old machine.
func TestSchedulesWithAnOldDiskBesideAReplacedMachine(t *testing.T) {
	idle := func() {}
	for seed := range uint64(15) {
		w := inService(t, seed)
		m, replaced := w.machines[1], w.machines[2]
		w.pass(3000, idle)
		old, seen := m.disk.afterPowerLoss(), w.seen[1]
		w.cutUntil[2] = [core.MaxReplicas]int{never, never}
		w.pass(1000, idle)
		replaced.process.turn = [core.MaxReplicas]int{-1, -1} // it asks nobody again
		w.cutUntil[2] = [core.MaxReplicas]int{}

		successor := w.newMachine(2, 1)
		w.machines[2], successor.damage = successor, &damage{evident: true}
		successor.start()
		m.kill()
		w.vote(w.machines...)
		w.pass(20, func() { w.spend(w.newSpend(core.Tokens), 1) })
		w.pass(1000, idle)
		if w.accepts == 0 {
			w.fail("stuck: the new machine accepts nothing")
		}

		w.cutUntil[0][2], w.cutUntil[0][1] = never, never
		m.retire()
		successor.retire()
		w.pass(1000, idle)
		w.machines[2], w.seen[1] = replaced, seen
		switch seed % 3 { // In the last case the spenders remember the new machine.
		case 0: // They reach the old one first, and then remember only its ballots.
			replaced.process.show(w.seen)
			w.seen[2] = core.Sighting{Run: replaced.process.replica.Run(), Mark: replaced.marks[2]}
		case 1: // They have forgotten.
			w.seen[2] = core.Sighting{}
		}
		m.disk, m.damage, m.retired, w.cutUntil[1][0] = old, new(damage), false, never
		m.start()
		w.pass(3000, idle)
		if w.replay(); w.failure != nil {
			t.Fatalf("seed %d: %v", seed, w.failure)
		}
	}
}

// Replica 2 is cut off and replaced, and goes on running. Its successor and replica 0 accept tokens, and replica 1 is asked for
// none. Replicas 0 and 1 then both come back on disks from before the replacement, and reach the old machine.
// Replica 1's mark has not moved, so only the successor's generation, which the spenders remember, shows that its disk is old.
// From seed 10 on, the spenders get ballots from the old machine first.
func TestSchedulesWithTwoOldDisksBesideAReplacedMachine(t *testing.T) {
	idle := func() {}
	for seed := range uint64(20) {
		w := inService(t, seed)
		replaced := w.machines[2]
		w.pass(3000, idle)
		w.cutUntil[2] = [core.MaxReplicas]int{never, never}
		w.pass(1000, idle)
		replaced.process.turn = [core.MaxReplicas]int{-1, -1} // it asks nobody again
		w.cutUntil[2] = [core.MaxReplicas]int{}
		old := []*disk{w.machines[0].disk.afterPowerLoss(), w.machines[1].disk.afterPowerLoss()}

		successor := w.newMachine(2, 1)
		w.machines[2], successor.damage = successor, &damage{evident: true}
		successor.start()
		w.vote(w.machines...)
		w.pass(20, func() { w.spend(w.newSpend(core.Tokens), 1) })
		w.pass(1000, idle)
		if w.accepts == 0 {
			w.fail("stuck: the new machine accepts nothing")
		}

		w.cutUntil[0][2], w.cutUntil[1][2] = never, never
		successor.retire()
		for _, m := range w.machines[:2] {
			m.retire()
		}
		w.pass(1000, idle)
		w.machines[2], w.cutUntil, w.twoDamaged = replaced, [core.MaxReplicas][core.MaxReplicas]int{}, true
		if seed >= 10 {
			w.pass(200, func() { w.spend(w.newSpend(core.Tokens), -1) })
		}
		for i, m := range w.machines[:2] {
			m.disk, m.damage, m.retired = old[i], &damage{evident: true}, false
			m.start()
		}
		w.pass(3000, idle)
		for _, s := range w.spends {
			w.spend(s, 2)
		}
		if w.pass(300, idle); w.failure != nil {
			t.Fatalf("seed %d: %v", seed, w.failure)
		}
	}
}
