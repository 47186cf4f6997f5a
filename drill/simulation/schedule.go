// Package simulation plays seeded schedules of faults and orders on a whole simulated fleet, while phones chat and
// accepted tokens are replayed. Package check judges the history. This package adds what a history cannot show:
// that service returns, that orders hold, and that what the fleet is built to bear costs users nothing.
package simulation

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/deploy/topology"
	"larchmere.example/blindlot/internal/server/mtls"
)

// A Schedule is all that is chosen about one run. It does not decide the order in which Go runs goroutines.
type Schedule struct {
	// Seed decides what the phones ask, and what the network and the disks lose.
	Seed  uint64 `json:"seed"`
	Shape Shape  `json:"shape"`
	Steps []Step `json:"steps"`
}

// A Step is one fault or one order.
type Step struct {
	At config.Duration `json:"at"`
	Do Action          `json:"do"`
	// On names machines. The name "leader" stands for the log replica that leads at the time.
	On []string `json:"on,omitempty"`
	// From names the machines that a fault cuts those of On apart from.
	From []string `json:"from,omitempty"`
	// For is how long a fault lasts.
	For config.Duration `json:"for,omitempty"`
	// Behind makes a wrong clock slow, and By is how wrong it is.
	By     config.Duration `json:"by,omitempty"`
	Behind bool            `json:"behind,omitempty"`
	// Pool is the place of the pool that an order is for.
	Pool int `json:"pool,omitempty"`
}

// An Action names an entry of faults or of orders.
type Action string

const leader = "leader"

// String returns the schedule as JSON, with a line for each step.
func (s Schedule) String() string {
	text := func(v any) string {
		data, _ := json.Marshal(v) // Its types cannot fail.
		return string(data)
	}
	var steps []string
	for _, step := range s.Steps {
		steps = append(steps, "\n  "+text(step))
	}
	return fmt.Sprintf(`{"seed": %d, "shape": %s, "steps": [%s]}`, s.Seed, text(s.Shape), strings.Join(steps, ",")) + "\n"
}

// window is the time in which steps begin and phones start chats.
const window = 80 * time.Second

// A drawer makes one schedule.
type drawer struct {
	*rand.Rand
	fleet *topology.Topology
	// lostDisk holds the roles of which a machine has lost its disk. The log and the witnesses promise to bear only so much of that.
	lostDisk map[mtls.Role]bool
}

func pick[T any](r *rand.Rand, from ...T) T { return from[r.IntN(len(from))] }

func between(r *rand.Rand, least, most time.Duration) time.Duration {
	return (least + time.Duration(r.Int64N(int64(most-least)))).Round(time.Millisecond)
}

// some returns n different items, or all if there are fewer.
func some[T any](r *rand.Rand, from []T, n int) []T {
	from = slices.Clone(from)
	r.Shuffle(len(from), func(i, j int) { from[i], from[j] = from[j], from[i] })
	return from[:min(n, len(from))]
}

// Draw returns a seed's schedule. Each uses only a few kinds of fault and order, on a few roles, so that those meet often.
func Draw(seed uint64) Schedule { return drawOn(seed, "") }

// drawOn takes the seed's own layout, unless it is given one.
func drawOn(seed uint64, layout Layout) Schedule {
	d := drawer{Rand: rand.New(rand.NewPCG(seed, 0)), lostDisk: map[mtls.Role]bool{}}
	s := Schedule{Seed: seed, Shape: drawShape(d.Rand)}
	s.Shape.Layout = cmp.Or(layout, s.Shape.Layout)
	d.fleet = s.Shape.topology()
	usual := slices.DeleteFunc(sortedKeys(faults), func(a Action) bool { return faults[a].special })
	// The roles that hold state come up twice as often.
	kinds, aims := some(d.Rand, usual, 1+d.IntN(3)), some(d.Rand, append(slices.Clone(topology.Roles), mtls.Ledger, mtls.Log, mtls.Platform), 1+d.IntN(3))
	wide := d.IntN(3) > 0
	for range 1 + d.IntN(7) {
		s.Steps = append(s.Steps, d.fault(pick(d.Rand, kinds...), pick(d.Rand, aims...), wide && d.IntN(2) == 0))
	}
	if d.IntN(2) == 0 { // One fault lasts while nearly all else happens.
		s.Steps[0].At, s.Steps[0].For = d.between(2*time.Second, window/4), d.between(window/2, 2*window)
	}
	for range pick(d.Rand, 0, 0, 1, 4) {
		s.Steps = append(s.Steps, Step{At: d.at(), Do: cutPhones, For: d.between(time.Second, 5*time.Second)})
	}
	for range d.IntN(5) {
		s.Steps = append(s.Steps, d.order())
	}
	slices.SortStableFunc(s.Steps, func(a, b Step) int { return cmp.Compare(a.At, b.At) })
	return s
}

func (d drawer) between(least, most time.Duration) config.Duration {
	return config.Duration(between(d.Rand, least, most))
}

func (d drawer) at() config.Duration { return d.between(2*time.Second, window-10*time.Second) }

func (d drawer) fault(do Action, role mtls.Role, wide bool) Step {
	longest := pick(d.Rand, 2*time.Second, 15*time.Second, 15*time.Second, time.Minute)
	step := Step{At: d.at(), Do: do, For: d.between(longest/10, longest)}
	switch {
	case do == killNodes:
		role = mtls.Platform
	case do == wrongClock:
		step.By, step.Behind, wide = config.Duration(pick(d.Rand, 5*time.Second, 3*time.Minute, 2*time.Hour, 48*time.Hour)), d.IntN(2) == 0, false
	case faults[do].losesDisk && (role == mtls.Log || role == mtls.Witness):
		if wide = false; d.lostDisk[role] {
			step.Do = powerOff
		}
		d.lostDisk[role] = true
	}
	step.On = d.targets(role, wide, do != killNodes && !faults[do].losesDisk)
	return step
}

// targets returns one machine of a role, or if wide several: most or all of its group, its zone, or the whole fleet.
func (d drawer) targets(role mtls.Role, wide, anyRole bool) []string {
	one := pick(d.Rand, d.fleet.With(role)...)
	names := func(keep func(topology.Machine) bool) (names []string) {
		for _, m := range d.fleet.Machines {
			if keep(m) {
				names = append(names, m.Name)
			}
		}
		return names
	}
	group := names(func(m topology.Machine) bool {
		return m.Role == role && m.Shard == one.Shard && (m.Region == one.Region || role == mtls.Log)
	})
	switch n := d.IntN(8); {
	case !wide && role == mtls.Log && n < 5:
		return []string{leader}
	case !wide:
		return []string{one.Name}
	case anyRole && n == 0:
		return names(func(topology.Machine) bool { return true })
	case anyRole && n <= 2 && one.Zone != "":
		return names(func(m topology.Machine) bool { return m.Zone == one.Zone })
	case n <= 5:
		return some(d.Rand, group, len(group)/2+1)
	default:
		return group
	}
}

func (d drawer) order() Step {
	usual := slices.DeleteFunc(sortedKeys(orders), func(a Action) bool { return orders[a].special })
	step := Step{At: d.at(), Do: pick(d.Rand, append(usual, rollOut, rollOut, restoreLog)...)}
	switch step.Do {
	case replace:
		role := pick(d.Rand, mtls.Ledger, mtls.Ledger, mtls.Log, mtls.Issuer, mtls.Gateway, mtls.Relay)
		if role == mtls.Log && d.lostDisk[role] {
			role = mtls.Ledger
		}
		d.lostDisk[role] = true
		step.On = []string{pick(d.Rand, d.fleet.With(role)...).Name}
	case rollOut, rollBack, revoke, retireSeat, holdSeatOut:
		step.Pool = d.IntN(max(len(d.fleet.Pools), 1))
	default:
	}
	return step
}

func sortedKeys[V any](table map[Action]V) []Action { return slices.Sorted(maps.Keys(table)) }
