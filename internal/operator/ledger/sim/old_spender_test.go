package sim

import (
	"strings"
	"testing"

	"larchmere.example/blindlot/internal/operator/ledger/core"
	"larchmere.example/blindlot/internal/testkit/known"
)

// showBriefly shows what a spender of dd575e06 does: no run's number, and no peer's mark.
func (p *process) showBriefly(seen [core.MaxReplicas]core.Sighting) {
	own := seen[p.index]
	p.showAs(core.Showing{Sighting: core.Sighting{Run: own.Run, Mark: own.Mark}, Shape: p.w.shape, Brief: true})
}

// reachOldDisksInTurn has two old disks copy each other. The spender reaches replica 0, which refills. Replica 1 restarts, and is reached while it votes or starts.
func reachOldDisksInTurn(t *testing.T, seed uint64) *world {
	w := inService(t, seed)
	w.twoDamaged, w.doubtful = true, never
	a, b := w.machines[0], w.machines[1]
	away := w.goBackUnseen(seed&1 != 0, a, b)
	w.restartAll()
	a.process.showBriefly(away)
	w.pass(4000, func() {})
	w.restartInTurn([][]*machine{{b}, {b, b}, {a, b}, {b, a}}[seed>>1&3]...)
	if seed&8 != 0 {
		b.kill()
		b.start()
	}
	b.process.showBriefly(away)
	return w
}

func TestSchedulesWithASpenderOfTheLastReleaseThatReachesTwoOldDisksInTurn(t *testing.T) {
	for seed := range uint64(16) {
		w := reachOldDisksInTurn(t, seed)
		w.pass(5000, func() {}) // The others go on voting, so tokens are safe only once one of them has copied the voiding.
		if w.settle(); w.failure != nil || w.voids == 0 {
			t.Fatalf("seed %d: %d voids, %v", seed, w.voids, w.failure)
		}
	}
}

func TestKnownIssuePeersAcceptATokenAgainUntilOneHasCopiedTheVoiding(t *testing.T) {
	w := reachOldDisksInTurn(t, 0)
	w.settle()
	known.Issue(t, w.failure != nil && strings.Contains(w.failure.Error(), "accepted twice"), "%v", w.failure)
}

// refillFromAnOldDisk has two old disks copy each other. The spender reaches replica 0, which refills from replica 1, and then replica 1.
// If deaf, replica 1 hears nothing from replica 0 meanwhile.
func refillFromAnOldDisk(t *testing.T, seed uint64, deaf bool) (w *world, away [core.MaxReplicas]core.Sighting) {
	w = inService(t, seed)
	w.twoDamaged, w.doubtful = true, never
	away = w.goBackUnseen(false, w.machines[:2]...)
	w.restartAll()
	if deaf {
		w.cutUntil[1][0] = never
	}
	w.pass(400, func() {})
	w.machines[0].process.showBriefly(away)
	w.pass(4000, func() {})
	w.cutUntil[1][0] = 0
	w.pass(400, func() {})
	w.machines[1].process.showBriefly(away)
	return w, away
}

// Replica 1 restarts at any moment between the spender's coming and the voiding. The spender then shows the same again.
func TestSchedulesWithASecondOldDiskThatRestartsBeforeItVoids(t *testing.T) {
	for seed, ticks := range []int{0, 1, 2, 5, 20, 50, 100, 200} {
		w, away := refillFromAnOldDisk(t, uint64(seed), false)
		b := w.machines[1]
		w.pass(ticks, func() {})
		b.kill()
		b.start()
		b.process.showBriefly(away)
		w.pass(5000, func() {})
		if w.settle(); w.failure != nil || w.voids == 0 {
			t.Fatalf("seed %d: %d voids, %v", seed, w.voids, w.failure)
		}
	}
}

// journal/bugs/old-gateway-reaches-old-disks-in-turn.md says why this is left.
func TestKnownIssueAnOldDiskThatMissedAPeersRefillVoidsNothing(t *testing.T) {
	w, _ := refillFromAnOldDisk(t, 0, true)
	w.pass(5000, func() {})
	w.settle()
	known.Issue(t, w.failure != nil && strings.Contains(w.failure.Error(), twice), "%d voids, %v", w.voids, w.failure)
}

// goBackAfterARefill has replica 1 lose its disk and refill it. Only later does replica 0 go back unseen, and start so many times.
func goBackAfterARefill(t *testing.T, seed uint64, starts int, show func(*process, [core.MaxReplicas]core.Sighting)) error {
	w := inService(t, seed)
	m := w.machines[0]
	w.emptyDisk(1)
	w.cutUntil[1][2] = never // until replica 0 has seen the damage
	w.pass(2000, func() {})
	w.cutUntil[1][2] = 0
	w.vote(w.machines...)
	w.pass(1000, func() {})
	if seed&1 != 0 {
		w.restartInTurn(m)
	}
	away := w.goBackUnseen(false, m)
	m.start()
	for i := range starts {
		if i > 0 {
			m.kill()
		}
		w.vote(m)
		w.pass(400, func() {})
	}
	show(m.process, away)
	w.settle()
	return w.failure
}

func TestSchedulesWithAnOldDiskAfterAPeersRefill(t *testing.T) {
	for seed := range uint64(8) {
		starts := int(seed >> 1 & 1)
		if err := goBackAfterARefill(t, seed, starts, (*process).showBriefly); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
		if err := goBackAfterARefill(t, seed, 2*starts, (*process).show); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
	}
}

// journal/bugs/old-gateway-reaches-old-disks-in-turn.md says why this is left.
func TestKnownIssueASpenderOfTheLastReleaseVoidsAfterAPeersRefill(t *testing.T) {
	err := goBackAfterARefill(t, 0, 2, (*process).showBriefly)
	known.Issue(t, err != nil && strings.Contains(err.Error(), falseAlarm), "%v", err)
}
