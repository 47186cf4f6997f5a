package relay

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/server/hop"
)

// A simFleet is relays and gateways in three zones, on a simulated clock. Each gateway is a queue,
// whose wait also grows as it nears its capacity. Relays hear of it late, and through noise.
type simFleet struct {
	r        *rand.Rand
	now      time.Time
	relays   []*simRelay
	gateways []simGateway
}

type simGateway struct {
	capacity float64 // requests a second
	detour   time.Duration
	loss     float64 // the share of trips that need a packet sent again
	load     float64
	backlog  float64
}

type simRelay struct {
	spill
	rate       float64
	place      Place
	all, homes []*gateway
	answered   []time.Time // when the ping to each gateway comes back
	took       []time.Duration
	at         [parts]int // each part's gateway
	used       []int      // parts, by gateway
	moved      int
}

// count notes where a part is now.
func (r *simRelay) count(part int) {
	home, was := r.homes[r.place.home(part, len(r.homes))], r.at[part]
	now := cmp.Or(r.away[part].Load(), home)
	if r.all[was] == now {
		return
	}
	if r.all[was] == home {
		r.moved++
	} else if now == home {
		r.moved--
	}
	r.at[part] = slices.Index(r.all, now)
	r.used[was]--
	r.used[r.at[part]]++
}

func newSimFleet(relays, gateways int, rate func(relay int) float64, capacity func(gateway int) float64) *simFleet {
	f := &simFleet{r: rand.New(rand.NewPCG(1, 2)), now: time.Unix(1, 0)}
	for g := range gateways {
		f.gateways = append(f.gateways, simGateway{capacity: capacity(g)})
	}
	for i := range relays {
		r := &simRelay{rate: rate(i), place: Place{i / 3, relays / 3}, answered: make([]time.Time, gateways), took: make([]time.Duration, gateways)}
		for g := range gateways {
			if r.all = append(r.all, &gateway{local: g%3 == i%3}); r.all[g].local {
				r.homes = append(r.homes, r.all[g])
			}
		}
		r.used = make([]int, gateways)
		for part := range parts {
			r.at[part] = slices.Index(r.all, r.homes[r.place.home(part, len(r.homes))])
			r.used[r.at[part]]++
		}
		f.relays = append(f.relays, r)
	}
	return f
}

func (g simGateway) wait() time.Duration {
	near := min(g.load/g.capacity, 0.97)
	return g.detour + time.Duration((g.backlog/g.capacity+0.0005/(1-near))*float64(time.Second))
}

// A simResult is what requests met over some time.
type simResult struct {
	p99, worst time.Duration
	spilled    float64   // the mean share
	abroad     float64   // likewise
	links      float64   // the mean that a relay used
	low, high  []float64 // each gateway's load
}

func (f *simFleet) run(d time.Duration) (res simResult) {
	res.low, res.high = slices.Repeat([]float64{math.Inf(1)}, len(f.gateways)), make([]float64, len(f.gateways))
	var waits []time.Duration
	ticks := int(d / spillTick)
	each := 1 / float64(ticks*len(f.relays))
	for range ticks {
		f.now = f.now.Add(spillTick)
		loads := make([]float64, len(f.gateways))
		for _, r := range f.relays {
			for g, n := range r.used {
				loads[g] += r.rate * float64(n) / parts
				if f.ping(r, g, n > 0); n > 0 {
					res.links += each
				}
				if !r.all[g].local {
					res.abroad += each * float64(n) / parts
				}
			}
			part := r.next
			r.step(f.r, r.place, r.all, r.homes)
			for range turns {
				part = (part + stride) % parts
				r.count(part)
			}
			res.spilled += each * float64(r.moved) / parts
		}
		for i, load := range loads {
			g := &f.gateways[i]
			g.load, g.backlog = load, max(g.backlog+(load-g.capacity)*spillTick.Seconds(), 0)
			res.low[i], res.high[i] = min(res.low[i], load), max(res.high[i], load)
			waits = append(waits, slices.Repeat([]time.Duration{g.wait()}, int(load/50))...)
		}
	}
	slices.Sort(waits)
	res.p99, res.worst = waits[len(waits)*99/100], waits[len(waits)-1]
	return res
}

func (f *simFleet) ping(r *simRelay, g int, inUse bool) {
	if f.now.Before(r.answered[g]) {
		return
	}
	if r.took[g] > 0 {
		r.all[g].trip.observe(r.took[g], f.now)
	}
	if r.took[g] = 0; inUse || f.r.IntN(10) == 0 {
		r.took[g] = time.Duration(float64(f.gateways[g].wait()) * (0.5 + f.r.ExpFloat64()/2))
		if f.r.Float64() < f.gateways[g].loss {
			r.took[g] += 25 * time.Millisecond
		}
		if !r.all[g].local {
			r.took[g] += time.Millisecond
		}
		r.answered[g] = f.now.Add(r.took[g])
	}
}

func all(v float64) func(int) float64 { return func(int) float64 { return v } }

func TestRelaysKeepToTheirSlicesWhileAllIsWell(t *testing.T) {
	t.Parallel()
	f := newSimFleet(42, 12, all(1000), all(5000))
	if res := f.run(20 * time.Second); res.spilled > 0.002 {
		t.Errorf("%.4f of requests left their slices", res.spilled)
	}
}

func TestRelaysLeaveASlowGatewayForItsZoneAndComeBack(t *testing.T) {
	t.Parallel()
	f := newSimFleet(42, 12, all(1000), all(7000))
	f.run(2 * time.Second)
	f.gateways[4].detour = 80 * time.Millisecond
	f.run(5 * time.Second)
	if res := f.run(5 * time.Second); res.high[4] > 50 || res.abroad > 0.02 || res.spilled > 0.1 {
		t.Errorf("while it is slow: %+v", res)
	}
	f.gateways[4].detour = 0
	f.run(40 * time.Second)
	if res := f.run(time.Second); res.spilled > 0.001 {
		t.Errorf("afterwards: %+v", res)
	}
}

func TestRelaysLeaveALinkThatLosesPackets(t *testing.T) {
	t.Parallel()
	f := newSimFleet(42, 12, all(1000), all(7000))
	f.gateways[4].loss = 0.15
	f.run(20 * time.Second)
	if res := f.run(10 * time.Second); res.high[4] > 700 {
		t.Errorf("%+v", res)
	}
}

func TestRelaysLeaveAZoneThatIsShort(t *testing.T) {
	t.Parallel()
	f := newSimFleet(42, 12, all(1000), func(g int) float64 { return []float64{2500, 6000, 6000}[g%3] })
	f.run(5 * time.Second)
	if res := f.run(20 * time.Second); res.p99 > 30*time.Millisecond || res.abroad > 0.2 {
		t.Errorf("%+v", res)
	}
}

// Relays and gateways both differ, so that by slices alone some gateways would get half as much again as they can do.
func TestAnUnevenFleetSettles(t *testing.T) {
	t.Parallel()
	f := newSimFleet(84, 24, func(r int) float64 { return []float64{1100, 950, 750, 250}[r/21] }, func(g int) float64 { return []float64{2400, 4800}[g%2] })
	first, res := f.run(30*time.Second), f.run(20*time.Second)
	if first.worst > 500*time.Millisecond || res.p99 > 30*time.Millisecond {
		t.Errorf("the worst wait was %v at first, and then the p99 %v", first.worst, res.p99)
	}
	for g, gateway := range f.gateways {
		if swing := (res.high[g] - res.low[g]) / gateway.capacity; swing > 0.25 {
			t.Errorf("gateway %d's load swings from %.0f to %.0f", g, res.low[g], res.high[g])
		}
	}
	t.Logf("%v %+v", first.worst, res)
}

func TestRelaysDoNotRushAtTheOneQuickGateway(t *testing.T) {
	t.Parallel()
	f := newSimFleet(84, 24, all(1000), all(7000))
	for g := range f.gateways[1:] {
		f.gateways[1+g].detour = 40 * time.Millisecond
	}
	first, res := f.run(20*time.Second), f.run(20*time.Second)
	if first.worst > 150*time.Millisecond || res.worst > 70*time.Millisecond || res.low[0] < 5000 {
		t.Errorf("the worst wait was %v at first, and then %+v", first.worst, res)
	}
	t.Logf("%v %+v", first.worst, res)
}

func TestOnePauseMovesNextToNothing(t *testing.T) {
	t.Parallel()
	f := newSimFleet(3, 3, all(1000), all(5000))
	f.run(time.Second)
	r := f.relays[0]
	r.homes[0].trip.observe(time.Second, f.now.Add(spillTick))
	if res := f.run(time.Second); res.spilled > 0.005 {
		t.Errorf("%.4f of requests left their slices", res.spilled)
	}
}

func TestPartsStayAwayFromAGatewayThatComesAndGoes(t *testing.T) {
	near, far := refusingGateway(t), refusingGateway(t)
	near.local = true
	gs := &gateways{all: []*gateway{near, far}, local: 1, place: Place{Of: 1}}
	r, now := rand.New(rand.NewPCG(1, 2)), time.Unix(1, 0)
	run := func(d time.Duration) {
		for range d / spillTick {
			now = now.Add(spillTick)
			near.trip.observe(100*time.Millisecond, now)
			far.trip.observe(time.Millisecond, now)
			gs.rebalance(r, now)
		}
	}
	run(5 * time.Second)
	near.lanes[1].Load().fitness.Store(uint32(hop.Stalled))
	run(500 * time.Millisecond)
	if share := gs.spill.share(); share < 0.95 {
		t.Errorf("only %.2f of the parts are still away", share)
	}
}

func TestPartsLeaveOnlySlowlyForAGatewayThatIsNearlyFull(t *testing.T) {
	awayAfter := func(ticks int, reach hop.Reach) float64 {
		home, other, l := &gateway{local: true}, &gateway{local: true}, new(lane)
		l.reach.Store(uint32(reach))
		other.lanes[1].Store(l)
		home.trip.mean.Store(int64(200 * time.Millisecond))
		home.trip.lagging.Store(int64(200 * time.Millisecond))
		s, r := new(spill), rand.New(rand.NewPCG(1, 2))
		for range ticks {
			s.step(r, Place{Of: 1}, []*gateway{home, other}, []*gateway{home})
		}
		return s.share()
	}
	const second = int(time.Second / spillTick)
	usual, wary, later := awayAfter(second, 0), awayAfter(second, hop.NearlyFull), awayAfter(60*second, hop.NearlyFull)
	if usual < 0.5 || wary > 0.1 || later < 0.8 {
		t.Errorf("in a second %.2f of the parts left, and for a gateway that is nearly full %.2f, or %.2f in a minute", usual, wary, later)
	}
}
