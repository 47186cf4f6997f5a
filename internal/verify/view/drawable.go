package view

import (
	"slices"
	"time"

	"larchmere.example/blindlot/internal/verify/attest/attested"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/pool"
)

const (
	// A phone draws ahead of its view only from a manifest that is younger than
	// maxAgeAhead, and that had leastLiveAhead percent of the roster live.
	maxAgeAhead    = time.Hour
	leastLiveAhead = 97
)

// A Drawable is one pool of a cosigned manifest that has a good approval. A view's own is its first pool, and In leads to the others.
// A phone may draw from one that MeetsFloor, and can seal nothing on its word. It never changes.
type Drawable struct {
	snapshot
	pool pool.Pool
	live int
	// each has a Drawable for each of pools.
	pools pool.List
	each  []Drawable
}

func newDrawable(s Snapshot, pools pool.List) Drawable {
	each := make([]Drawable, len(pools))
	for i, p := range pools {
		p = p.Under(s.manifest, s.Time())
		each[i] = Drawable{s, p, p.Live(s.manifest), pools, each}
	}
	return each[0]
}

// Pools returns all of the fleet's. Callers must not change them.
func (d *Drawable) Pools() pool.List { return d.pools }

// In returns the same manifest's Drawable for the pool at a place in Pools.
func (d *Drawable) In(place int) *Drawable { return &d.each[place] }

// Of is In for a seat's pool.
func (d *Drawable) Of(seat attested.Seat) *Drawable { return d.In(d.pools.Of(seat)) }

// MeetsFloor reports whether enough of the pool's seats are live for a phone to use any.
func (d *Drawable) MeetsFloor() bool { return d.live >= d.pool.Floor() }

// BelowFloor returns the refusal of a pool that does not meet its floor.
func (d *Drawable) BelowFloor() *Refusal {
	if len(d.pools) > 1 {
		return refuse(BelowFloor, "pool %q has %d live seats, and its floor is %d", d.pool.Name, d.live, d.pool.Floor())
	}
	return refuse(BelowFloor, "the manifest has %d live seats, and the floor is %d", d.live, d.pool.Floor())
}

// Pool returns the pool that d draws from, as of the witnesses' time.
func (d *Drawable) Pool() pool.Pool { return d.pool }

// snapshot and drawable lend their methods to the types that embed them,
// without letting another package put a value in.
type (
	snapshot = Snapshot
	drawable = Drawable
)

// LiveSeats returns the number of seats that can be drawn: those that are live,
// in the roster, and on an approved release.
func (d *Drawable) LiveSeats() int { return d.live }

// LiveSeat returns live seat number n, counting from 0 to LiveSeats-1.
func (d *Drawable) LiveSeat(n int) attested.Seat {
	for seat := range d.pool.LiveSeats(d.manifest) {
		if n == 0 {
			return seat
		}
		n--
	}
	panic("view: no such live seat")
}

// Seat returns a seat's state and release. A seat that is outside the roster,
// or on a release that is not approved, is out.
func (d *Drawable) Seat(seat attested.Seat) (manifest.State, attested.Measurement) {
	return d.pool.Seat(d.manifest, seat)
}

// Follows is that of the pool.
func (d *Drawable) Follows(from, to attested.Measurement) bool { return d.pool.Follows(from, to) }

// Returning reports whether a seat is out for a rollout, and may come back with a release that
// a question drawn for release from could follow.
func (d *Drawable) Returning(seat attested.Seat, from attested.Measurement) bool {
	later := func(to attested.Measurement) bool { return to != from && d.Follows(from, to) }
	state, _ := d.Seat(seat)
	return state == manifest.Out && d.manifest.Restarting(seat) && slices.ContainsFunc(d.manifest.Releases, later)
}

// GatewayPromised reports whether the operator has promised that, at now, the
// manifest's gateway key is still the one to use.
func (d *Drawable) GatewayPromised(now time.Time) bool {
	return now.Before(d.manifest.Gateway.KeepUntil)
}

// MayDrawAhead reports whether d is good enough to draw from while the fresh
// view is still on its way.
func (d *Drawable) MayDrawAhead(now time.Time) bool {
	// The witnesses' time may be ahead of the phone's.
	sameShift := d.pool.At(now.Add(ClockSlack)).Roster == d.pool.Roster
	return d.CosignedWithin(maxAgeAhead, now) && 100*d.live >= leastLiveAhead*d.pool.Size() && sameShift &&
		d.GatewayPromised(now) && d.unexpired(now) == nil
}
