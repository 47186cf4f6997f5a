package simulation

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"larchmere.example/blindlot/internal/testkit/viewtest"
	"larchmere.example/blindlot/internal/testkit/world"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/drafting"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/pool"
	"larchmere.example/blindlot/internal/verify/trustroot"
)

// A pool has poolSeats, of which nightSeats serve at night if it has shifts.
const poolSeats, nightSeats = 6, 3

var regionNames = []string{"eu", "us", "asia"}

// A condition is what a region's servers do.
type condition string

const (
	well            condition = "well"
	refusing        condition = "refusing connections"
	silent          condition = "silent"
	resetting       condition = "behind balancers that reset"
	overloaded      condition = "overloaded for long"
	noGateways      condition = "without gateways"
	onlyViews       condition = "without gateways, behind relays that give views"
	deadNodes       condition = "without nodes"
	issuersRefusing condition = "without issuers"
	issuersSilent   condition = "with silent issuers"
)

var faults = []condition{refusing, silent, resetting, overloaded, noGateways, deadNodes, issuersRefusing, issuersSilent}

func (c condition) lacksIssuers() bool { return c == issuersRefusing || c == issuersSilent }

func (c condition) givesViews() bool {
	return c == well || c == onlyViews || c == deadNodes || c.lacksIssuers()
}

// A fleet is the world around one phone.
type fleet struct {
	*viewtest.Fleet
	regions []string
	trip    time.Duration

	// mu guards the rest. The story holds it but while it waits, since the client's background work may run at any time.
	mu         sync.Mutex
	table      pool.Table
	conditions map[string]condition
	dead       map[uint32]bool // seats, whether or not the manifest lists them
	// slept is how far the wall clock is ahead of the phone's steady one, which stands still in a sleep.
	slept time.Duration
	// The phone has no signal, and the app's sign-in fails, until these times of the steady clock.
	noSignal, noSignIn time.Time
	signInHangs        bool            // until then, where it would otherwise fail at once
	contacted          map[string]bool // regions
	signed             map[string][]byte
}

func pick[T any](dice *rand.Rand, from ...T) T { return from[dice.IntN(len(from))] }

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// newFleet serves "chat" in most of up to three regions, and "vision" in some.
func newFleet(dice *rand.Rand) *fleet {
	f := &fleet{
		regions: regionNames[:pick(dice, 1, 2, 2, 2, 3, 3)], trip: pick[time.Duration](dice, 10, 40, 120) * time.Millisecond,
		conditions: map[string]condition{}, dead: map[uint32]bool{}, contacted: map[string]bool{}, signed: map[string][]byte{},
		slept: time.Duration(dice.IntN(24*60)) * time.Minute,
	}
	listed := make([]trustroot.Region, len(f.regions))
	for i, name := range f.regions {
		urls := func(role string) []string {
			return []string{"https://" + role + "0." + name, "https://" + role + "1." + name}
		}
		listed[i], f.conditions[name] = trustroot.Region{Name: name, Relays: urls("relay"), Issuers: urls("issuer")}, well
		for _, model := range pick(dice, []string{"chat"}, []string{"chat"}, []string{"chat", "vision"}, []string{"chat", "vision"}, []string{"vision"}) {
			first := poolSeats * len(f.table.Pools)
			p := pool.Pool{
				Name: fmt.Sprint(name, "-", first), Models: []string{model}, Region: name, LeastLive: 1,
				Roster: manifest.FirstSeats(first + poolSeats).Without(manifest.FirstSeats(first)),
			}
			if dice.IntN(3) == 0 {
				p.Shifts = viewtest.Nights(poolSeats, nightSeats)
			}
			f.table.Pools = append(f.table.Pools, p)
		}
	}
	f.Fleet = viewtest.NewFleet(poolSeats*len(f.table.Pools), f.now())
	// Signatures would be most of a story's cost.
	f.Log.Witnesses, f.Root.Witnesses, f.Root.WitnessQuorum, f.Root.MinLiveSeats = f.Log.Witnesses[:2], f.Root.Witnesses[:2], 2, 1
	f.Root.Relays, f.Root.Issuers = listed[0].Relays, listed[0].Issuers
	listed[0].Relays, listed[0].Issuers = nil, nil
	drafting.SetRegions(f.Root, must(json.Marshal(listed)))
	f.Log.Update(func(m *manifest.Manifest) {
		m.Gateway.Config, m.Gateway.KeepUntil = gatewayKey.Config().Bytes(), f.now().AddDate(1, 0, 0)
		m.Token.Key = world.TokenKey().Public().Bytes()
		for i := range f.table.Pools {
			f.table.Pools[i].Releases = m.Releases
		}
	})
	f.approve(func(pool.List) {})
	return f
}

func (f *fleet) now() time.Time { return time.Now().Add(f.slept) }

// approve logs a change to the pools.
func (f *fleet) approve(change func(pool.List)) {
	f.table.Pools = slices.Clone(f.table.Pools)
	change(f.table.Pools)
	f.Log.Update(func(m *manifest.Manifest) { f.ApprovePools(m, f.table) })
	f.table = must(pool.TableOf(f.Log.Manifest().Approval)) // which puts the seats in their shifts
}

func (f *fleet) setSeats(state manifest.State, seats ...attest.Seat) {
	f.Log.Update(func(m *manifest.Manifest) {
		for _, seat := range seats {
			m.Seats[seat].State = state
		}
	})
}

func (f *fleet) seatsIn(region string) (seats []attest.Seat) {
	for _, p := range f.table.Pools {
		if p.Region == region {
			seats = append(seats, p.Roster.Seats()...)
		}
	}
	return seats
}

func (f *fleet) poolOf(seat uint32) pool.Pool {
	return f.table.Pools[f.table.Pools.Of(attest.Seat(seat))]
}

// spare returns how many seats a pool has above its floor. A closed pool has fewer than none.
func (f *fleet) spare(p pool.Pool, at time.Time) int {
	m := f.Log.Manifest()
	p = p.Under(m, at)
	return p.Live(m) - p.Floor()
}

// allows reports whether the manifest lets a question for a model be sealed to a seat.
func (f *fleet) allows(seat uint32, model string, at time.Time) bool {
	m, p := f.Log.Manifest(), f.poolOf(seat)
	state, _ := p.Under(m, at).Seat(m, attest.Seat(seat))
	return state != manifest.Out && f.spare(p, at) >= 0 && p.Models[0] == model
}
