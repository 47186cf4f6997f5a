package world_test

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"larchmere.example/blindlot"
	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/operator/controller/health"
	"larchmere.example/blindlot/internal/operator/controller/plan"
	"larchmere.example/blindlot/internal/phone/call"
	"larchmere.example/blindlot/internal/testkit/known"
	"larchmere.example/blindlot/internal/testkit/world"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/manifest"
)

var (
	coldPhones    = flag.Int("cold-phones", 30, "phones that ask through a cold start")
	coldSeats     = flag.Int("cold-seats", 8, "seats in that fleet")
	coldRepeats   = flag.Float64("cold-repeats", 0.25, "the share of their failed questions that users ask again")
	coldNodesOnly = flag.Bool("cold-nodes-only", false, "leaves the relays, the gateways and the controller running")
	coldSeed      = flag.Uint64("cold-seed", 1, "decides when those phones ask, and in which order the seats start")
)

// The story of a cold start, from its beginning. A node serves once its platform has started and its model has loaded.
const (
	powerFails     = 20 * time.Second
	powerReturns   = powerFails + 20*time.Second
	platformsStart = 66 * time.Second
	modelLoads     = 30 * time.Second
	allServe       = powerReturns + platformsStart + modelLoads
	backToNormal   = allServe + 10*time.Second
	storyEnds      = backToNormal + 10*time.Second
	// A phone asks again after askEvery, on average.
	askEvery = 20 * time.Second
)

// A controller runs the real health table and planner, on what platforms and gateways would report, and logs their manifests.
type controller struct {
	world *world.World
	fleet *plan.Fleet
	table *health.Table
}

// newController returns one that has long seen every seat serve.
func newController(w *world.World, seats int) *controller {
	c := &controller{world: w, fleet: &plan.Fleet{Seats: make([]plan.Seat, seats)}, table: health.New(time.Now())}
	c.fleet.Publish(plan.Release{Measurement: w.Log.Manifest().Releases[0]})
	for i := range c.fleet.Seats {
		c.fleet.Seats[i].State = manifest.Live
	}
	return c
}

// step takes the seats whose platforms run, and those whose nodes serve.
func (c *controller) step(running, serving []attest.Seat) {
	now, beat := time.Now(), api.Heartbeat{Zone: "a"}
	for _, seat := range running {
		beat.Seats = append(beat.Seats, api.SeatHealth{Seat: seat, Running: c.fleet.Releases[0].Measurement, Ready: slices.Contains(serving, seat)})
	}
	c.table.Heartbeat(now, health.Platform{}, beat)
	for _, g := range c.world.Gateways {
		c.table.Report(now, health.Gateway{Name: g.Name, Zone: g.Name}, api.Report{Reached: manifest.NewRoster(serving...)})
	}
	before := c.fleet.Listed()
	c.fleet.Step(now, c.table.Judge(now, before), plan.Limits{Floor: (3*len(before) + 4) / 5, Drain: 28 * time.Second})
	if !slices.Equal(before, c.fleet.Listed()) {
		c.world.Log.Update(c.fleet.Describe)
	}
}

// playColdStart cuts the power of every node and of the given servers, and returns when the story ends.
// If there are such servers, the controller is down with them.
func playColdStart(w *world.World, dice *rand.Rand, servers []*world.Server) {
	const step = 250 * time.Millisecond
	seats := manifest.FirstSeats(*coldSeats).Seats()
	dice.Shuffle(len(seats), func(i, j int) { seats[i], seats[j] = seats[j], seats[i] })
	startedBy := func(at time.Duration) []attest.Seat {
		if at < powerReturns {
			return nil
		}
		return seats[:min(len(seats), 1+int(time.Duration(len(seats)-1)*(at-powerReturns)/platformsStart))]
	}
	c, running, serving := newController(w, len(seats)), seats, seats
	for at := time.Duration(0); at < storyEnds; at += step {
		switch at {
		case powerFails:
			for _, seat := range seats {
				w.Node(seat).Crash()
			}
			for _, s := range servers {
				s.Crash()
				c.table = nil
			}
			serving = nil
		case powerReturns:
			for _, s := range servers {
				s.Start()
				c.table = health.New(time.Now())
			}
		}
		if at >= powerFails {
			loaded := startedBy(at - modelLoads)
			for _, seat := range loaded[len(serving):] {
				w.Node(seat).Start()
			}
			running, serving = startedBy(at), loaded
		}
		if c.table != nil {
			c.step(running, serving)
		}
		time.Sleep(step)
	}
}

// askThroughColdStart is one phone's part in the story.
// It checks that no question is drawn a second seat for free, and returns how many redraws the phone paid.
func askThroughColdStart(t *testing.T, w *world.World, name string, dice *rand.Rand) (paid int) {
	var seats []uint32 // that the present words have had
	c := newWatchedClient(t, w, name, &call.Watcher{Draw: func(_ context.Context, d call.Draw) {
		if d.Kind == call.Paid {
			paid++
		} else if len(seats) > 0 && d.Seat != seats[len(seats)-1] {
			t.Errorf("%s went from seats %v to %d for free", name, seats, d.Seat)
		}
		seats = append(seats, d.Seat)
	}})
	start, words := time.Now(), 0
	time.Sleep(time.Duration(dice.Int64N(int64(askEvery))))
	for at := time.Since(start); at < storyEnds; at = time.Since(start) {
		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
		_, err := c.Ask(ctx, fmt.Append(nil, words))
		cancel()
		if err != nil && at > backToNormal || blindlot.CodeOf(err) == blindlot.SteeringSuspected {
			t.Errorf("%s, at %v: %v", name, at, err)
		}
		if repeats := dice.Float64() < *coldRepeats; err == nil || !repeats {
			words, seats = words+1, nil
		}
		time.Sleep(min(time.Duration(dice.ExpFloat64()*float64(askEvery)), storyEnds-time.Since(start)))
	}
	if status, err := c.Status(); err != nil || status.Redraws != 4-paid {
		t.Errorf("%s paid %d redraws, and has %d: %v", name, paid, status.Redraws, err)
	}
	return paid
}

// redrawsInAColdStart plays the story, and counts the phones by the redraws that they paid.
func redrawsInAColdStart(t *testing.T) map[int]int {
	paid := make([]int, *coldPhones)
	world.TokenKey()
	synctest.Test(t, func(t *testing.T) {
		w := world.New(t, world.Config{Seed: *coldSeed, Relays: 2, Gateways: 2, Seats: *coldSeats})
		var phones sync.WaitGroup
		for i := range paid {
			dice := rand.New(rand.NewPCG(*coldSeed, uint64(i+1)))
			phones.Go(func() { paid[i] = askThroughColdStart(t, w, fmt.Sprint("phone", i), dice) })
		}
		servers := slices.Concat(w.Gateways, w.Relays)
		if *coldNodesOnly {
			servers = nil
		}
		playColdStart(w, rand.New(rand.NewPCG(*coldSeed, 0)), servers)
		phones.Wait()
	})
	counts := map[int]int{}
	for _, n := range paid {
		counts[n]++
	}
	return counts
}

func TestASlowColdStartLeavesHalfOfThePhonesAllRedrawsAndNineInTenHalf(t *testing.T) {
	t.Parallel()
	if counts := redrawsInAColdStart(t); 10*(counts[0]+counts[1]+counts[2]) < 9**coldPhones || 2*counts[0] < *coldPhones {
		t.Errorf("phones, by the redraws that they paid: %v", counts)
	}
}

// In every cold start, nine phones in ten should keep all their redraws. No seed decides the draws, so some plays meet that by chance.
func TestKnownIssueASlowColdStartCostsOverOnePhoneInTenARedraw(t *testing.T) {
	t.Parallel()
	kept := *coldPhones
	for plays := 0; plays < 20 && 10*kept >= 9**coldPhones; plays++ {
		kept = redrawsInAColdStart(t)[0]
	}
	known.Issue(t, 10*kept < 9**coldPhones, "%d of %d phones kept all their redraws", kept, *coldPhones)
}
