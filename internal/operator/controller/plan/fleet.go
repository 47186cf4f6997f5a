// Package plan decides each seat's state and release. It has no I/O and no
// clock: the controller feeds it heartbeats, orders and the time, and logs the
// result before it calls Step again.
//
// Only revoking a release or retiring a seat takes the live count under the
// floor. A dead seat that cannot be taken out stays listed, since phones refuse
// a smaller fleet outright but can redraw around a dead seat.
package plan

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/wire/problem"
)

// A ReleaseID is a position in Fleet.Releases, from 1. Zero is no release.
type ReleaseID int

// A Release is a logged release.
type Release struct {
	Measurement attest.Measurement `json:"measurement"`
	Index       uint64             `json:"index"`
	Commit      string             `json:"commit,omitempty"`
	Revoked     bool               `json:"revoked,omitempty"`
}

// A Seat is what has been decided about one machine. The keys are short because
// every change replicates all seats.
type Seat struct {
	State   manifest.State `json:"s,omitempty"`
	Release ReleaseID      `json:"r,omitempty"`
	// Hold is api.Out, api.Retire or empty.
	Hold api.SeatAction `json:"h,omitempty"`
	// Since is when the seat was first known to be logged as draining, or began
	// to restart for a rollout, in Unix milliseconds.
	Since int64 `json:"t,omitempty"`

	// The seat's part in the latest rollout.
	Move move      `json:"m,omitempty"`
	Wave int       `json:"w,omitempty"`
	Was  ReleaseID `json:"b,omitempty"`
}

// A Fleet is the replicated state that manifests are made from.
type Fleet struct {
	Releases []Release `json:"releases"`
	// Current is the release of a seat that has no other.
	Current ReleaseID `json:"current"`
	Seats   []Seat    `json:"seats"`
	Rollout *Rollout  `json:"rollout,omitempty"`
}

// Health is the latest heartbeat about a seat. It is zero for a silent one.
type Health struct {
	api.SeatHealth
	Zone  string
	Heard bool
	// Steady says that the node has been ready long enough to be drawn again.
	Steady bool
}

// Limits are the rules that a fleet is run by.
type Limits struct {
	Floor int
	// Drain is how long draws made before a seat was marked draining may last.
	Drain time.Duration
	// Restart is how long a node may take to come up on a new release.
	Restart time.Duration
}

// Clone returns a copy that shares nothing with f.
func (f *Fleet) Clone() *Fleet {
	c := &Fleet{Releases: slices.Clone(f.Releases), Current: f.Current, Seats: slices.Clone(f.Seats)}
	if f.Rollout != nil {
		c.Rollout = new(*f.Rollout)
	}
	return c
}

// Validate reports a stored fleet that refers to what it does not hold.
func (f *Fleet) Validate() error {
	known := func(id ReleaseID) bool { return id >= 0 && int(id) <= len(f.Releases) }
	if r := f.Rollout; !known(f.Current) || r != nil && (r.Target == 0 || !known(r.Target) || !known(r.From)) {
		return errors.New("the controller's state names a release that it lacks")
	}
	for i, s := range f.Seats {
		if !known(s.Release) || !known(s.Was) || s.Move > failed || s.Move != staying && f.Rollout == nil {
			return fmt.Errorf("the controller's state of seat %d names a release or a rollout that it lacks", i)
		}
	}
	return nil
}

// Find returns the release with measurement m, or zero.
func (f *Fleet) Find(m attest.Measurement) ReleaseID {
	return ReleaseID(1 + slices.IndexFunc(f.Releases, func(r Release) bool { return r.Measurement == m }))
}

// Measurement returns the measurement of id, which is zero for no release.
func (f *Fleet) Measurement(id ReleaseID) attest.Measurement {
	if id == 0 {
		return attest.Measurement{}
	}
	return f.Releases[id-1].Measurement
}

// Usable reports whether id is a release that has not been revoked.
func (f *Fleet) Usable(id ReleaseID) bool { return id != 0 && !f.Releases[id-1].Revoked }

// Count returns the number of seats in a state.
func (f *Fleet) Count(state manifest.State) (n int) {
	for _, s := range f.Seats {
		if s.State == state {
			n++
		}
	}
	return n
}

// Publish records a logged release. The first one goes to every seat.
func (f *Fleet) Publish(r Release) {
	f.Releases = append(f.Releases, r)
	if f.Current == 0 {
		f.Current = ReleaseID(len(f.Releases))
		for i := range f.Seats {
			f.Seats[i].Release = f.Current
		}
	}
}

// Revoke withdraws a release for good, and takes its seats out.
func (f *Fleet) Revoke(m attest.Measurement) error {
	id := f.Find(m)
	if id == 0 {
		return notLogged(m)
	}
	f.Releases[id-1].Revoked = true
	for i := range f.Seats {
		if s := &f.Seats[i]; s.Release == id {
			s.State = manifest.Out
		}
	}
	if r := f.Rollout; r != nil && r.Target == id && r.active() {
		f.halt("its release was revoked")
	}
	return nil
}

func notLogged(m attest.Measurement) error {
	return problem.New(problem.NotFound, "release %s is not in the log; publish it first", m)
}

// SetSeats applies an operator's order. After an error, discard f.
func (f *Fleet) SetSeats(order api.SeatOrder, floor int) error {
	action, live := order.Action, f.Count(manifest.Live)
	if !slices.Contains([]api.SeatAction{api.Add, api.Out, api.In, api.Retire}, action) {
		return problem.New(problem.Malformed, "no such action on seats: %q", action)
	}
	for _, n := range slices.Sorted(slices.Values(order.Seats)) {
		if action == api.Add && int(n) == len(f.Seats) && len(f.Seats) < manifest.MaxSeats {
			f.Seats = append(f.Seats, Seat{Release: f.Current})
		}
		if int(n) >= len(f.Seats) {
			return problem.New(problem.NotFound, "there is no seat %d: the next seat to add is %d", n, len(f.Seats))
		}
		s := &f.Seats[n]
		switch {
		case action == api.Retire:
			*s = Seat{Hold: api.Retire}
		case s.Hold == api.Retire:
			return problem.New(problem.Conflict, "seat %d is retired, and numbers are never reused", n)
		case action == api.Out:
			s.Hold = api.Out
			if order.Now && s.State == manifest.Live && live > floor {
				s.State, live = manifest.Out, live-1
			}
		case action == api.In:
			s.Hold = ""
		}
	}
	if left := f.InService(); action == api.Out && left < floor {
		return problem.New(problem.Conflict, "that leaves %d seats in service, under the floor of %d", left, floor)
	}
	return nil
}

// InService returns the number of seats that no operator holds out.
func (f *Fleet) InService() (n int) {
	for _, s := range f.Seats {
		if s.Hold == "" {
			n++
		}
	}
	return n
}

// Orders returns what the given seats must run.
func (f *Fleet) Orders(seats []api.SeatHealth) api.Orders {
	orders := api.Orders{Run: map[attest.Measurement][]attest.Seat{}}
	for _, h := range seats {
		if int(h.Seat) >= len(f.Seats) {
			continue
		}
		s := f.Seats[h.Seat]
		if f.Usable(s.Release) {
			m := f.Measurement(s.Release)
			orders.Run[m] = append(orders.Run[m], h.Seat)
		}
		if s.Move == waiting {
			orders.Fetch = f.Measurement(f.Rollout.Target)
		}
	}
	return orders
}

// Well reports whether a seat's node is ready on the release that it must run.
func (f *Fleet) Well(s Seat, h Health) bool {
	return h.Ready && f.Usable(s.Release) && h.Running == f.Measurement(s.Release)
}

// Describe writes the releases and seats into a manifest.
func (f *Fleet) Describe(m *manifest.Manifest) {
	place := make([]uint8, len(f.Releases)+1) // in m.Releases, by ReleaseID
	m.Releases = nil
	for i, r := range f.Releases {
		if !r.Revoked {
			place[i+1] = uint8(len(m.Releases))
			m.Releases = append(m.Releases, r.Measurement)
		}
	}
	m.Seats = make([]manifest.SeatEntry, len(f.Seats))
	for i, s := range f.Seats {
		if s.State != manifest.Out {
			m.Seats[i] = manifest.SeatEntry{State: s.State, Release: place[s.Release]}
		}
	}
}
