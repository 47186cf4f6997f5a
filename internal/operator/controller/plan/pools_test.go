package plan

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/operator/controller/health"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/drafting"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/manifest/amend"
	"larchmere.example/blindlot/internal/verify/pool"
)

// A pooled world has 30 seats in the pool "large", on release A, and 10 in "small", on release C.
// Its machines take two seconds to start any release but the bad one.
type pooled struct {
	t        *testing.T
	fleet    *Fleet
	manifest *manifest.Manifest
	history  History
	table    *health.Table
	picture  *health.Picture
	now      time.Time
	nodes    [150]api.SeatHealth
	upAt     [150]time.Time
	dead     manifest.Roster
	bad      attest.Measurement
	cut      bool // gateways reach no seat
	// unreached seats run, and no gateway reaches them.
	unreached manifest.Roster
	least     [3]int // live seats of each pool
	// earlierLog has an earlier release write the manifests.
	earlierLog bool
	excused    int // times that scale found a seat restarting before its drain was over
}

func seatsFrom(first, end int) manifest.Roster {
	return manifest.FirstSeats(end).Without(manifest.FirstSeats(first))
}

func newPooled(t *testing.T) *pooled {
	w := &pooled{t: t, fleet: &Fleet{Seats: make([]Seat, 40)}, manifest: new(manifest.Manifest), now: time.Unix(1_800_000_000, 0)}
	for _, m := range []attest.Measurement{releaseC, releaseA, releaseB, releaseD} {
		w.fleet.Publish(Release{Measurement: m})
		w.history.Release(Release{Measurement: m})
	}
	w.approve(func(t *pool.Table) {
		t.Pools = pool.List{
			{Name: "large", Models: []string{"a"}, Roster: seatsFrom(0, 30), Releases: []attest.Measurement{releaseA}, LeastLive: 1},
			{Name: "small", Models: []string{"b"}, Roster: seatsFrom(30, 40), Releases: []attest.Measurement{releaseC}, LeastLive: 1},
		}
	})
	w.elect()
	w.run(10 * time.Second)
	w.want(0, releaseA, 30)
	w.want(1, releaseC, 10)
	w.approve(func(t *pool.Table) {
		t.Pools[0].Releases, t.Pools[1].Releases = []attest.Measurement{releaseA, releaseB}, []attest.Measurement{releaseC, releaseD}
	})
	w.least = [3]int{30, 10}
	return w
}

func (w *pooled) check(err error) {
	w.t.Helper()
	if err != nil {
		w.t.Fatal(err)
	}
}

func (w *pooled) approve(change func(*pool.Table)) {
	table, _ := pool.TableOf(w.manifest.Approval)
	change(&table)
	w.manifest.Approval = drafting.NextApproval(w.manifest.Approval, w.now.AddDate(0, 0, 90))
	w.check(errors.Join(drafting.FillPools(table, w.manifest.Approval), w.fleet.Approve(w.manifest, 1)))
}

// elect starts a new leader from the stored form of the fleet.
func (w *pooled) elect() {
	data, _ := json.Marshal(w.fleet)
	w.fleet = new(Fleet)
	w.check(errors.Join(json.Unmarshal(data, w.fleet), w.fleet.Validate(), w.fleet.Approve(w.manifest, 1)))
	w.fleet.Resume(w.now)
	w.table = health.New(w.now)
	w.picture = w.table.JudgePools(w.now, w.fleet.Listed(), w.fleet.Members())
}

func limitsOf(part Part) Limits {
	return Limits{Floor: part.Pool.Floor(), Drain: 6 * time.Second, Restart: 20 * time.Second, Prove: 2 * time.Second}
}

func (w *pooled) run(d time.Duration) {
	for end := w.now.Add(d); w.now.Before(end); w.now = w.now.Add(2 * tick) {
		var reached []attest.Seat
		for _, seat := range seatsFrom(0, len(w.fleet.Seats)).Without(w.dead).Seats() {
			node := &w.nodes[seat]
			if run, _ := w.fleet.Duty(seat); w.fleet.Measurement(run) != node.Running {
				node.Running, w.upAt[seat] = w.fleet.Measurement(run), w.now.Add(2*time.Second)
			}
			node.Seat, node.Ready = seat, node.Running != attest.Measurement{} && node.Running != w.bad && w.now.After(w.upAt[seat])
			w.table.Heartbeat(w.now, health.Platform{Name: fmt.Sprint(seat)}, api.Heartbeat{Zone: fmt.Sprint(seat % 3), Seats: []api.SeatHealth{*node}})
			if node.Ready && !w.cut && !w.unreached.Has(seat) {
				reached = append(reached, seat)
			}
		}
		for _, name := range []string{"0", "1", "2"} {
			w.table.Report(w.now, health.Gateway{Name: name, Zone: name}, api.Report{Reached: manifest.NewRoster(reached...)})
		}
		w.picture = w.table.JudgePools(w.now, w.fleet.Listed(), w.fleet.Members())
		w.fleet.Date = w.now
		w.fleet.GiveFirstReleases()
		for part := range w.fleet.Each() {
			part.Step(w.now, part.Picture(w.picture), limitsOf(part))
		}
		w.fleet.RestSlowSeats(w.now, w.picture)
		w.manifest = amend.Clone(w.manifest)
		if w.fleet.Describe(w.manifest); w.earlierLog {
			writeAsEarlierRelease(w.manifest, w.fleet)
		}
		w.history.Manifest(0, w.manifest)
		w.checkRests()
		for i, p := range w.fleet.Approved() {
			w.least[i] = min(w.least[i], p.Live(w.manifest))
		}
	}
}

func (w *pooled) roll(name string, order api.Rollout) {
	for part := range w.fleet.Each() {
		if part.Pool.Name == name {
			w.check(part.StartRollout(order, w.now, part.Picture(w.picture), limitsOf(part)))
		}
	}
}

// want fails unless phones would find so many seats of a pool live on a release.
func (w *pooled) want(place int, release attest.Measurement, live int) {
	w.t.Helper()
	p := w.fleet.Approved()[place]
	if p.Releases = []attest.Measurement{release}; p.Live(w.manifest) != live {
		w.t.Fatalf("pool %s has %d seats live on %.2s, want %d: %+v", p.Name, p.Live(w.manifest), release, live, w.fleet.Parts()[place].Progress())
	}
}

func TestOnePoolsRolloutHaltsWhileAnothersFinishes(t *testing.T) {
	w := newPooled(t)
	w.bad = releaseB
	w.roll("large", api.Rollout{Release: releaseB})
	w.roll("small", api.Rollout{Release: releaseD, Except: []attest.Seat{2, 33}})
	w.run(8 * time.Second)
	w.elect()
	w.run(2 * time.Minute)
	w.want(0, releaseA, 30)
	w.want(1, releaseD, 9)
	large, small := w.fleet.Parts()[0].Progress(), w.fleet.Parts()[1].Progress()
	if _, kept := w.manifest.Seat(33); large.Phase != api.Halted || small.Phase != api.Done || small.From != releaseC || kept != releaseC || w.least[1] < 6 {
		t.Errorf("the rollouts are %+v and %+v, and left %v live", large, small, w.least)
	}
}

func TestASmallPoolEvictsAndRollsOutWhileALargeOneIsDead(t *testing.T) {
	w := newPooled(t)
	w.dead = seatsFrom(0, 30)
	w.run(10 * time.Second)
	w.dead = seatsFrom(0, 31)
	w.run(time.Second)
	w.want(1, releaseC, 9)
	w.roll("small", api.Rollout{Release: releaseD})
	w.run(2 * time.Minute)
	w.want(1, releaseD, 9)
}

func TestNewSeatsRunTheReleaseOfThePoolThatTheyAreFor(t *testing.T) {
	w := newPooled(t)
	order := api.SeatOrder{Action: api.Add, Seats: []attest.Seat{40, 41}}
	if err := w.fleet.Clone().OrderSeats(order, w.picture); err == nil {
		t.Error("seats were added to no pool")
	}
	order.Pool = "small"
	w.check(w.fleet.OrderSeats(order, w.picture))
	w.elect()
	w.run(10 * time.Second)
	if w.want(1, releaseC, 10); w.nodes[41].Running != releaseC {
		t.Errorf("a seat outside the roster runs %.2s", w.nodes[41].Running)
	}
	w.approve(func(t *pool.Table) { t.Pools[0].Roster, t.Pools[1].Roster = seatsFrom(0, 29), seatsFrom(29, 42) })
	w.run(10 * time.Second)
	w.want(0, releaseA, 29)
	w.want(1, releaseC, 13)
	if err := w.fleet.OrderSeats(api.SeatOrder{Action: api.Out, Seats: seatsFrom(28, 36).Seats()}, w.picture); !strings.Contains(fmt.Sprint(err), `pool "small"`) {
		t.Errorf("taking a pool under its floor gave %v", err)
	}
}

func TestEachPoolsRolloutOutlivesTheLogsDisks(t *testing.T) {
	for _, earlier := range []bool{false, true} {
		w := newPooled(t)
		w.earlierLog = earlier
		w.roll("small", api.Rollout{Release: releaseD, Except: []attest.Seat{33}})
		w.run(time.Second)
		w.fleet, _ = w.history.Recover()
		w.elect()
		w.run(2 * time.Minute)
		w.want(0, releaseA, 30)
		w.want(1, releaseD, 9)
	}
}

func TestARestoredRolloutGoesOnWhateverTheOtherPoolsHaveDone(t *testing.T) {
	for _, otherRolled := range []bool{false, true} {
		w := newPooled(t)
		if otherRolled {
			w.roll("small", api.Rollout{Release: releaseD})
			w.run(10 * time.Minute)
		}
		w.roll(w.fleet.Approved()[0].Name, api.Rollout{Release: releaseB})
		w.run(time.Second)
		w.fleet, _ = w.history.Recover()
		w.elect()
		w.run(5 * time.Minute)
		w.want(0, releaseB, 30)
	}
}

func TestARestoreLeavesTheFirstHalfOfARolloutInHalves(t *testing.T) {
	w := newPooled(t)
	w.roll("small", api.Rollout{Release: releaseD, Except: seatsFrom(34, 40).Seats()})
	w.run(2 * time.Minute)
	w.want(1, releaseD, 4)
	w.roll("small", api.Rollout{Release: releaseD, Except: seatsFrom(30, 34).Seats()})
	w.run(time.Second)
	w.fleet, _ = w.history.Recover()
	w.elect()
	w.run(5 * time.Minute)
	w.want(1, releaseD, 10)
}

func TestSeatsGetTheReleaseOfANewPoolThatHasHadNoRollout(t *testing.T) {
	for _, restored := range []bool{false, true} {
		w := newPooled(t)
		w.approve(func(t *pool.Table) {
			t.Pools[0].Roster, t.Pools[1].Roster = seatsFrom(0, 32), seatsFrom(32, 40)
			t.Pools[0].Releases = append(slices.Clone(t.Pools[0].Releases), releaseC)
		})
		if w.run(time.Second); restored {
			w.fleet, _ = w.history.Recover()
			w.elect()
		}
		w.run(2 * time.Minute)
		w.want(0, releaseA, 32)
	}
}

func TestSeatsGetTheReleaseOfThePoolThatIsMadeForThem(t *testing.T) {
	w := newPooled(t)
	w.approve(func(t *pool.Table) {
		t.Pools[0].Roster = seatsFrom(0, 24)
		t.Pools = append(t.Pools, pool.Pool{Name: "trial", Models: []string{"c"}, Roster: seatsFrom(24, 30), Releases: []attest.Measurement{releaseA, releaseB}, LeastLive: 1})
	})
	w.run(2 * time.Minute)
	w.want(2, releaseB, 6)
	w.want(0, releaseA, 24)
}

func TestHeldSeatsThatNoGatewayReachesHoldUpNoRollout(t *testing.T) {
	took := func(unreached manifest.Roster) time.Duration {
		w := newPooled(t)
		w.check(w.fleet.OrderSeats(api.SeatOrder{Action: api.Out, Seats: seatsFrom(20, 30).Seats(), Now: true}, w.picture))
		w.unreached = unreached
		w.run(10 * time.Second)
		began := w.now
		w.roll("large", api.Rollout{Release: releaseB})
		for w.fleet.Parts()[0].count(func(s Seat) bool { return s.Hold == "" && s.Move != moved }) > 0 && w.now.Sub(began) < time.Hour {
			w.run(time.Second)
		}
		return w.now.Sub(began)
	}
	if usual, cut := took(manifest.NewRoster()), took(seatsFrom(20, 30)); cut > usual || usual >= time.Hour {
		t.Errorf("the seats in service moved in %v, and in %v with every seat in reach", cut, usual)
	}
}

func TestARestoreKeepsThePoolOfASeatThatIsInNoRoster(t *testing.T) {
	w := newPooled(t)
	w.approve(func(t *pool.Table) { t.Pools[1].Roster = seatsFrom(30, 38) })
	w.run(time.Second)
	w.fleet, _ = w.history.Recover()
	w.elect()
	if w.run(10 * time.Second); w.nodes[39].Running != releaseC {
		t.Errorf("it runs %.1s", w.nodes[39].Running[:])
	}
}

func TestASeatThatHasLeftARosterCanBeAddedToAnotherPool(t *testing.T) {
	w := newPooled(t)
	w.approve(func(t *pool.Table) { t.Pools[0].Roster = seatsFrom(0, 29) })
	w.check(w.fleet.OrderSeats(api.SeatOrder{Action: api.Add, Pool: "small", Seats: []attest.Seat{29}}, w.picture))
	if w.run(10 * time.Second); w.nodes[29].Running != releaseC {
		t.Errorf("it runs %.1s", w.nodes[29].Running[:])
	}
}
