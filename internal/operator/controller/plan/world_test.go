package plan

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/operator/controller/health"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/manifest"
)

var releaseA, releaseB, releaseC = attest.Measurement{'A'}, attest.Measurement{'B'}, attest.Measurement{'C'}

type failer interface {
	Helper()
	Fatalf(format string, args ...any)
}

// A flaw is how a release is bad.
type flaw string

const (
	exitsAtStart    flaw = "exits at start"
	neverReady      flaw = "is never ready"
	hangsMachine    flaw = "hangs its machine while it loads"
	diesAtQuestion  flaw = "exits at its first question"
	hangsAtQuestion flaw = "hangs its machine at its first question"
	refusesGateways flaw = "lets no gateway connect"
	freezesSoon     flaw = "freezes after five seconds"
	// hangsAtOrder is not among flaws, where it would change every seed's schedule.
	hangsAtOrder flaw = "hangs its machine 4 s after it is ordered"
)

var flaws = []flaw{exitsAtStart, neverReady, hangsMachine, diesAtQuestion, hangsAtQuestion, refusesGateways, freezesSoon}

// A machine is a platform and its one node, which takes world.down to start.
type machine struct {
	zone             int
	ordered, running attest.Measurement
	upAt             time.Time
	crashes          int
	told             api.SeatHealth // its last heartbeat
	toldAt, silentAt time.Time
	orderedAt        time.Time // when it was ordered a release that hangsAtOrder

	dead      bool          // nobody hears it
	mute      bool          // the controller does not hear it
	expired   bool          // gateways refuse its certificate
	fetchedAt time.Time     // it downloads until then
	finishAt  time.Time     // its node has answers to finish until then
	stuck     bool          // it ignores orders
	broken    bool          // any release exits on it
	lasts     time.Duration // if set, its node exits after serving so long

	standbyAt time.Time // unless it is zero, its next node has loaded by then
	roomAt    time.Time // an open answer keeps its next node from loading until then
	askedAt   time.Time // when it began to make room
	doubted   bool      // its node holds questions back
	open      int       // the answers that its node has while it drains
	abandoned int       // of those

	download   time.Duration      // it takes so long to get a release
	full       bool               // its disk takes no release
	allergy    attest.Measurement // this release exits on it
	frailty    attest.Measurement // this release exits on it after serving for 3 s
	fetch      attest.Measurement
	arrives    map[attest.Measurement]time.Time // when it has, or will have, each release
	answers    time.Duration                    // its node needs so long to finish its answers
	stopsAt    time.Time                        // unless it is zero, its node is finishing them
	tried      map[attest.Measurement]bool      // the releases that it has launched
	vanishedAt time.Time                        // when neither platform nor node could last be heard
	longGoneAt time.Time                        // when it had last been dead for a minute
	reachedAt  time.Time                        // when a gateway last reached its node
}

// A gateway reports the nodes that it reaches.
type gateway struct {
	onlyZone bool
	dead     bool
	// zone is empty for a gateway that stands in the zone of its number.
	zone string
	// blind says which zones it has no route to.
	blind [3]bool
	// lies says that it reports the seats that it misses, in place of those that it reaches.
	lies bool
}

// A world runs a fleet in three zones under the real health table and planner, and checks every
// manifest that they make.
type world struct {
	t        failer
	fleet    *Fleet
	table    *health.Table
	picture  *health.Picture
	limits   Limits
	now      time.Time
	tick     time.Duration
	skew     time.Duration // of the leader's clock
	machines []machine
	gateways []gateway
	down     time.Duration
	overlap  bool // machines have room for two nodes
	flaws    map[attest.Measurement]flaw
	demand   float64       // as a share of the whole fleet's slots
	slots    int           // of each node, if its platform says
	lag      time.Duration // starved gateways take so much longer to notice a silent node
	deaf     bool          // the leader hears nothing
	// No manifest is cosigned before witnessesBack. While the leader waits for that, platforms get the orders of logged.
	witnessesBack time.Time
	logged        *Fleet
	earlierLog    bool // an earlier release writes the manifests

	manifests     int
	drainingSince map[int]time.Time
	tried         map[int]bool // seats that have run a flawed release
	undrained     int          // serving seats that a rollout took out with draws still pending
	wronged       int          // seats that were evicted although they had been serving for two seconds
	servingSince  []time.Time
	leastServing  int // fewest seats that served and could be drawn or called back
	leastLive     int
}

const (
	tick = 250 * time.Millisecond
	// noticeTime is how long a gateway takes to notice that a node is silent.
	noticeTime = 750 * time.Millisecond
	// unreachedTime is how long no gateway must reach a seat before a rollout may restart it with no drain.
	unreachedTime = 2 * time.Minute
)

func newWorld(t failer, seats int) *world { return newWorldInSteps(t, seats, tick) }

func newWorldInSteps(t failer, seats int, tick time.Duration) *world {
	w := &world{
		t: t, fleet: &Fleet{Seats: make([]Seat, seats)}, machines: make([]machine, seats), gateways: make([]gateway, 3),
		limits: Limits{Floor: (seats*3 + 4) / 5, Drain: 28 * time.Second, Restart: 2 * time.Minute, Prove: 28 * time.Second / 3},
		now:    time.Unix(1_800_000_000, 0), tick: tick, down: 10 * time.Second,
		flaws: map[attest.Measurement]flaw{}, drainingSince: map[int]time.Time{}, tried: map[int]bool{},
	}
	for i := range w.machines {
		w.machines[i].zone = i % 3
	}
	for _, m := range []attest.Measurement{releaseA, releaseB, releaseC} {
		w.fleet.Publish(Release{Measurement: m})
	}
	w.elect(0)
	w.run(30 * time.Second)
	w.wantLive(seats)
	w.leastServing, w.leastLive, w.manifests = seats, seats, 0
	return w
}

// newSlowWorld is newWorld in longer steps, for tests that last minutes.
func newSlowWorld(t failer, seats int) *world {
	w := newWorld(t, seats)
	w.tick = 2 * tick
	return w
}

// elect starts a new leader, whose clock is off by skew, from the stored form of the fleet.
func (w *world) elect(skew time.Duration) {
	data, _ := json.Marshal(w.fleet)
	w.fleet, w.skew = &Fleet{Approval: w.fleet.Approval}, skew
	if err := errors.Join(json.Unmarshal(data, w.fleet), w.fleet.Validate()); err != nil {
		w.t.Fatalf("%v", err)
	}
	w.fleet.Resume(w.clock())
	if w.logged != nil { // a leader's term begins only once the log is cosigned
		w.witnessesBack, w.logged = time.Time{}, nil
	}
	w.table = health.New(w.clock())
	w.picture = w.table.Judge(w.clock(), w.fleet.Listed())
	for i := range w.machines {
		w.machines[i].toldAt = time.Time{}
	}
}

func (w *world) clock() time.Time { return w.now.Add(w.skew) }

func (w *world) ready(m *machine) bool {
	f := w.flaws[m.running]
	return m.running != attest.Measurement{} && !w.now.Before(m.upAt) && m.stopsAt.IsZero() && f != neverReady && !m.doubted &&
		(f != freezesSoon || w.now.Sub(m.upAt) < 5*time.Second)
}

// serves reports whether a phone would get an answer from the machine.
func (w *world) serves(m *machine) bool {
	return !m.dead && !m.expired && w.ready(m) && w.flaws[m.running] != refusesGateways
}

// hasRoute reports whether some gateway that is alive has a route to the machine.
func (w *world) hasRoute(m *machine) bool {
	return slices.ContainsFunc(w.gateways, func(g gateway) bool { return !g.dead && !g.blind[m.zone] })
}

// routed reports whether phones have a way to the machine. A world with no gateway alive has gateways that send no reports.
func (w *world) routed(m *machine) bool {
	return w.hasRoute(m) || !slices.ContainsFunc(w.gateways, func(g gateway) bool { return !g.dead })
}

// lacks reports whether a machine has yet to download a release, and begins that.
func (w *world) lacks(m *machine, release attest.Measurement) bool {
	if m.arrives == nil {
		m.arrives, m.tried = map[attest.Measurement]time.Time{}, map[attest.Measurement]bool{}
	}
	if _, begun := m.arrives[release]; !begun && !m.full {
		m.arrives[release] = w.now.Add(m.download)
	}
	at, begun := m.arrives[release]
	return release != attest.Measurement{} && (!begun || w.now.Before(at))
}

func (w *world) fetching(m *machine) bool {
	return w.lacks(m, m.fetch) || w.lacks(m, m.ordered) || w.now.Before(m.fetchedAt)
}

func (w *world) runMachine(i int) {
	m := &w.machines[i]
	if m.dead || m.mute && !w.serves(m) {
		m.vanishedAt = w.now
	}
	if m.dead {
		if w.now.Sub(m.silentAt) > time.Minute {
			m.longGoneAt = w.now
		}
		return
	}
	m.silentAt = w.now
	if w.flaws[m.ordered] == hangsAtOrder {
		w.tried[i] = true
		if m.dead = w.now.Sub(m.orderedAt) >= 4*time.Second; m.dead {
			return
		}
	} else {
		m.orderedAt = w.now
	}
	changes := m.running != m.ordered && !w.lacks(m, m.ordered) && (!m.stuck && !w.now.Before(m.fetchedAt) || m.running == attest.Measurement{})
	if changes && w.ready(m) && m.standbyAt.IsZero() {
		m.stopsAt = w.now.Add(max(m.answers, m.finishAt.Sub(w.now)))
	}
	if w.now.Before(m.stopsAt) {
		return
	}
	if changes || !m.stopsAt.IsZero() {
		m.running, m.upAt, m.crashes, m.stopsAt = m.ordered, w.now.Add(w.down), 0, time.Time{}
		m.tried[m.running] = true
		m.upAt, m.standbyAt = cmp.Or(m.standbyAt, m.upAt), time.Time{}
	}
	if w.overlap && m.standbyAt.IsZero() && m.fetch != (attest.Measurement{}) {
		m.askedAt, m.standbyAt = w.now, w.now.Add(max(m.roomAt.Sub(w.now), 0)+w.down)
	}
	f, up := w.flaws[m.running], w.now.Sub(m.upAt)
	asked := up >= 0 && w.fleet.Seats[i].State == manifest.Live
	if f != "" {
		w.tried[i] = true
	}
	switch {
	case f == hangsMachine && up > -w.down/2, f == hangsAtQuestion && asked:
		m.dead = true
	case (f == exitsAtStart || m.broken || m.allergy == m.running && m.allergy != attest.Measurement{}) && up > -w.down/2:
		m.upAt, m.crashes = w.now.Add(w.down), m.crashes+1
	case m.frailty == m.running && m.frailty != attest.Measurement{} && up >= 3*time.Second:
		m.upAt, m.crashes = w.now.Add(w.down), m.crashes+1
	case f == diesAtQuestion && asked, m.lasts > 0 && up >= m.lasts:
		m.upAt, m.crashes = w.now.Add(w.down), 1
	}
}

func (w *world) talk() {
	load := w.demand * float64(len(w.machines)) / float64(max(w.fleet.Count(manifest.Live), 1))
	for i := range w.machines {
		m, seat := &w.machines[i], attest.Seat(i)
		if m.dead || m.mute || w.deaf {
			continue
		}
		run, fetch := cmp.Or(w.logged, w.fleet).Duty(seat)
		m.ordered, m.fetch = w.fleet.Measurement(run), w.fleet.Measurement(fetch)
		h := api.SeatHealth{Seat: seat, Running: m.running, Ready: w.ready(m), Crashes: m.crashes, Fetching: w.fetching(m), Finishing: !m.stopsAt.IsZero()}
		if h.Doubted = m.doubted; w.now.Before(m.standbyAt) {
			h.Standby, h.RoomWait = api.Loading, uint32(min(w.now.Sub(m.askedAt), max(m.roomAt.Sub(m.askedAt), 0))/time.Second)
		} else if !m.standbyAt.IsZero() {
			h.Standby = api.Loaded
		}
		if h == m.told && w.now.Sub(m.toldAt) < health.Interval(len(w.machines)) {
			continue
		}
		m.told, m.toldAt = h, w.now
		if w.fleet.Seats[i].State == manifest.Live {
			h.Load, h.Slots = load, w.slots
		} else if m.open > 0 {
			h.Load, h.Slots, h.Abandoned = float64(m.open)/64, 64, m.abandoned
		}
		from := health.Platform{Name: fmt.Sprint(i), Serves: func(s uint32) bool { return s == uint32(i) }}
		w.table.Heartbeat(w.clock(), from, api.Heartbeat{Zone: "abc"[m.zone : m.zone+1], Seats: []api.SeatHealth{h}})
	}
	for g, gw := range w.gateways {
		var reached []attest.Seat
		for i := range w.machines {
			m := w.machines[i]
			m.dead = m.dead && w.now.Sub(m.silentAt) >= noticeTime+w.lag
			if reaches := w.serves(&m) && !gw.blind[m.zone]; reaches != gw.lies {
				reached = append(reached, attest.Seat(i))
			}
		}
		if !gw.dead && !w.deaf {
			w.table.Report(w.clock(), health.Gateway{Name: fmt.Sprint(g), Zone: cmp.Or(gw.zone, fmt.Sprint(g%3)), OnlyZone: gw.onlyZone}, api.Report{Reached: manifest.NewRoster(reached...)})
		}
	}
}

func (w *world) step() {
	w.t.Helper()
	w.now = w.now.Add(w.tick)
	for i := range w.machines {
		w.runMachine(i)
	}
	w.talk()
	if w.logged != nil && w.now.Before(w.witnessesBack) {
		return
	}
	before, manifests := w.fleet.Clone(), w.manifests
	w.picture = w.table.Judge(w.clock(), w.fleet.Listed())
	w.fleet.Step(w.clock(), w.picture, w.limits)
	w.check(before)
	w.logged = nil
	if w.manifests > manifests && w.now.Before(w.witnessesBack) {
		w.logged = before
	}
}

func (w *world) check(before *Fleet) {
	w.t.Helper()
	w.servingSince = append(w.servingSince, make([]time.Time, len(w.fleet.Seats)-len(w.servingSince))...)
	serving, withdrawn, changed := 0, 0, false
	for i, s := range w.fleet.Seats {
		was, m := before.Seats[i], &w.machines[i]
		if w.serves(m) && w.hasRoute(m) {
			m.reachedAt = w.now
		}
		shunned := !w.routed(m) && w.now.Sub(m.reachedAt) >= unreachedTime
		if !w.serves(m) || shunned || m.running != w.fleet.Measurement(was.Release) {
			w.servingSince[i] = w.now
		}
		allowed := w.fleet.Usable(was.Release) && w.fleet.InRoster(i)
		sound := allowed && w.now.Sub(w.servingSince[i]) > 2*time.Second
		switch left := s.State == manifest.Out && was.State != manifest.Out; {
		case s.State != manifest.Out && (!w.fleet.Usable(s.Release) || !w.fleet.InRoster(i)):
			w.t.Fatalf("seat %d is %v, and is not approved", i, s.State)
		case s.State != manifest.Out && was.State != manifest.Out && s.Release != was.Release && sound && !w.picture.Seat(i).Down():
			w.t.Fatalf("seat %d changed release while it served", i)
		case s.State == manifest.Draining && was.State != manifest.Draining:
			w.drainingSince[i] = w.now
		case left && !allowed:
			withdrawn++
		case left && sound && w.picture.Seat(i).Down():
			w.wronged++
		case left && sound && (was.State == manifest.Live || w.now.Sub(w.drainingSince[i]) < w.limits.Drain):
			w.undrained++
		}
		if s.State != manifest.Out && w.serves(m) {
			serving++
		}
		changed = changed || s.State != was.State || s.State != manifest.Out && s.Release != was.Release
	}
	live := w.fleet.Count(manifest.Live)
	if live < min(w.limits.Floor, before.Count(manifest.Live)-withdrawn) {
		w.t.Fatalf("%d live seats breach the floor of %d", live, w.limits.Floor)
	}
	if changed {
		w.manifests++
	}
	w.leastServing, w.leastLive = min(w.leastServing, serving), min(w.leastLive, live)
}

func (w *world) run(d time.Duration) {
	w.t.Helper()
	for range d / w.tick {
		w.step()
	}
}

// until runs until done is true, and returns how long that took.
func (w *world) until(what string, done func() bool) time.Duration {
	w.t.Helper()
	began := w.now
	for !done() {
		if w.now.Sub(began) > time.Hour {
			w.t.Fatalf("after an hour, not yet: %s. %+v, held back: %q", what, w.fleet.Progress(), w.holdup())
		}
		w.step()
	}
	return w.now.Sub(began)
}

func (w *world) holdup() string { return w.fleet.Holdup(w.clock(), w.picture, w.limits) }

func (w *world) rollout(order api.Rollout) {
	w.t.Helper()
	if err := w.fleet.StartRollout(order, w.clock(), w.picture, w.limits); err != nil {
		w.t.Fatalf("%v", err)
	}
}

// await runs until the rollout ends, and returns how long that took.
func (w *world) await(want api.Phase) time.Duration {
	w.t.Helper()
	took := w.until("the rollout ends", func() bool { return !w.fleet.Rollout.active() })
	if p := w.fleet.Progress(); p.Phase != want {
		w.t.Fatalf("the rollout is %+v, want %s", p, want)
	}
	return took
}

// setZone takes a zone's machines and gateway away, or brings them back.
func (w *world) setZone(zone int, dead bool) {
	for i, m := range w.machines {
		if m.zone == zone {
			w.machines[i].dead = dead
		}
	}
	if zone < len(w.gateways) {
		w.gateways[zone].dead = dead
	}
}

func (w *world) live() int { return w.fleet.Count(manifest.Live) }

func (w *world) wantLive(n int) {
	w.t.Helper()
	if w.live() != n {
		w.t.Fatalf("%d seats are live, want %d", w.live(), n)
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

// wantAllOn checks that every seat serves a release, and that none was hurried or wronged on the way.
func (w *world) wantAllOn(m attest.Measurement) {
	w.t.Helper()
	if w.liveOn(m) != len(w.machines) || w.undrained+w.wronged > 0 {
		w.t.Fatalf("%d of %d seats are on %.1s; %d left undrained, and %d were wrongly evicted", w.liveOn(m), len(w.machines), m[:], w.undrained, w.wronged)
	}
}
