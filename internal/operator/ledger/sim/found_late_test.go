package sim

import (
	"strings"
	"testing"

	"larchmere.example/blindlot/internal/operator/ledger/core"
	"larchmere.example/blindlot/internal/testkit/known"
)

// Disks are lost or go back one at a time, as fast as the shard makes them good, while spenders come and go. No void is right.
func TestOldDisksAndAbsentSpenders(t *testing.T) {
	for name, shape := range shapes {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			story := silent
			if *schedules == 1 {
				story = t.Logf
			}
			for n := range (*schedules + 2) / 3 {
				w := worldOf(shape, *firstSeed+n, story)
				w.weather.faults = []func(*world, int){(*world).spenderAway, (*world).spenderAway, (*world).oldDisk, (*world).unseenOldDisk}
				w.weather.allowTwoDamaged, w.weather.faultGap, w.weather.loss, w.weather.late = false, 8, 0, 0.01
				if err := w.run(); err != nil && strings.Contains(err.Error(), *until) {
					t.Fatalf("seed %d: %v", *firstSeed+n, err)
				}
			}
		})
	}
}

// unseenOldDisk puts a disk back to its last snapshot. Of the spenders, only one saw it further on, and that one is away for long.
func (w *world) unseenOldDisk(i int) {
	m, away := w.machines[i], w.seen
	if len(m.snapshots) == 0 || m.damage != nil || w.damagedPeers(i) > 0 {
		return
	}
	old := m.snapshots[len(m.snapshots)-1]
	w.swapDisk(i, "an unseen old", new(damage), old.disk.afterPowerLoss())
	w.seen[i] = core.Sighting{}
	w.crash(w.anyPeer(i))
	w.later(300, func() {
		w.story("%d: a spender returns with %v", w.now, away)
		for _, m := range w.machines {
			if m.process != nil {
				m.process.show(away)
			}
		}
	})
}

// goBackUnseen has replicas accept tokens, and puts them back to before that. Nobody has seen them further on but one spender, whose sightings it returns.
func (w *world) goBackUnseen(restart bool, old ...*machine) (away [core.MaxReplicas]core.Sighting) {
	var disks []*disk
	for _, m := range old {
		disks = append(disks, m.disk.afterPowerLoss())
	}
	others := w.seen
	for _, m := range w.machines[len(old):] {
		w.cutUntil[m.index] = [core.MaxReplicas]int{never, never, never}
	}
	w.pass(400, func() {})
	if restart {
		old[0].kill()
		w.vote(old[0])
	}
	w.pass(40, func() { w.spend(w.newSpend(core.Tokens), 2) })
	w.pass(400, func() {})
	for i, m := range old {
		m.kill()
		m.disk = disks[i]
	}
	away, w.seen, w.cutUntil = w.seen, others, [core.MaxReplicas][core.MaxReplicas]int{}
	return away
}

// Replica 0 makes good an old disk without knowing it. The spender that could tell returns when replica 1 has lost its disk.
func TestSchedulesWithAnOldDiskThatIsFoundLate(t *testing.T) {
	for seed := range uint64(32) {
		w := inService(t, seed)
		m := w.machines[0]
		away := w.goBackUnseen(seed&1 != 0, m)
		w.restartAll()
		if seed&2 != 0 {
			w.restartAll()
		}
		w.emptyDisk(1)
		if seed&4 != 0 {
			m.kill()
			m.start()
		}
		if seed&8 != 0 { // The spender reaches the refilled replica first.
			w.vote(w.machines...)
			w.pass(400, func() {})
			away[1] = w.seen[1]
		}
		m.process.show(away)
		if w.settle(); w.failure != nil {
			t.Fatalf("seed %d: %v", seed, w.failure)
		}
	}
}

// Replica 0 is on an old disk now, and replica 1 on an empty one. The spenders saw replica 0 further on, and nothing of the others.
func TestSchedulesWithAnOldDiskThatNoStartHasMadeGood(t *testing.T) {
	for seed := range uint64(16) {
		w := inService(t, seed)
		w.twoDamaged, w.doubtful = true, never
		w.seen = [core.MaxReplicas]core.Sighting{w.goBackUnseen(seed&1 != 0, w.machines[:2]...)[0]}
		w.machines[1].disk, w.machines[1].damage = newDisk(w.Rand), &damage{evident: true}
		if w.settle(); w.failure != nil || w.voids == 0 {
			t.Fatalf("seed %d: %d voids, %v", seed, w.voids, w.failure)
		}
	}
}

// Two old disks copy each other, and the shard restarts once more before the spender that saw them further on returns.
func TestSchedulesWithTwoOldDisksThatAreFoundAfterARestart(t *testing.T) {
	for seed := range uint64(16) {
		w := inService(t, seed)
		w.twoDamaged, w.doubtful = true, never
		away := w.goBackUnseen(seed&1 != 0, w.machines[:2]...)
		w.restartAll()
		w.restartAll()
		for _, m := range w.machines {
			m.process.show(away)
		}
		if w.settle(); w.failure != nil || w.voids == 0 {
			t.Fatalf("seed %d: %d voids, %v", seed, w.voids, w.failure)
		}
	}
}

// Two old disks copy each other. One of them, or each in turn, restarts alone before the spender that saw them further on returns.
func TestSchedulesWithTwoOldDisksThatRestartAlone(t *testing.T) {
	for seed := range uint64(18) {
		w := inService(t, seed)
		w.twoDamaged, w.doubtful = true, never
		away := w.goBackUnseen(seed&1 != 0, w.machines[:2]...)
		w.restartAll()
		w.restartInTurn([][]*machine{w.machines[:1], w.machines[1:2], w.machines[:2]}[seed%3]...)
		for _, m := range w.machines {
			m.process.show(away)
		}
		if w.settle(); w.failure != nil || w.voids == 0 {
			t.Fatalf("seed %d: %d voids, %v", seed, w.voids, w.failure)
		}
	}
}

// Two old disks copy each other, and may restart alone. The spender that saw them further on reaches replica 0 first, which votes or is starting.
// By the time it reaches replica 1 it has counted new ballots of replica 0, and the epoch has ended. Only the first may be voided.
func TestSchedulesWithASpenderThatReachesTwoOldDisksInTurn(t *testing.T) {
	for seed := range uint64(40) {
		w := inService(t, seed)
		w.twoDamaged, w.doubtful = true, never
		a, b := w.machines[0], w.machines[1]
		away := w.goBackUnseen(seed&1 != 0, a, b)
		w.restartAll()
		w.restartInTurn([][]*machine{{b, a}, {a, b}, {a}, {b}, nil}[seed%5]...)
		if seed >= 20 {
			a.kill()
			a.start()
		}
		a.process.show(away)
		w.pass(4000, func() {})
		if w.voids > 0 {
			w.doubtful, w.twoDamaged = w.issuing, false
			w.issuing++
		}
		w.pass(5, func() { w.spend(w.newSpend(core.Tokens), 2) })
		w.pass(400, func() {})
		if away[0] = w.seen[0]; seed&2 != 0 {
			w.restartInTurn(b)
		}
		b.process.show(away)
		if w.settle(); w.failure != nil || w.voids == 0 {
			t.Fatalf("seed %d: %d voids, %v", seed, w.voids, w.failure)
		}
	}
}

// goBackInTurn has so many disks go back unseen. Each makes that good by starting alone, before the next goes back.
// The spender that saw them further on returns last.
func (w *world) goBackInTurn(disks int, meanwhile func()) error {
	away := w.seen
	for i, m := range w.machines[:disks] {
		away[i] = w.goBackAlone(m)
		w.restartInTurn(m)
	}
	meanwhile()
	for _, m := range w.machines {
		m.process.show(away)
	}
	w.settle()
	return w.failure
}

// goBackAlone stops a replica and puts its disk back, unseen by its peers. It returns what one spender saw of it.
func (w *world) goBackAlone(m *machine) core.Sighting {
	old, others := m.disk.afterPowerLoss(), w.seen
	for asker := range w.machines {
		w.cutUntil[asker] = [core.MaxReplicas]int{never, never, never}
	}
	w.pass(400, func() {})
	w.pass(40, func() { w.spend(w.newSpend(core.Tokens), w.next(m.index, 2)) })
	w.pass(400, func() {})
	m.kill()
	away := w.seen[m.index]
	m.disk, w.seen, w.cutUntil = old, others, [core.MaxReplicas][core.MaxReplicas]int{}
	return away
}

func TestSchedulesWithDisksThatGoBackInTurn(t *testing.T) {
	for seed := range uint64(16) {
		w := inService(t, seed)
		disks := 1 + int(seed&1)
		err := w.goBackInTurn(disks, func() {
			if seed&8 != 0 && disks == 1 {
				w.restartAll()
			}
			if seed&2 != 0 {
				w.restartInTurn(w.machines...)
			}
			if seed&4 != 0 {
				w.emptyDisk(2)
				w.restartInTurn(w.machines[2])
			}
		})
		if err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
	}
}

// journal/bugs/restart-hides-two-old-disks.md says why this is left.
func TestKnownIssueTwoDisksThatWentBackInTurnVoidAShardThatHasRestarted(t *testing.T) {
	w := inService(t, 0)
	err := w.goBackInTurn(2, func() {
		w.restartAll()
		w.restartInTurn(w.machines...)
	})
	known.Issue(t, err != nil && strings.Contains(err.Error(), falseAlarm), "%v", err)
}

func TestSchedulesWithTwoOldDisksThatRestartAloneAndASpenderOfTheLastRelease(t *testing.T) {
	for seed := range uint64(8) {
		w := inService(t, seed)
		w.twoDamaged, w.doubtful = true, never
		away := w.goBackUnseen(seed&1 != 0, w.machines[:2]...)
		w.restartAll()
		w.restartInTurn(w.machines...)
		for _, m := range w.machines {
			m.process.showBriefly(away)
		}
		if w.settle(); w.failure != nil || w.voids == 0 {
			t.Fatalf("seed %d: %d voids, %v", seed, w.voids, w.failure)
		}
	}
}

// journal/bugs/restart-hides-two-old-disks.md says why this is left.
func TestKnownIssueARestartHidesThreeOldDisks(t *testing.T) {
	w := inService(t, 0)
	w.twoDamaged, w.doubtful = true, never
	away := w.goBackTogether(1)
	w.vote(w.machines...)
	w.pass(1000, func() {})
	w.restartInTurn(w.machines...)
	for _, m := range w.machines {
		m.process.show(away)
	}
	w.settle()
	known.Issue(t, w.failure != nil && strings.Contains(w.failure.Error(), twice), "%d voids, %v", w.voids, w.failure)
}

// goBackTogether starts all replicas on their disks from before so many restarts and some spends. It returns the sightings of the one spender that saw those.
func (w *world) goBackTogether(restarts int) [core.MaxReplicas]core.Sighting {
	var snapshots []*disk
	for _, m := range w.machines {
		snapshots = append(snapshots, m.disk.afterPowerLoss())
	}
	others := w.seen
	for range restarts {
		w.restartAll() // which gives the lost runs higher numbers than any disk remembers
	}
	away := w.goBackUnseen(false, w.machines...)
	for _, m := range w.machines {
		m.retire()
	}
	w.pass(400, func() {}) // until no message of a lost run is under way
	w.seen = others
	for i, m := range w.machines {
		m.disk, m.retired = snapshots[i], false
		m.start()
	}
	return away
}

// restartInTurn restarts each machine while all its peers vote.
func (w *world) restartInTurn(machines ...*machine) {
	for _, m := range machines {
		m.kill()
		w.vote(m)
		w.pass(400, func() {})
	}
}

// foundLateBesideRestarts has replica 0 make good an old disk without knowing it. The spender that could tell then reaches only replica 1,
// in a run that replica 0 never copies. It reaches replica 0 once replica 1 has lost its disk. Replica 0 may have to restart just then.
func foundLateBesideRestarts(t *testing.T, seed uint64, restart bool) error {
	w := inService(t, seed)
	m, peer := w.machines[0], w.machines[1]
	away := w.goBackUnseen(seed&1 != 0, m)
	w.restartAll()
	for i := range 1 + seed>>1&1 {
		peer.kill()
		w.vote(peer)
		w.pass(5, func() { w.spend(w.newSpend(core.Tokens), 3) })
		if w.pass(400, func() {}); i == 0 {
			away[1] = w.seen[1]
		}
	}
	w.emptyDisk(1)
	if restart {
		m.kill()
		m.start()
	}
	m.process.show(away)
	w.settle()
	return w.failure
}

func TestSchedulesWithASpenderThatSawAPeerInARunThatHasEnded(t *testing.T) {
	for seed := range uint64(16) {
		if err := foundLateBesideRestarts(t, seed, false); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
	}
}

// journal/lost-data-that-stays.md says why this is left.
func TestKnownIssueAReplicaThatRestartsBesideALostDiskIsFoundOldTooLate(t *testing.T) {
	err := foundLateBesideRestarts(t, 0, true)
	known.Issue(t, err != nil && strings.Contains(err.Error(), falseAlarm), "%v", err)
}

// A spender of dd575e06 shows a replica only its own mark. journal/lost-data-that-stays.md says why this is left.
func TestKnownIssueASpenderOfTheLastReleaseFindsADiskOldTooLate(t *testing.T) {
	w := inService(t, 0)
	m := w.machines[0]
	away := w.goBackUnseen(false, m)
	w.restartAll()
	w.emptyDisk(1)
	m.process.showBriefly(away)
	w.settle()
	known.Issue(t, w.failure != nil && strings.Contains(w.failure.Error(), falseAlarm), "%v", w.failure)
}
