package sim

import (
	"strings"
	"testing"

	"larchmere.example/blindlot/internal/operator/ledger/core"
)

// replacedHeir has replica 1 leave to replica 2, which is cut off and replaced, and goes on running. Its successor and replica 0
// accept tokens. Replica 1 then comes back on its disk of the handover, and it and the spenders reach only the old heir.
// No spender saw its run in between. meanwhile changes what they remember, before it starts.
func replacedHeir(seed uint64, meanwhile func(w *world, heir *process)) error {
	const never = 1 << 30
	idle := func() {}
	w := newWorld(seed, silent)
	w.weather.loss, w.weather.poll = 0, 4
	w.begin()
	defer w.end()
	w.vote(w.machines[:]...)
	w.released = true
	w.pass(320, idle)

	m, heir := w.machines[1], w.machines[2]
	m.process.replica.Leave(2)
	w.pass(3000, idle)
	old, seen := m.disk.afterPowerLoss(), w.seen[1]
	w.cutUntil[2] = [core.Replicas]int{never, never}
	w.pass(1000, idle)
	heir.process.turn = [core.Replicas]int{-1, -1} // it asks nobody again
	w.cutUntil[2] = [core.Replicas]int{}

	successor := w.newMachine(2, 1)
	w.machines[2], successor.damage = successor, &damage{evident: true}
	successor.start()
	m.kill()
	w.vote(w.machines[:]...)
	w.pass(20, func() { w.spend(w.newSpend(core.Tokens), 1) })
	w.pass(1000, idle)
	if w.accepts == 0 {
		w.fail("stuck: the new machine accepts nothing")
	}

	w.cutUntil[0][2], w.cutUntil[0][1] = never, never
	m.retire()
	successor.retire()
	w.pass(1000, idle)
	w.machines[2], w.seen[1] = heir, seen
	meanwhile(w, heir.process)
	m.disk, m.damage, m.retired, w.cutUntil[1][0] = old, new(damage), false, never
	m.start()
	w.pass(3000, idle)
	for _, s := range w.spends {
		w.spend(s, 0)
	}
	w.pass(300, idle)
	return w.failure
}

func TestSchedulesWithAReplacedHeir(t *testing.T) {
	for seed := range uint64(10) {
		err := replacedHeir(seed, func(w *world, heir *process) {
			if seed%2 == 0 { // The spenders reach the old heir first, and its ballots replace what they knew.
				heir.show(w.seen)
				w.seen[2] = core.Sighting{Run: heir.replica.Run(), Mark: heir.marks[2]}
			}
		})
		if err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
	}
}

// journal/bugs/replaced-heir-accepts-twice.md shows that the two cannot tell this from a planned restart.
func TestKnownIssueAReplacedHeirAndSpendersThatForgetAcceptATokenTwice(t *testing.T) {
	err := replacedHeir(1, func(w *world, _ *process) { w.seen[2] = core.Sighting{} })
	if err == nil || !strings.Contains(err.Error(), twice) {
		t.Fatalf("the known issue did not show: %v", err)
	}
	t.Skip("expected to fail: ", err)
}
