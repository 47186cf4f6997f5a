package plan

import (
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/manifest"
)

var releaseA, releaseB, releaseC = attest.Measurement{'A'}, attest.Measurement{'B'}, attest.Measurement{'C'}

type failer interface {
	Helper()
	Fatalf(format string, args ...any)
}

// A machine follows its orders, and takes world.down to restart.
type machine struct {
	running attest.Measurement
	upAt    time.Time
	dead    bool // silent
	stuck   bool // ignores orders
	zone    int
}

// A world runs a fleet in three zones, and checks every manifest that it makes.
type world struct {
	t        failer
	fleet    *Fleet
	limits   Limits
	now      time.Time
	machines []machine
	down     time.Duration
	broken   attest.Measurement // crashes at start
	useless  attest.Measurement // starts, and fails every question

	drainingSince map[int]time.Time
	undrained     int // well seats that went out with draws still pending
	leastWell     int // fewest seats that were well and could be drawn or called back
}

const tick = 500 * time.Millisecond

func newWorld(t failer, seats int) *world {
	w := &world{
		t: t, fleet: &Fleet{Seats: make([]Seat, seats)}, machines: make([]machine, seats),
		limits: Limits{Floor: (seats*3 + 4) / 5, Drain: 28 * time.Second, Restart: 2 * time.Minute},
		now:    time.Unix(1_800_000_000, 0), down: 10 * time.Second, drainingSince: map[int]time.Time{},
	}
	for i := range w.machines {
		w.machines[i].zone = i % 3
	}
	for _, m := range []attest.Measurement{releaseA, releaseB, releaseC} {
		w.fleet.Publish(Release{Measurement: m})
	}
	w.run(15 * time.Second)
	w.wantLive(seats)
	w.leastWell = seats
	return w
}

func (w *world) health() []Health {
	health := make([]Health, len(w.fleet.Seats))
	for i, m := range w.machines {
		if m.dead {
			continue
		}
		h := Health{Heard: true, Zone: fmt.Sprint(m.zone), Steady: w.now.Sub(m.upAt) >= time.Second}
		h.Running, h.Ready = m.running, !w.now.Before(m.upAt)
		if h.Ready && m.running == w.broken {
			h.Ready, h.Crashes = false, 3
		} else if h.Ready && m.running == w.useless {
			h.Failed = uint64(w.now.Sub(m.upAt).Seconds() * 5)
		}
		health[i] = h
	}
	return health
}

func (w *world) step() {
	w.t.Helper()
	w.now = w.now.Add(tick)
	for i, s := range w.fleet.Seats {
		if m, want := &w.machines[i], w.fleet.Measurement(s.Release); m.running != want && !m.stuck && !m.dead {
			m.running, m.upAt = want, w.now.Add(w.down)
		}
	}
	before, health := w.fleet.Clone(), w.health()
	w.fleet.Step(w.now, health, false, w.limits)

	if live := w.fleet.Count(manifest.Live); live < min(w.limits.Floor, before.Count(manifest.Live)) {
		w.t.Fatalf("%d live seats breach the floor of %d", live, w.limits.Floor)
	}
	well := 0
	for i, s := range w.fleet.Seats {
		was := before.Seats[i]
		if s.State != manifest.Out && !w.fleet.Usable(s.Release) {
			w.t.Fatalf("seat %d is %v on a revoked release", i, s.State)
		}
		if s.State != manifest.Out && was.State != manifest.Out && s.Release != was.Release {
			w.t.Fatalf("seat %d changed release while in service", i)
		}
		if s.State == manifest.Draining && was.State != manifest.Draining {
			w.drainingSince[i] = w.now
		}
		if s.State == manifest.Out && was.State != manifest.Out && s.Move != failed && before.Well(was, health[i]) &&
			(was.State == manifest.Live || w.now.Sub(w.drainingSince[i]) < w.limits.Drain) {
			w.undrained++
		}
		if s.State != manifest.Out && w.fleet.Well(s, health[i]) {
			well++
		}
	}
	w.leastWell = min(w.leastWell, well)
}

func (w *world) run(d time.Duration) {
	w.t.Helper()
	for range d / tick {
		w.step()
	}
}

// crashController makes the fleet again from its stored form.
func (w *world) crashController() {
	data, _ := json.Marshal(w.fleet)
	w.fleet = &Fleet{}
	if err := errors.Join(json.Unmarshal(data, w.fleet), w.fleet.Validate()); err != nil {
		w.t.Fatalf("%v", err)
	}
}

func (w *world) rollout(order api.Rollout) {
	w.t.Helper()
	if err := w.fleet.StartRollout(order, w.now, w.health(), w.limits); err != nil {
		w.t.Fatalf("%v", err)
	}
}

// await runs until the rollout ends, and returns how long that took.
func (w *world) await(want api.Phase) time.Duration {
	w.t.Helper()
	began := w.now
	for w.fleet.Rollout.active() && w.now.Sub(began) < time.Hour {
		w.step()
	}
	if p := w.fleet.Progress(); p.Phase != want {
		w.t.Fatalf("the rollout is %+v, want %s", p, want)
	}
	return w.now.Sub(began)
}

func (w *world) setZone(zone int, dead bool) {
	for i, m := range w.machines {
		if m.zone == zone {
			w.machines[i].dead = dead
		}
	}
}

func (w *world) wantLive(n int) {
	w.t.Helper()
	if live := w.fleet.Count(manifest.Live); live != n {
		w.t.Fatalf("%d seats are live, want %d", live, n)
	}
}

func (w *world) liveOn(m attest.Measurement) (n int) {
	for _, s := range w.fleet.Seats {
		if s.State == manifest.Live && w.fleet.Measurement(s.Release) == m {
			n++
		}
	}
	return n
}
