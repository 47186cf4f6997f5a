package plan

import (
	"slices"
	"time"

	"larchmere.example/blindlot/internal/operator/controller/health"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/pool"
)

// closeAfter outlasts the restart of a pool's nodes or gateways, which open chats should wait out.
const closeAfter = 5 * time.Second

// CloseDeadPools has manifests show a pool with no seats while it is dead and another region can answer for it.
//
// Dead seats are otherwise listed down to the floor, and each new chat would pay a redraw to find that out. A pool closes only on
// the word of its own region's gateways or platforms. Phones find out by themselves that a region has gone silent altogether.
func (f *Fleet) CloseDeadPools(whole *health.Picture) {
	var closed manifest.Roster
	for _, p := range f.approved {
		standsIn := func(other pool.Pool) bool {
			return other.Region != p.Region && slices.ContainsFunc(other.Models, func(model string) bool { return slices.Contains(p.Models, model) })
		}
		if !slices.ContainsFunc(f.approved, standsIn) {
			continue
		}
		own, was := f.tally(p, whole), p.Roster.Without(f.Closed) != p.Roster
		if was && !own.works() || own.dead() && slices.ContainsFunc(f.approved, func(other pool.Pool) bool { return standsIn(other) && f.tally(other, whole).works() }) {
			closed = closed.With(p.Roster)
		}
	}
	f.Closed = closed
}

// A poolTally counts the seats that a pool would list.
type poolTally struct{ listed, up, longDown int }

func (t poolTally) dead() bool  { return 4*t.longDown > 3*t.listed }
func (t poolTally) works() bool { return t.up > 0 && 2*t.up >= t.listed }

func (f *Fleet) tally(p pool.Pool, whole *health.Picture) (t poolTally) {
	for _, seat := range p.Roster.Seats() {
		if int(seat) >= len(f.Seats) || f.Seats[seat].State == manifest.Out {
			continue
		}
		t.listed++
		if h := whole.Seat(int(seat)); h.Up() {
			t.up++
		} else if h.Down() && h.For >= closeAfter {
			t.longDown++
		}
	}
	return t
}
