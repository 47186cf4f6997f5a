package capacity

import (
	"errors"
	"strconv"
	"time"

	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/operator/controller/health"
	"larchmere.example/blindlot/internal/operator/controller/plan"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/drafting"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/pool"
	"larchmere.example/blindlot/internal/wire/launch"
)

// testEvery is how often a node times its servers with a test question.
const testEvery = 10 * time.Second

var release = attest.Measurement{1}

// A controller is the real planner's resting of slow seats. It hears only what nodes have measured of themselves.
type controller struct {
	fleet  plan.Fleet
	health *health.Table
}

func newController(seats int, now time.Time) (*controller, error) {
	c := &controller{fleet: plan.Fleet{Seats: make([]plan.Seat, seats)}, health: health.New(now)}
	c.fleet.Publish(plan.Release{Measurement: release})
	for i := range c.fleet.Seats {
		c.fleet.Seats[i].State = manifest.Live
	}
	m := &manifest.Manifest{Approval: drafting.NextApproval(nil, now.AddDate(0, 0, 90))}
	pools := pool.List{{Name: "all", Models: []string{"any"}, Roster: manifest.FirstSeats(seats), Releases: []attest.Measurement{release}, LeastLive: 1}}
	return c, errors.Join(drafting.FillPools(pool.Table{Pools: pools}, m.Approval), c.fleet.Approve(m, 1))
}

// live has each platform and gateway report, and returns the seats that do not rest.
func (c *controller) live(now time.Time, seats []*seat) (live []*seat) {
	const zones = 3
	for i, s := range seats {
		all := slots * len(s.gpus)
		node := api.SeatHealth{Seat: attest.Seat(i), Running: release, Ready: true, Slots: all, Load: float64(s.open) / float64(all), Speed: s.speed}
		c.health.Heartbeat(now, health.Platform{Name: strconv.Itoa(i)}, api.Heartbeat{Zone: strconv.Itoa(i % zones), Seats: []api.SeatHealth{node}})
	}
	for zone := range zones {
		c.health.Report(now, health.Gateway{Name: strconv.Itoa(zone), Zone: strconv.Itoa(zone)}, api.Report{Reached: manifest.FirstSeats(len(seats))})
	}
	c.fleet.Date = now
	c.fleet.RestSlowSeats(now, c.health.JudgePools(now, c.fleet.Listed(), c.fleet.Members()))
	for i, s := range seats {
		if !c.fleet.Resting(attest.Seat(i)) {
			live = append(live, s)
		}
	}
	return live
}

// test notes what a seat's node would measure: the time of a step in which no prompt is read, on its slowest GPU.
func (s *seat) test() {
	s.speed = launch.Speed{}
	for n := range s.gpus {
		if g := &s.gpus[n]; duration(g.stepFor(0)) > s.speed.Token {
			s.speed = launch.Speed{Token: duration(g.stepFor(0)), Batch: g.context}
		}
	}
}
