package controller

import (
	"sync"
	"time"

	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/operator/controller/plan"
	"larchmere.example/blindlot/internal/verify/attest"
)

const (
	// silentAfter is four missed heartbeats.
	silentAfter = 2 * time.Second
	// steadyAfter keeps a node that comes and goes from filling the log.
	steadyAfter = time.Second
	// A new leader judges no seat for firstLook, nor while a fleet that is
	// coming up has gained a ready node within settle, up to longestStart.
	firstLook    = 2 * time.Second
	settle       = time.Second
	longestStart = time.Minute
)

// A healthTable holds the latest heartbeat about each seat. It is not
// replicated: a new leader fills its own within a second. It runs on the
// monotonic clock.
type healthTable struct {
	mu        sync.Mutex
	seats     map[attest.Seat]*report
	began     time.Time
	lastReady time.Time // when a seat last became ready
	starting  bool
}

type report struct {
	api.SeatHealth
	platform, zone string
	heard          time.Time
	readySince     time.Time
}

func newHealthTable() *healthTable { return &healthTable{seats: map[attest.Seat]*report{}} }

// restart begins a time in which seats are not judged.
func (t *healthTable) restart() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.began, t.starting = time.Now(), true
}

// record notes a platform's heartbeat. No platform can speak for a seat that
// another is reporting on.
func (t *healthTable) record(platform string, beat api.Heartbeat, seats int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	now := time.Now()
	for _, h := range beat.Seats {
		r := t.seats[h.Seat]
		fresh := r != nil && now.Sub(r.heard) < silentAfter
		if int(h.Seat) >= seats || fresh && r.platform != platform {
			continue
		}
		next := &report{SeatHealth: h, platform: platform, zone: beat.Zone, heard: now, readySince: now}
		if fresh && r.Ready && r.Running == h.Running {
			next.readySince = r.readySince
		} else if h.Ready {
			t.lastReady = now
		}
		t.seats[h.Seat] = next
	}
}

// snapshot returns each seat's health, and whether it is too early to judge.
func (t *healthTable) snapshot(seats int) (health []plan.Health, starting bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	now := time.Now()
	health = make([]plan.Health, seats)
	for seat, r := range t.seats {
		if int(seat) < seats && now.Sub(r.heard) < silentAfter {
			health[seat] = plan.Health{SeatHealth: r.SeatHealth, Zone: r.zone, Heard: true, Steady: now.Sub(r.readySince) >= steadyAfter}
		}
	}
	age := now.Sub(t.began)
	t.starting = t.starting && (age < firstLook || now.Sub(t.lastReady) < settle && age < longestStart)
	return health, t.starting
}

// places returns the address of every seat heard from in this term.
func (t *healthTable) places() []api.Place {
	t.mu.Lock()
	defer t.mu.Unlock()
	places := make([]api.Place, 0, len(t.seats))
	for seat, r := range t.seats {
		places = append(places, api.Place{Seat: seat, Addr: r.Addr, Zone: r.zone})
	}
	return places
}
