package sim

import (
	"slices"
	"testing"

	"larchmere.example/blindlot/internal/operator/ledger/core"
)

// fiveInService returns a shard of five that loses no message, and whose replicas all vote.
func fiveInService(t *testing.T, seed uint64) *world {
	return putInService(t, worldOf(core.Five, seed, silent))
}

// acceptsWithout reports whether the other replicas accept a new token. For that moment no message is late or repeated, since either can lose a token.
func (w *world) acceptsWithout(skipped ...int) bool {
	defer func(was weather) { w.weather = was }(w.weather)
	w.weather.late, w.weather.duplicate, w.weather.straggle = 0, 0, 0
	s := w.newSpend(core.Tokens)
	w.spendWithout(s, skipped...)
	w.pass(40, func() {})
	_, accepted := w.accepted[s.Digest]
	return accepted
}

// One replica is away for good. Each of the others in turn crashes or gets a bad disk, and the shard must come back every time.
func TestSchedulesOfFiveBesideADeadReplica(t *testing.T) {
	harms := []func(*world, int){(*world).crash, (*world).powerLoss, (*world).emptyDisk, (*world).oldDisk, (*world).corruptDisk}
	for n := range *schedules / 60 {
		seed := *firstSeed + n
		w := fiveInService(t, seed)
		dead := w.machines[w.IntN(5)]
		dead.retire()
		living := slices.DeleteFunc(slices.Clone(w.machines), func(m *machine) bool { return m == dead })
		for _, m := range living {
			w.pass(30, func() { w.traffic(); w.takeSnapshots() })
			pick(w, harms...)(w, m.index)
			if !w.acceptsWithout(dead.index, m.index) {
				w.fail("stuck: no token is accepted while replica %d restarts", m.index)
			}
			// In weather that copies one frame for each slow round trip, a refill can outlast one wait. It must then have moved on.
			for copied := (core.State{}).Copied; w.failure == nil && !w.vote(living...); copied = m.process.replica.State().Copied {
				if m.process.replica.State().Copied == copied || w.now > 200000 {
					w.fail("stuck: replica %d does not vote again", m.index)
				}
			}
			w.pass(400, func() {})
		}
		dead.retired = false
		dead.start()
		if w.settle(); w.failure != nil || w.voids > 0 {
			t.Fatalf("seed %d: %d voids, %v", seed, w.voids, w.failure)
		}
		w.end()
	}
}

// Replicas 0, 1 and 2 alone hold some tokens. The first two lose their disks, and for long reach everybody but replica 2.
func TestSchedulesOfFiveWithTwoLostDisks(t *testing.T) {
	for seed := range uint64(6) {
		w := fiveInService(t, seed)
		w.cutUntil[3], w.cutUntil[4] = [core.MaxReplicas]int{never, never, never}, [core.MaxReplicas]int{never, never, never}
		w.pass(400, func() {})
		w.pass(20, func() { w.spendWithout(w.newSpend(core.Tokens), 3, 4) })
		w.pass(400, func() {})
		w.weather.allowTwoDamaged, w.cutUntil[0][2], w.cutUntil[1][2] = true, never, never
		w.emptyDisk(0)
		w.emptyDisk(1)
		w.pass(1500, func() {})
		for _, s := range w.spends {
			w.spendWithout(s, 2)
		}
		w.pass(400, func() {})
		w.cutUntil = [core.MaxReplicas][core.MaxReplicas]int{}
		if w.settle(); w.failure != nil || w.voids > 0 || w.accepts == 0 {
			t.Fatalf("seed %d: %d accepted, %d voids, %v", seed, w.accepts, w.voids, w.failure)
		}
	}
}

// goBackUnseenOfFive has replicas 0, 1 and 2 alone accept tokens, and puts the first few back to before that.
// It returns the sightings of the only spender that saw it. Those that went back are down, and so is replica 2.
func (w *world) goBackUnseenOfFive(old int) (away [core.MaxReplicas]core.Sighting) {
	var snapshots []*disk
	for _, m := range w.machines[:old] {
		snapshots = append(snapshots, m.disk.afterPowerLoss())
	}
	others, cut := w.seen, [core.MaxReplicas]int{never, never, never, never, never}
	w.cutUntil = [core.MaxReplicas][core.MaxReplicas]int{cut, cut, cut, cut, cut}
	w.pass(400, func() {})
	w.pass(60, func() { w.spendWithout(w.newSpend(core.Tokens), 3, 4) })
	w.pass(400, func() {})
	for _, m := range w.machines[:3] {
		m.retire()
	}
	w.pass(400, func() {})
	for i, d := range snapshots {
		w.machines[i].disk = d
	}
	away, w.seen, w.cutUntil = w.seen, others, [core.MaxReplicas][core.MaxReplicas]int{}
	return away
}

func (w *world) revive(machines ...*machine) {
	for _, m := range machines {
		m.retired = false
		m.start()
	}
}

// Replicas 0 and 1 are old, and replica 2, which has what they lost, is down. A late spender reaches replica 0.
func TestSchedulesOfFiveRefillFromNoPeerThatASpenderHasShownToBeOld(t *testing.T) {
	for seed := range uint64(4) {
		w := fiveInService(t, seed)
		a := w.machines[0]
		away := w.goBackUnseenOfFive(2)
		w.revive(w.machines[:2]...)
		w.vote(w.machines[:2]...)
		w.pass(1000, func() {})
		a.process.show(away)
		w.pass(4000, func() {})
		for _, s := range w.spends {
			w.spendWithout(s, 1, 2)
		}
		w.pass(400, func() {})
		w.revive(w.machines[2])
		w.vote(w.machines...)
		w.restartInTurn(w.machines[1])
		if w.settle(); w.failure != nil || w.voids > 0 {
			t.Fatalf("seed %d: %d voids, %v", seed, w.voids, w.failure)
		}
	}
}

// Replica 0 has made good an old disk. It is cut off while two peers restart, and a late spender shows it their new runs.
func TestSchedulesOfFiveTakeNoLaterRunForALostOne(t *testing.T) {
	for seed := range uint64(4) {
		w := fiveInService(t, seed)
		a := w.machines[0]
		away := w.goBackUnseenOfFive(1)
		w.cutUntil[0][4] = never // so that it copies the two that restart
		w.revive(w.machines[:3]...)
		w.vote(w.machines...)
		w.pass(1000, func() {})
		for i := 1; i < 5; i++ {
			w.cutUntil[0][i], w.cutUntil[i][0] = never, never
		}
		w.restartInTurn(w.machines[1:3]...)
		w.pass(20, func() { w.spendWithout(w.newSpend(core.Tokens), 0, 4) })
		w.pass(400, func() {})
		copy(away[1:], w.seen[1:])
		a.process.show(away)
		w.cutUntil = [core.MaxReplicas][core.MaxReplicas]int{}
		if w.settle(); w.failure != nil || w.voids > 0 {
			t.Fatalf("seed %d: %d voids, %v", seed, w.voids, w.failure)
		}
	}
}
