package health

import (
	"net"
	"slices"
	"strconv"
	"time"

	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/manifest"
)

const (
	// A new leader judges nobody for firstLook. Nor does any leader while a fleet that was
	// mostly down has gained a seat within settleTime, up to longestStart.
	firstLook    = 400 * time.Millisecond
	settleTime   = 1500 * time.Millisecond
	longestStart = time.Minute
	// demandMemory is the time in which the estimate of the load forgets all but 1/e of the past.
	demandMemory = 5 * time.Second
	// A platform is gone once it has not been heard for goneAfter more than the leader's patience. A new leader
	// waits firstContact more for one that it has never heard, since a platform may wait that long between two tries.
	goneAfter    = 3 * time.Second
	firstContact = api.SlowestRetry
	// handOverAfter outlasts the time in which a leader that is cut off gives way. Until then no platform is gone whose node the gateways reach.
	handOverAfter = 30 * time.Second
	// unreachedAfter is how long gateways may take to link to a node that has become ready.
	unreachedAfter = 10 * time.Second
)

// Interval returns how often each platform of a fleet should repeat its heartbeat. The
// controller of up to 10,000 seats gets at most a thousand a second, apart from those that bring news.
func Interval(seats int) time.Duration {
	return min(max(api.LeastInterval, time.Duration(seats)*time.Millisecond), api.LongestInterval)
}

// A Seat is the verdict on one seat.
type Seat struct {
	// SeatHealth and Zone are its platform's last word. The former is never nil and never changed, so verdicts share it.
	*api.SeatHealth
	Zone string
	// Heard says that this word is recent. Silent says that the platform has said nothing for
	// a time in which most others were heard.
	Heard, Silent bool
	// Gone says that the platform has said nothing for long, whether others were heard or not. The fault may be the leader's.
	Gone bool
	// Unreached says that the node has long been ready while gateways report, and most do not reach it. The fault may be theirs.
	Unreached bool
	// Quiet is how long its platform has said nothing, while most others were heard.
	Quiet time.Duration
	Reach Reach
	// For is how long Up has been as it is, on the same release.
	For time.Duration
	// Steady is how long ago this leader last saw the node start, exit or change its readiness. It is very long if it never did.
	Steady time.Duration
	// Returns counts the times that its platform has come back from silence since the seat last served for a minute.
	Returns int
	// Missed says that gateways report, and that none of them reaches it. MissedFor is how long that has been so.
	Missed    bool
	MissedFor time.Duration
}

// unknown is the verdict on a seat of which nothing is known.
var unknown = Seat{SeatHealth: &api.SeatHealth{}}

// Up reports whether the seat is known to answer.
func (s Seat) Up() bool { return s.Heard && s.Ready && s.Reach == Reached }

// Down reports whether the seat is known not to answer.
func (s Seat) Down() bool { return s.Reach == Lost || s.Heard && !s.Ready }

// A Picture is the verdict on a fleet. It never changes.
type Picture struct {
	Seats []Seat
	// pools holds the verdict on each pool, but for its seats, if there are several.
	pools map[string]Picture
	// Starting says that the fleet is coming up, so that a seat that is down is probably only late.
	Starting bool
	// Deaf says that most platforms of listed seats have not been heard lately. Partial says
	// that, or that this leader is too new to have heard them all.
	Deaf, Partial bool
	// Gateways is the number of gateways whose reports counted.
	Gateways int
	// Demand is the load, as the number of seats whose slots it would fill.
	Demand float64
}

// Seat returns the verdict on seat i, which may have been added since the picture was made.
func (p *Picture) Seat(i int) Seat {
	if i < len(p.Seats) {
		return p.Seats[i]
	}
	return unknown
}

// LostAmong counts the seats that the gateways do not reach.
func (p *Picture) LostAmong(seats []attest.Seat) (n int) {
	for _, seat := range seats {
		if p.Seat(int(seat)).Reach == Lost {
			n++
		}
	}
	return n
}

// A Table gathers what the fleet says. It is not safe for concurrent use.
type Table struct {
	// Atlas and Outheard may be changed between calls.
	Atlas Atlas
	// Outheard says that another replica of the log hears more gateways than this leader.
	Outheard bool

	seats      []record
	all        manifest.Roster // their numbers
	gateways   map[string]report
	directory  directory
	nextSource int // the seat at which Source looks next

	began, judged, stirred time.Time
	// awake is a clock that stops while the leader is paused.
	awake    time.Duration
	trends   map[string]*trend // by pool
	suspects []attest.Seat
	// doubts holds the answers to reports, until the next verdict or the next heartbeat with news.
	doubts map[viewpoint]manifest.Roster
	rounds int // moves the sample of late platforms
}

// A trend is what a Table remembers of one pool as a whole.
type trend struct {
	demand float64
	// The present start began at startedAt, and ends at startsUntil unless a seat comes up.
	startedAt, startsUntil time.Time
	mostlyDown             bool
	// unreported is how long the leader has heard all but the gateways of its region.
	unreported time.Duration
}

type record struct {
	*api.SeatHealth // as in Seat

	platform, zone string
	session        Session
	port           uint16
	offeredAt      time.Time // when Source last named its platform
	certified      bool      // the platform's certificate lists this seat
	heardAt        time.Time
	awakeAt        time.Duration
	quiet          time.Duration // as in Seat

	up, missing  bool
	returns      int
	since        time.Time // when up or Running last changed
	changedAt    time.Time // when Running, Ready or Crashes last did
	missedFor    time.Duration
	unreachedFor time.Duration
	lostAt       time.Time // when most gateways began to miss it, if they still do
	late         bool      // it is spared because its machine's other seats seem to be reached, so those are doubted
	roseAt       time.Time // when it last came up in a start
	missedAt     time.Time // when some gateway first lost the seat, if one still misses it
	droppedAt    time.Time // when a gateway's report last left it out, after one that had it
	regainedAt   time.Time // when one last had it again, soon after that
}

// New returns the table of a leader whose term begins now.
func New(now time.Time) *Table {
	return &Table{gateways: map[string]report{}, began: now, judged: now, stirred: now, trends: map[string]*trend{}, doubts: map[viewpoint]manifest.Roster{}}
}

// A Platform is the sender of a heartbeat, as its certificate describes it.
type Platform struct {
	Name string
	// Serves is nil if the certificate lists no seats, as those of the first release did not.
	Serves func(seat uint32) bool
	// Session is nil if the heartbeat came as a request.
	Session Session
}

// A Session is what a platform's heartbeats come over.
type Session interface {
	// Unread reports whether a message has arrived that the leader has yet to take.
	Unread() bool
}

// Heartbeat notes what a platform says of its own seats, and ignores the rest. A platform whose
// certificate lists none gets only seats that no other platform speaks for.
func (t *Table) Heartbeat(now time.Time, from Platform, beat api.Heartbeat) {
	certified := from.Serves != nil
	for _, h := range beat.Seats {
		if int(h.Seat) >= len(t.seats) || certified && !from.Serves(uint32(h.Seat)) {
			continue
		}
		r := &t.seats[h.Seat]
		if !certified && r.platform != from.Name && (r.certified || t.heard(now, r)) {
			continue
		}
		h.Cause, h.FetchError = h.Cause[:min(len(h.Cause), api.MaxCause)], h.FetchError[:min(len(h.FetchError), api.MaxCause)]
		if h.Guest.Oversized() {
			h.Guest = nil
		}
		t.notePlace(r, api.Place{Seat: h.Seat, Addr: h.Addr, Zone: beat.Zone})
		if isNews(r.SeatHealth, &h) || t.overdue(now, r) {
			t.stirred = later(now, t.stirred)
			clear(t.doubts)
		}
		if h.Running != r.Running || !h.Ready && r.Ready {
			r.up, r.since = false, later(now, t.began)
		}
		if !r.heardAt.IsZero() && (h.Running != r.Running || h.Ready != r.Ready || h.Crashes != r.Crashes) {
			r.changedAt = now
		}
		if !r.heardAt.IsZero() && !t.heard(now, r) {
			r.returns++
		}
		r.SeatHealth, r.platform, r.zone, r.certified = &h, from.Name, beat.Zone, certified
		r.session, r.port, r.heardAt, r.awakeAt, r.quiet = from.Session, beat.Port, now, t.awake, 0
	}
}

// Recall is Heartbeat for one that this replica heard before it led. It ignores one whose successor is long overdue.
// A replica that takes over a large fleet is behind with its reading, so it gives each platform a fifth of the interval more.
func (t *Table) Recall(now, heardAt time.Time, from Platform, beat api.Heartbeat) {
	interval := Interval(len(t.seats))
	if excused := interval / 5; !t.overdue(now.Add(-excused), &record{heardAt: heardAt}) {
		t.Heartbeat(later(heardAt, now.Add(excused-interval)), from, beat)
	}
}

// patience is how long a platform may say nothing.
func (t *Table) patience() time.Duration { return 2*Interval(len(t.seats)) + time.Second }

func (t *Table) heard(now time.Time, r *record) bool {
	return !r.heardAt.IsZero() && now.Sub(r.heardAt) < t.patience()
}

func (t *Table) gone(r *record) bool {
	if r.heardAt.IsZero() {
		return t.awake-r.awakeAt >= t.patience()+firstContact
	}
	return t.awake-r.awakeAt >= t.patience()+goneAfter
}

// overdue reports whether a seat's platform has missed a heartbeat.
func (t *Table) overdue(now time.Time, r *record) bool {
	return now.Sub(r.heardAt) > Interval(len(t.seats))+api.LeastInterval
}

// Source names a platform that runs a release, in the asker's zone if it finds one. It goes round
// the fleet a stretch at a time, and names none more than twice a second.
func (t *Table) Source(now time.Time, wanted api.Wanted) api.Source {
	const stretch = 128
	var best *record
	for range min(stretch, len(t.seats)) {
		t.nextSource = (t.nextSource + 1) % len(t.seats)
		r := &t.seats[t.nextSource]
		if r.Running != wanted.Release || r.port == 0 || t.overdue(now, r) || now.Sub(r.offeredAt) < api.LeastInterval {
			continue
		}
		best = r
		if r.zone == wanted.Zone {
			break
		}
	}
	source := api.Source{Retry: config.Duration(Interval(len(t.seats)))}
	if best != nil {
		host, _, _ := net.SplitHostPort(best.Addr) // a wrong address costs the asker one try
		best.offeredAt, source.Addr = now, net.JoinHostPort(host, strconv.Itoa(int(best.port)))
	}
	return source
}

// Judge returns the verdict on a fleet that has one item of listed for each seat, which is true
// if the manifest lets phones use that seat. Call it, or JudgePools, whenever that is Due.
func (t *Table) Judge(now time.Time, listed []bool) *Picture {
	return t.JudgePools(now, listed, map[string][]attest.Seat{"": manifest.FirstSeats(len(listed)).Seats()})
}

// judge returns the verdict on the seats of one pool, in their order. listed has an item for each of them.
func (t *Table) judge(now time.Time, elapsed time.Duration, pool *trend, region string, seats []attest.Seat, listed []bool) *Picture {
	p := &Picture{Seats: make([]Seat, len(listed))}
	p.Deaf = !most(listed, func(i int) bool { return !t.overdue(now, &t.seats[seats[i]]) })

	jury := t.convene(now, region, seats, listed, p.Deaf)
	jury.lost = t.timeGateways(pool, jury, elapsed)
	p.Gateways = jury.size()
	missing := make([]bool, len(listed))
	demand, machines := 0.0, machineCount{table: t, now: now, seats: seats, listed: listed}
	for i, seat := range seats {
		r, s, jury := &t.seats[seat], &p.Seats[i], t.juryFor(now, seat, jury)
		if !p.Deaf {
			r.quiet += elapsed
		}
		*s = Seat{SeatHealth: r.SeatHealth, Zone: r.zone, Heard: t.heard(now, r), Silent: r.quiet >= t.patience()}
		s.Gone, s.Quiet = t.gone(r) && !t.Outheard, r.quiet
		vouched := r.Ready && !t.overdue(now, r)
		s.Reach = machines.judge(jury, r, jury.reach(seat, s, vouched), vouched)
		s.Gone = s.Gone && (s.Reach != Reached || t.awake-r.awakeAt >= handOverAfter)
		s.Missed = jury.missedByAll(seat)
		r.missedFor += elapsed
		if !s.Missed {
			r.missedFor = 0
		}
		s.MissedFor = r.missedFor
		r.unreachedFor += elapsed
		if !s.Heard || !s.Ready || s.Reach == Reached || len(jury.reporting) == 0 {
			r.unreachedFor = 0
		}
		s.Unreached = r.unreachedFor >= unreachedAfter
		missing[i] = s.Down() || s.Missed
		if s.Up() != r.up {
			r.up, r.since = s.Up(), now
		}
		s.For, s.Steady = now.Sub(r.since), now.Sub(r.changedAt)
		if r.up && s.For >= time.Minute {
			r.returns = 0
		}
		s.Returns = r.returns
		if s.Heard && s.Ready {
			demand += min(max(s.Load, 0), 2) // one platform's word is bounded
		}
		p.Partial = p.Partial || listed[i] && r.heardAt.IsZero() && !s.Silent
	}
	p.Partial = p.Partial || p.Deaf
	pool.demand += (demand - pool.demand) * float64(elapsed) / float64(demandMemory)
	p.Demand = pool.demand
	p.Starting = t.starting(now, pool, seats, listed, missing)
	t.suspects = append(t.suspects, t.suspect(now, seats, listed, jury)...)
	return p
}

// starting follows a pool that is mostly down, and then comes up.
func (t *Table) starting(now time.Time, pool *trend, seats []attest.Seat, listed, missing []bool) bool {
	rose, anyListed := false, slices.Contains(listed, true)
	for i, seat := range seats {
		r := &t.seats[seat]
		// A seat counts once in a start, so that one which flaps cannot prolong it.
		if r.missing && !missing[i] && (listed[i] || !anyListed) && (r.roseAt.Before(pool.startedAt) || pool.mostlyDown) {
			rose, r.roseAt = true, now
		}
		r.missing = missing[i]
	}
	wasDown := pool.mostlyDown
	pool.mostlyDown = !most(listed, func(i int) bool { return !missing[i] })
	starting := now.Before(pool.startsUntil)
	switch {
	case !starting && (pool.mostlyDown && !wasDown || wasDown && rose):
		pool.startedAt, pool.startsUntil = now, now.Add(settleTime)
	case starting && (rose || pool.mostlyDown && !wasDown) && now.Sub(pool.startedAt) < longestStart:
		pool.startsUntil = now.Add(settleTime)
	}
	return now.Before(pool.startsUntil)
}

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}

// most reports whether ok holds for at least half of the listed seats, or of all if none is listed.
func most(listed []bool, ok func(i int) bool) bool {
	var all, allOK, in, inOK int
	for i, l := range listed {
		n := 0
		if ok(i) {
			n = 1
		}
		all, allOK = all+1, allOK+n
		if l {
			in, inOK = in+1, inOK+n
		}
	}
	if in == 0 {
		return 2*allOK >= all
	}
	return 2*inOK >= in
}
