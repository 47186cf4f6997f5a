package sim

import (
	"strings"
	"testing"

	"larchmere.example/blindlot/internal/operator/ledger/core"
)

// lateSpender puts replica 0 back to a snapshot while replica 2 is down, and does to replica 1 what harm says.
// Spenders that know nothing let the shard vote, and spend new tokens. Only then does one come that knows.
func (w *world) lateSpender(harm func(m *machine, old *disk), knowsBoth bool) {
	idle, fresh := func() {}, func() { w.spend(w.newSpend(core.Tokens), -1) }
	voting := func() {
		if !w.vote(w.machines...) {
			w.fail("stuck: the shard does not vote")
		}
		w.pass(320, idle) // the first spenders have all come
	}
	w.begin()
	voting()
	w.released = true
	a, b, c := w.machines[0], w.machines[1], w.machines[2]
	c.retire()
	oldA, oldB := a.disk.afterPowerLoss(), b.disk.afterPowerLoss()
	w.pass(20, fresh)
	w.pass(200, idle)
	known := w.seen
	a.kill()
	b.kill()
	a.disk, c.retired, w.seen = oldA, false, [core.MaxReplicas]core.Sighting{}
	harm(b, oldB)
	c.start()
	voting()
	w.pass(pick(w, 0, 60), fresh) // which takes the marks past those that were lost
	for _, m := range w.machines {
		w.after(1+w.IntN(graceTicks-1), func() { m.process.show(known) })
	}
	if !knowsBoth {
		// Replicas 1 and 2 go on voting, so tokens are safe only once one of them has copied the voiding.
		known[1] = core.Sighting{}
		w.pass(5000, idle)
	}
	w.pass(graceTicks, idle)
	w.settle()
}

func TestALateSpenderStillShowsOldDisks(t *testing.T) {
	empty := func(m *machine, _ *disk) { m.disk, m.damage = newDisk(m.w.Rand), &damage{evident: true} }
	for name, c := range map[string]struct {
		harm             func(m *machine, old *disk)
		knowsBoth, voids bool
	}{
		"two old disks":             {func(m *machine, old *disk) { m.disk = old }, true, true},
		"an old and an empty one":   {empty, true, true},
		"only the old one is shown": {empty, false, true},
		"one old disk":              {func(*machine, *disk) {}, true, false},
	} {
		for seed := range uint64(30) {
			w := newWorld(seed, silent)
			w.weather.loss, w.twoDamaged, w.doubtful = 0, c.voids, w.issuing+1
			w.lateSpender(c.harm, c.knowsBoth)
			w.end()
			if w.failure != nil || c.voids != (w.voids > 0) {
				t.Errorf("%s, seed %d: %d voids, %v", name, seed, w.voids, w.failure)
				break
			}
		}
	}
}

// missedNewStart has a shard lose all its disks so many times in one token epoch, and a spender go away before the last.
// That spender saw more of the lost disks than any other did. It returns in the next epoch, after a power cut, and must void nothing.
func missedNewStart(seed uint64, losses int) (voidsAgain int, err error) {
	w := newWorld(seed, silent)
	w.weather.loss, w.twoDamaged = 0, true
	idle, kind := func() {}, core.Tokens
	fresh := func() { w.spend(w.newSpend(kind), -1) }
	restart := func(harm func(*machine)) {
		for _, m := range w.machines {
			m.kill()
			harm(m)
		}
		w.vote(w.machines...)
		w.pass(1000, idle)
	}
	w.begin()
	defer w.end()
	restart(func(*machine) {})
	w.released = true
	var away [core.MaxReplicas]core.Sighting
	for range losses {
		w.pass(50, fresh)
		w.pass(300, idle)
		others := w.seen
		w.pass(50, fresh)
		w.pass(300, idle)
		away = w.seen
		for _, m := range w.machines {
			m.kill()
		}
		w.pass(1, func() { w.seen = others })
		restart(func(m *machine) {
			if m.disk, m.damage = newDisk(w.Rand), (&damage{evident: true}); seed%2 == 0 {
				m.create()
			}
		})
		kind = core.Quota // the tokens are void
	}
	voids := w.voids
	if voids == 0 {
		w.fail("the lost disks voided nothing")
	}
	w.issuing++
	restart(func(*machine) {})
	for _, m := range w.machines {
		m.process.show(away)
	}
	w.pass(2000, idle)
	return w.voids - voids, w.failure
}

func TestSchedulesInWhichASpenderMissesAShardsNewStart(t *testing.T) {
	for seed := range uint64(40) {
		if voids, err := missedNewStart(seed, 1); voids != 0 || err != nil {
			t.Fatalf("seed %d: %d more voids: %v", seed, voids, err)
		}
	}
}

func TestAShardWhoseDisksAreEmptiedTwiceInAnEpochIsVoidedNoMore(t *testing.T) {
	if voids, err := missedNewStart(1, 2); voids != 0 || err != nil {
		t.Fatalf("%d more voids: %v", voids, err)
	}
}

// Here the disks are created again. journal/bugs/shard-voided-once-more.md says why this is left.
func TestKnownIssueAShardThatLosesItsDisksTwiceInAnEpochIsVoidedOnceMore(t *testing.T) {
	for seed := uint64(0); seed < 200; seed += 2 {
		if _, err := missedNewStart(seed, 2); err != nil && strings.Contains(err.Error(), "false alarm") {
			t.Skip("expected to fail: ", err)
		} else if err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
	}
	t.Fatal("the known issue did not show")
}
