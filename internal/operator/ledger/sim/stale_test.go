package sim

import (
	"math"
	"strings"
	"testing"

	"larchmere.example/blindlot/internal/operator/ledger/core"
)

// staleSources stand for the log and its deputies, in place of a world's perfect log. Each may hold a manifest from before
// a rotation: the log while it reclaims entries or after a restore, and a deputy that lags.
type staleSources struct {
	*world
	// holds is the token epoch of each source's manifest. A source learns of no rotation before stuckUntil.
	holds      [3]uint32
	stuckUntil [3]int
	// trusting has a source answer with what it holds, without asking the witnesses.
	trusting bool
}

func staleWorld(shape core.Shape, seed uint64, trusting bool, story func(string, ...any)) *world {
	s := &staleSources{world: worldOf(shape, seed, story), trusting: trusting}
	for i := range s.logCutUntil {
		s.logCutUntil[i] = math.MaxInt // so that only consult settles a doubt
	}
	s.weather.allowTwoDamaged = true
	s.weather.faults = []func(*world, int){
		(*world).crash, (*world).cut, (*world).emptyDisk, (*world).oldDisk, (*world).createAgain, (*world).rotate, s.fallBehind, s.loseQuorum,
	}
	s.turn()
	return s.world
}

// fallBehind has a source miss a rotation, or lose one that it had.
func (s *staleSources) fallBehind(w *world, i int) {
	source := w.IntN(len(s.holds))
	s.stuckUntil[source] = w.now + w.IntN(400)
	if w.chance(0.5) {
		w.rotate(i)
	} else {
		s.holds[source] = 1 + w.Uint32N(s.holds[source])
	}
	w.story("%d: source %d holds epoch %d until %d", w.now, source, s.holds[source], s.stuckUntil[source])
}

func (*staleSources) loseQuorum(w *world, i int) {
	for n := range w.shape.Quorum() {
		w.emptyDisk(w.next(i, n))
	}
}

func (s *staleSources) turn() {
	for source, until := range s.stuckUntil {
		if s.now >= until {
			s.holds[source] = s.issuing
		}
	}
	for _, m := range s.all() {
		if m.process != nil {
			s.consult(m.process, s.IntN(len(s.holds)))
		}
	}
	s.after(1+s.IntN(10), s.turn)
}

// consult has a replica in doubt ask one source. The request and the reply each take their time.
func (s *staleSources) consult(p *process, source int) {
	asked, inDoubt := p.replica.Doubt()
	if !inDoubt {
		return
	}
	s.send(func() {
		epoch, inUse := s.holds[source], s.released
		// A quorum of witnesses has seen each rotation, so no quorum cosigns a checkpoint from before one.
		if epoch < s.issuing && !s.trusting {
			return
		}
		s.send(func() {
			if p.process != p {
				return
			}
			if now, _ := p.replica.Doubt(); now == asked && p.replica.Settle(epoch, inUse) {
				s.story("%d: replica %d voids through epoch %d", s.now, p.index, epoch)
				if s.voids++; s.issuing == epoch && !s.calm {
					s.rotate(p.index)
				}
			}
			p.commit()
		})
	})
}

var shapes = map[string]core.Shape{"three": core.Three, "five": core.Five}

func TestSchedulesWithStaleManifests(t *testing.T) {
	for name, shape := range shapes {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			story, voids := silent, 0
			if *schedules == 1 {
				story = t.Logf
			}
			for n := range (*schedules + 2) / 3 {
				w := staleWorld(shape, *firstSeed+n, false, story)
				if err := w.run(); err != nil && strings.Contains(err.Error(), *until) {
					t.Fatalf("seed %d: %v", *firstSeed+n, err)
				}
				voids += w.voids
			}
			if t.Logf("%d voids", voids); voids == 0 && *schedules >= 100 {
				t.Error("no schedule voided an epoch")
			}
		})
	}
}

func TestAVoidByAnUnwitnessedManifestIsCaught(t *testing.T) {
	for name, shape := range shapes {
		t.Run(name, func(t *testing.T) {
			for seed := range uint64(5000) {
				if err := staleWorld(shape, seed, true, silent).run(); err != nil && strings.Contains(err.Error(), twice) {
					t.Logf("seed %d: %v", seed, err)
					return
				}
			}
			t.Error("no token was accepted twice")
		})
	}
}
