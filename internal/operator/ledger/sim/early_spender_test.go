package sim

import (
	"strings"
	"testing"

	"larchmere.example/blindlot/internal/operator/ledger/core"
	"larchmere.example/blindlot/internal/testkit/known"
)

// The spender reaches replica 0 as two old disks start, before or after it has heard from a peer, and never reaches replica 1.
// The shard must void that epoch, and no later one.
func TestSchedulesWithASpenderThatReachesOneOfTwoOldDisksAsTheyStart(t *testing.T) {
	for seed := range uint64(8) {
		w := inService(t, seed)
		w.twoDamaged, w.doubtful = true, never
		a, b := w.machines[0], w.machines[1]
		away := w.goBackUnseen(seed&1 != 0, a, b)
		w.cutUntil[0][2], w.cutUntil[1][2] = never, never
		a.kill()
		a.start()
		if seed&2 != 0 {
			b.start()
			w.pass(1, func() {})
		}
		a.process.show(away)
		if seed&4 != 0 {
			w.pass(400, func() {})
			a.kill()
		}
		w.cutUntil[0][2], w.cutUntil[1][2] = 0, 0
		w.pass(5000, func() {})
		if w.voids > 0 {
			w.doubtful, w.twoDamaged = w.issuing, false
			w.issuing++
			w.restartAll()
			w.restartInTurn(b)
			b.kill()
			b.start()
			for _, m := range w.machines {
				m.process.show(away)
			}
			w.pass(2000, func() {})
		}
		if w.settle(); w.failure != nil || w.voids == 0 {
			t.Errorf("seed %d: %d voids, %v", seed, w.voids, w.failure)
		}
	}
}

func TestSchedulesWithASpenderThatReachesALoneOldDiskAsItStarts(t *testing.T) {
	for seed := range uint64(8) {
		w := inService(t, seed)
		a := w.machines[0]
		away := w.goBackUnseen(seed&1 != 0, a)
		a.kill()
		if seed&2 != 0 {
			w.machines[1].kill()
		}
		if seed&4 != 0 {
			w.machines[2].kill()
		}
		a.start()
		a.process.show(away)
		w.pass(5000, func() {})
		if w.settle(); w.failure != nil || w.voids > 0 {
			t.Errorf("seed %d: %d voids, %v", seed, w.voids, w.failure)
		}
	}
}

// The shard has voided before, which replica 0 learns only after the spender has come, since its disk is empty.
func TestSchedulesWithASpenderThatReachesAnEmptyDiskBesideAnOldOne(t *testing.T) {
	for seed := range uint64(4) {
		w := inService(t, seed)
		w.twoDamaged, w.doubtful = true, never
		a := w.machines[0]
		empty := func(m *machine) {
			m.kill()
			m.disk, m.damage = newDisk(w.Rand), &damage{evident: true}
		}
		empty(a)
		empty(w.machines[1])
		w.restartAll()
		voids := w.voids
		w.issuing++
		w.pass(2000, func() {})
		away := w.goBackUnseen(seed&1 != 0, w.machines[:2]...)
		w.cutUntil[1][0] = never
		empty(a)
		a.start()
		a.process.show(away)
		if seed&2 != 0 { // A spender that knows less comes next.
			a.process.show(w.seen)
		}
		w.pass(400, func() {})
		w.cutUntil[1][0] = 0
		w.pass(5000, func() {})
		if w.settle(); w.failure != nil || voids == 0 || w.voids == voids {
			t.Errorf("seed %d: %d voids and then %d, %v", seed, voids, w.voids-voids, w.failure)
		}
	}
}

// Replica 0 went back and has made that good. Then replica 1 goes back, and the only spender that saw either further on returns as it starts.
// journal/bugs/early-spender-shows-only-one-disk.md says why this is left.
func TestKnownIssueASpenderThatReturnsAsTheSecondOfTwoOldDisksStartsVoidsTheShard(t *testing.T) {
	w := inService(t, 0)
	a, b, away := w.machines[0], w.machines[1], w.seen
	away[0] = w.goBackAlone(a)
	w.restartInTurn(a)
	away[1] = w.goBackAlone(b)
	b.start()
	b.process.show(away)
	w.pass(5000, func() {})
	known.Issue(t, w.failure != nil && strings.Contains(w.failure.Error(), falseAlarm), "%v", w.failure)
}

// Replica 0 is told that two disks are old, and goes down before it voids. It returns when the epoch that lost spends has closed.
// journal/bugs/crash-forgets-an-old-peer.md says why this is left.
func TestKnownIssueAReplicaThatWentDownBeforeItVoidedVoidsALaterEpoch(t *testing.T) {
	w := inService(t, 0)
	w.twoDamaged, w.doubtful = true, w.issuing
	a := w.machines[0]
	away := w.goBackUnseen(false, w.machines[:2]...)
	w.restartAll()
	w.logCutUntil[0] = never
	a.process.show(away)
	w.pass(400, func() {})
	a.retire()
	w.issuing += 10
	w.pass(2000, func() {})
	w.logCutUntil[0] = 0
	w.revive(a)
	w.pass(5000, func() {})
	known.Issue(t, w.failure != nil && strings.Contains(w.failure.Error(), "voids epoch"), "%d voids, %v", w.voids, w.failure)
}

// Replica 0 is on an empty disk. It has copied replica 1 and waits for replica 2, while replica 1 restarts so often on its sound disk.
// Then a spender comes that last saw replica 1 after the first restart.
func refillBesideRestarts(t *testing.T, seed uint64, restarts int) error {
	w := inService(t, seed)
	a, b := w.machines[0], w.machines[1]
	w.pass(5, func() { w.spend(w.newSpend(core.Tokens), 2) })
	w.pass(400, func() {})
	w.cutUntil[0][1] = never
	w.emptyDisk(0)
	a.start()
	w.pass(1000, func() {})
	w.cutUntil[0][1], w.cutUntil[0][2] = 0, never
	w.pass(1000, func() {})
	if r := a.process.replica; r.Awaits(1) || !r.Awaits(2) {
		t.Fatalf("seed %d: replica 0 does not wait for replica 2 alone", seed)
	}
	w.restartInTurn(b)
	w.pass(5, func() { w.spend(w.newSpend(core.Tokens), 0) })
	w.pass(400, func() {})
	away := w.seen
	for range restarts - 1 {
		w.restartInTurn(b)
	}
	a.process.show(away)
	w.cutUntil[0][2] = 0
	w.settle()
	return w.failure
}

func TestSchedulesWithAnEmptyDiskBesideAPeerThatRestartsOnce(t *testing.T) {
	for seed := range uint64(4) {
		if err := refillBesideRestarts(t, seed, 1); err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}

// journal/bugs/early-spender-shows-only-one-disk.md says why this is left.
func TestKnownIssueAnEmptyDiskBesideAPeerThatRestartsTwiceVoidsTheShard(t *testing.T) {
	err := refillBesideRestarts(t, 0, 2)
	known.Issue(t, err != nil && strings.Contains(err.Error(), falseAlarm), "%v", err)
}

// All three disks go back by two runs, so the lost runs have higher numbers than the present ones. The spender reaches only replica 0, as it starts.
func TestSchedulesWithASpenderThatReachesOneOfThreeOldDisksAsTheyStart(t *testing.T) {
	for seed := range uint64(4) {
		w := inService(t, seed)
		w.twoDamaged, w.doubtful = true, never
		away := w.goBackTogether(2)
		w.machines[0].process.show(away)
		w.pass(5000, func() {})
		if w.settle(); w.failure != nil || w.voids == 0 {
			t.Errorf("seed %d: %d voids, %v", seed, w.voids, w.failure)
		}
	}
}
