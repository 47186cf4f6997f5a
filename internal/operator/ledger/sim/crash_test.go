package sim

import (
	"testing"

	"larchmere.example/blindlot/internal/operator/ledger/core"
)

// crashOnceShown has a spender reach replica 0, which votes or is starting, and never come again.
// The replica hears from no peer, nor they from it, until it has crashed so many times.
func (w *world) crashOnceShown(away [core.MaxReplicas]core.Sighting, starting bool, crashes int) {
	a := w.machines[0]
	for i := range w.machines {
		w.cutUntil[0][i], w.cutUntil[i][0] = never, never
	}
	w.pass(400, func() {})
	if starting {
		a.kill()
		a.start()
	}
	a.process.show(away)
	for range crashes {
		w.pass(400, func() {})
		a.kill()
		a.start()
	}
	w.cutUntil = [core.MaxReplicas][core.MaxReplicas]int{}
	w.pass(5000, func() {})
}

// The shard must void that epoch, and no later one.
func TestSchedulesWithAnOldDiskThatCrashesBeforeItVoids(t *testing.T) {
	for seed := range uint64(16) {
		w := inService(t, seed)
		w.twoDamaged, w.doubtful = true, never
		away := w.goBackUnseen(seed&1 != 0, w.machines[:2]...)
		w.restartAll()
		if seed&8 != 0 { // Only what replica 0 copied at its start then shows that its peer is old.
			w.pass(200, func() { w.spend(w.newSpend(core.Tokens), 2) })
		}
		w.crashOnceShown(away, seed&2 != 0 && seed&8 == 0, 1+int(seed>>2&1))
		if w.voids > 0 {
			w.doubtful, w.twoDamaged = w.issuing, false
			w.issuing++
			w.restartInTurn(w.machines[0])
			w.restartAll()
		}
		if w.settle(); w.failure != nil || w.voids == 0 {
			t.Errorf("seed %d: %d voids, %v", seed, w.voids, w.failure)
		}
	}
}

func TestSchedulesWithALoneOldDiskThatCrashesBeforeItRefills(t *testing.T) {
	for seed := range uint64(8) {
		w := inService(t, seed)
		away := w.goBackUnseen(seed&1 != 0, w.machines[0])
		w.restartAll()
		show := (*process).show
		if seed&4 != 0 {
			show = (*process).showBriefly
		}
		show(w.machines[0].process, away)
		w.crashOnceShown(away, seed&2 != 0, 1)
		if w.settle(); w.failure != nil || w.voids > 0 {
			t.Errorf("seed %d: %d voids, %v", seed, w.voids, w.failure)
		}
	}
}

// Replicas 0 and 1 are old, and replica 2, which has what they lost, is down. Replica 0 must wait for it.
func TestSchedulesOfFiveWithAnOldDiskThatCrashesBeforeItRefills(t *testing.T) {
	for seed := range uint64(4) {
		w := fiveInService(t, seed)
		away := w.goBackUnseenOfFive(2)
		w.revive(w.machines[:2]...)
		w.vote(w.machines[:2]...)
		w.pass(1000, func() {})
		w.crashOnceShown(away, seed&1 != 0, 1+int(seed>>1))
		for _, s := range w.spends {
			w.spendWithout(s, 1, 2)
		}
		w.pass(400, func() {})
		w.revive(w.machines[2])
		w.vote(w.machines...)
		w.restartInTurn(w.machines[1])
		if w.settle(); w.failure != nil || w.voids > 0 {
			t.Errorf("seed %d: %d voids, %v", seed, w.voids, w.failure)
		}
	}
}

// Two old disks start together. Replica 1 votes, but replica 0 crashes first, and so its next start is alone. The spender reaches it while it votes or starts,
// and has counted its new ballots by the time that it reaches replica 1.
func TestSchedulesWithAnOldDiskThatCrashesBeforeItEndsAJointStart(t *testing.T) {
	for seed := range uint64(8) {
		w := inService(t, seed)
		w.twoDamaged, w.doubtful = true, never
		a, b := w.machines[0], w.machines[1]
		away := w.goBackUnseen(seed&1 != 0, a, b)
		w.cutUntil[0][2] = never
		a.start()
		w.vote(b)
		w.pass(1000, func() {})
		a.kill()
		w.cutUntil[0][2] = 0
		a.start()
		if seed&2 != 0 {
			w.vote(a)
			w.pass(400, func() {})
		}
		if seed&4 != 0 {
			w.restartInTurn(a)
		}
		a.process.show(away)
		w.pass(4000, func() {})
		w.pass(5, func() { w.spend(w.newSpend(core.Tokens), 2) })
		w.pass(400, func() {})
		away[0] = w.seen[0]
		b.process.show(away)
		w.pass(4000, func() {})
		if w.settle(); w.failure != nil || w.voids == 0 {
			t.Errorf("seed %d: %d voids, %v", seed, w.voids, w.failure)
		}
	}
}
