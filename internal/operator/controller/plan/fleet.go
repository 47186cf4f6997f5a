package plan

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"time"

	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/operator/controller/health"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/manifest/amend"
	"larchmere.example/blindlot/internal/verify/manifest/memo"
	"larchmere.example/blindlot/internal/verify/pool"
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
	Name        string             `json:"name,omitempty"`
}

// A Seat is what has been decided about one machine. The keys are short because
// every change replicates all seats.
type Seat struct {
	State   manifest.State `json:"s,omitempty"`
	Release ReleaseID      `json:"r,omitempty"`
	// Hold is api.Out, api.Retire or empty.
	Hold api.SeatAction `json:"h,omitempty"`
	// Since is when the seat's state or release last changed, in milliseconds of the fleet's
	// clock. It is zero if nothing waits on that, and until a drain is known to be logged.
	Since int64 `json:"t,omitempty"`
	// Strikes counts evictions. Each doubles the wait to return, and an hour of service forgives one.
	Strikes uint8 `json:"k,omitempty"`

	// The seat's part in the latest rollout: how far it has come, its place in the queue, and the
	// release that it came from.
	Move  move      `json:"m,omitempty"`
	Place int       `json:"w,omitempty"`
	Was   ReleaseID `json:"b,omitempty"`
	// Proving says that a seat which has moved has not served for long enough.
	Proving bool `json:"p,omitempty"`
	// Excused says that the seat was not serving before, so its faults say nothing of the release.
	Excused bool `json:"x,omitempty"`
	// Broken says that its old release did not run either, so that going back would mend nothing.
	Broken bool `json:"d,omitempty"`
	// Slow says that the rollout has waited long enough for its platform to download the release.
	Slow bool `json:"l,omitempty"`
	// Able is since when a restarting seat's platform has been able to launch the release, or zero.
	Able int64 `json:"a,omitempty"`
	// Finishing says that, by its platform's last word to any leader, a restarting seat's old node still ran.
	Finishing bool `json:"f,omitempty"`
	// Switching says that a restarting seat's next node had loaded when it went out, under timing.Switch ago.
	Switching bool `json:"y,omitempty"`
	// Unheard says that the seat was excused only because its platform fell silent, which it still is.
	Unheard bool `json:"u,omitempty"`
	// Owed is the release of a finished rollout that has yet to move the seat, or of a pool that it has joined. It outlasts that rollout.
	Owed ReleaseID `json:"o,omitempty"`
	// Expected says that the seat has drained to get that release, and should soon serve it.
	Expected bool `json:"e,omitempty"`
}

// A Fleet is the replicated state that manifests are made from. Replicas of the last release
// must be able to lead from it, so no field changes its meaning.
type Fleet struct {
	Releases []Release `json:"releases"`
	// Current is the release of a seat that has no other.
	Current ReleaseID `json:"current"`
	Seats   []Seat    `json:"seats"`
	Rollout *Rollout  `json:"rollout,omitempty"`
	// Clock is the time of the last Step, in milliseconds.
	Clock int64 `json:"clock,omitempty"`
	// Restart is how long seats have lately been out for a new release.
	Restart time.Duration `json:"restart,omitempty"`
	// Restored says that the fleet was rebuilt from a log that does not tell how its last rollout ended.
	Restored bool `json:"restored,omitempty"`
	// Pools are those after the first, in the approval's order.
	Pools []Course `json:"pools,omitempty"`
	// Closed are the seats that manifests list as out whatever their State: see CloseDeadPools.
	Closed manifest.Roster `json:"closed,omitzero"`
	// Rests are those of slow seats: see RestSlowSeats. The map is never changed in place. A leader of release 3c689641 drops it, and lists those seats as live.
	Rests map[attest.Seat]Rest `json:"rests,omitempty"`
	// RequoteBy is when every platform that is heard has learnt of the last trust root that may void its quote: see VoidQuotes.
	RequoteBy time.Time `json:"requote_by,omitzero"`
	// Receipts are never changed in place.
	Receipts []Receipt `json:"receipts,omitempty"`

	// Approval is the manifest's. If it is nil, every seat and release may serve.
	Approval *manifest.Approval `json:"-"`
	approved pool.List
	// numbers is nil unless the Fleet is one Part of several. It then has the number of each of Seats.
	numbers []attest.Seat
	// Date is the witnesses' time, which decides the shifts.
	Date time.Time `json:"-"`
	// A Part's Approval has only the seats on shift, and pool has its whole roster. In a change of shift, smaller is the other one.
	pool      manifest.Roster
	hasShifts bool
	smaller   *shift
	// batched is when routine changes were last made.
	batched time.Time
	// compared says which seats are slow, and restRound is when rests last began or ended by that.
	compared  comparison
	restRound time.Time
}

// Limits are the rules that a fleet is run by.
type Limits struct {
	Floor int
	// Drain is how long draws made before a seat was marked draining may last.
	Drain time.Duration
	// Restart is how long a node may take to come up on a new release.
	Restart time.Duration
	// Prove is how long a seat must serve a new release before it counts as moved.
	Prove time.Duration
}

// Clone returns a copy that can be changed freely.
func (f *Fleet) Clone() *Fleet {
	c := *f
	c.Releases, c.Seats = slices.Clone(f.Releases), slices.Clone(f.Seats)
	c.Rollout, c.Pools = f.Rollout.clone(), slices.Clone(f.Pools)
	for i := range c.Pools {
		c.Pools[i].Rollout = c.Pools[i].Rollout.clone()
	}
	return &c
}

func (r *Rollout) clone() *Rollout {
	if r == nil {
		return nil
	}
	return new(*r)
}

// Same reports whether f and other differ in nothing that is worth storing.
func (f *Fleet) Same(other *Fleet) bool {
	// A new leader takes up drains and proofs at the age that they had when they were last stored.
	const storeEvery = 1000 // milliseconds
	same := func(a, b Course) bool {
		return a.Name == b.Name && a.Seats == b.Seats && a.Current == b.Current && reflect.DeepEqual(a.Rollout, b.Rollout) &&
			(!a.Rollout.running() || f.Clock/storeEvery == other.Clock/storeEvery)
	}
	return same(f.course(), other.course()) && slices.EqualFunc(f.Pools, other.Pools, same) &&
		slices.Equal(f.Seats, other.Seats) && slices.Equal(f.Releases, other.Releases) && f.Closed == other.Closed && maps.Equal(f.Rests, other.Rests)
}

// Resume moves a stored fleet onto a new leader's clock. Everything keeps the age that it had
// when it was stored, so two leaders' clocks need not agree.
func (f *Fleet) Resume(now time.Time) {
	for part := range f.Each() {
		part.resume(now)
	}
}

func (f *Fleet) resume(now time.Time) {
	f.checkWayBack(func(i int) ReleaseID { return f.Seats[i].Was })
	stored, r := f.Clock, f.Rollout
	if r != nil && r.Began == 0 { // as the first release stores it
		r.Began = r.Start.UnixMilli()
		stored = max(stored, r.Began)
	}
	for _, s := range f.Seats {
		stored = max(stored, s.Since, s.Able)
	}
	f.Clock = now.UnixMilli()
	for i, s := range f.Seats {
		if s.Since != 0 {
			f.Seats[i].Since += f.Clock - stored
		}
		if s.Able != 0 {
			f.Seats[i].Able += f.Clock - stored
		}
	}
	if r != nil {
		r.Began += f.Clock - stored
	}
}

// Validate reports a stored fleet that refers to what it does not hold.
func (f *Fleet) Validate() (err error) {
	for _, part := range f.Parts() {
		err = cmp.Or(err, part.validate())
	}
	return err
}

func (f *Fleet) validate() error {
	known := func(id ReleaseID) bool { return id >= 0 && int(id) <= len(f.Releases) }
	if r := f.Rollout; !known(f.Current) || r != nil && (r.Target == 0 || !known(r.Target) || !known(r.From)) {
		return errors.New("the controller's state names a release that it lacks")
	}
	for i, s := range f.Seats {
		if !known(s.Release) || !known(s.Was) || !known(s.Owed) || s.Move > failed || (s.Move != staying || s.Proving || s.Unheard) && f.Rollout == nil {
			return fmt.Errorf("the controller's state of seat %d names a release or a rollout that it lacks", f.number(i))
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

// Usable reports whether id is a release that is approved and has not been revoked.
func (f *Fleet) Usable(id ReleaseID) bool {
	return id != 0 && !f.Releases[id-1].Revoked && (f.Approval == nil || slices.Contains(f.Approval.Releases, f.Measurement(id)))
}

// InRoster reports whether the approval lets phones draw seat i.
func (f *Fleet) InRoster(i int) bool {
	return f.Approval == nil || f.Approval.Roster.Has(f.number(i))
}

func (f *Fleet) inService(i int) bool { return f.Seats[i].Hold == "" && f.InRoster(i) }

// asleep reports whether a seat would be in service but for the shifts.
func (f *Fleet) asleep(i int) bool {
	return f.Seats[i].Hold == "" && !f.InRoster(i) && f.pool.Has(f.number(i))
}

// Listed says for each seat whether it is live or draining.
func (f *Fleet) Listed() []bool {
	listed := make([]bool, len(f.Seats))
	for i, s := range f.Seats {
		listed[i] = s.State != manifest.Out
	}
	return listed
}

// Count returns the number of seats in a state.
func (f *Fleet) Count(state manifest.State) int {
	return f.count(func(s Seat) bool { return s.State == state })
}

func (f *Fleet) count(match func(Seat) bool) (n int) {
	for _, s := range f.Seats {
		if match(s) {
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

// Revoke withdraws a release for good. The next Step takes its seats out, and must come before
// the fleet is described.
func (f *Fleet) Revoke(m attest.Measurement) error {
	id := f.Find(m)
	if id == 0 {
		return notLogged(m)
	}
	f.Releases[id-1].Revoked = true
	return nil
}

// Name labels a release.
func (f *Fleet) Name(order api.Naming) error {
	id := f.Find(order.Release)
	if id == 0 {
		return notLogged(order.Release)
	}
	if err := api.CheckName(order.Name); err != nil {
		return err
	}
	f.Releases[id-1].Name = order.Name
	return nil
}

func notLogged(m attest.Measurement) error {
	return problem.New(problem.NotFound, "release %s is not in the log; publish it first", m)
}

// InService returns the number of seats in the roster that no operator holds out.
func (f *Fleet) InService() (n int) {
	for i := range f.Seats {
		if f.inService(i) {
			n++
		}
	}
	return n
}

// Duty returns the release that a seat must run, and one that it will soon need. Either may be zero.
// Only seats that are about to restart fetch a release, so a rollout's budget also bounds downloads.
func (f *Fleet) Duty(seat attest.Seat) (run, fetch ReleaseID) {
	if int(seat) >= len(f.Seats) {
		return 0, 0
	}
	s, own := f.Seats[seat], Fleet{Rollout: f.courseOf(seat).Rollout}
	if f.Usable(s.Release) {
		run = s.Release
	}
	switch {
	case s.State != manifest.Draining && !s.Slow:
	case s.Move == waiting:
		fetch = own.Rollout.Target
	case own.catchesUp(s):
		fetch = s.Owed
	}
	return run, fetch
}

// Well reports whether a seat is known to answer on the release that it must run.
func (f *Fleet) Well(s Seat, h health.Seat) bool {
	return h.Up() && f.Usable(s.Release) && h.Running == f.Measurement(s.Release)
}

// Sick reports whether a seat is known not to. A seat of which too little is known is neither well nor sick.
func (f *Fleet) Sick(s Seat, h health.Seat) bool {
	return h.Down() || !f.Usable(s.Release) || h.Heard && h.Running != f.Measurement(s.Release) ||
		h.Silent && !f.RequoteBy.IsZero() && f.Date.Add(-h.Quiet).Before(f.RequoteBy)
}

// VoidQuotes notes a new trust root or stricter terms for hardware, under which phones may refuse the quotes made so far. Only a platform
// can quote again, so a seat is sick if its platform is silent now, or falls silent before it has surely heard.
func (f *Fleet) VoidQuotes() { f.RequoteBy = f.Date.Add(3 * api.LongestInterval) }

// Describe writes the releases, the seats and the orders into a manifest. It leaves the orders' index as it is.
func (f *Fleet) Describe(m *manifest.Manifest) {
	place := make([]uint8, len(f.Releases)+1) // in m.Releases, by ReleaseID
	m.Releases = nil
	for i, r := range f.Releases {
		if !r.Revoked {
			place[i+1] = uint8(len(m.Releases))
			m.Releases = append(m.Releases, r.Measurement)
		}
	}
	memo.SetRetired(m, f.Retired()...)
	m.Seats = make([]manifest.SeatEntry, len(f.Seats))
	var returning, switching []attest.Seat
	for i, s := range f.Seats {
		switch {
		case f.Closed.Has(attest.Seat(i)):
		case s.live() && f.Resting(attest.Seat(i)):
			m.Seats[i] = manifest.SeatEntry{State: manifest.Draining, Release: place[s.Release]}
		case s.State != manifest.Out:
			m.Seats[i] = manifest.SeatEntry{State: s.State, Release: place[s.Release]}
		case s.Hold != "":
		case s.Move == restarting && !s.Excused, s.Expected:
			returning = append(returning, attest.Seat(i))
			if s.Switching {
				switching = append(switching, attest.Seat(i))
			}
		}
	}
	amend.SetRestarting(m, returning...)
	amend.SetSwitching(m, switching...)
	orders := f.orders()
	orders.At = memo.OrdersOf(m).At
	memo.SetOrders(m, orders)
}
