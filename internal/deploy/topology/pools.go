package topology

import (
	"cmp"
	"fmt"
	"slices"

	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/drafting"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/pool"
)

// A Pool is a set of seats that are meant to serve the same models. It binds nobody until an approval has it.
type Pool struct {
	Name   string          `json:"name"`
	Models []string        `json:"models"`
	Region string          `json:"region,omitempty"`
	Seats  manifest.Roster `json:"seats"`
	// LeastLive is the pool's least floor, whatever its size.
	LeastLive int `json:"least_live,omitempty"`
}

// Table returns the pools as an approval would list them, but for their releases.
func (t *Topology) Table() (table pool.Table) {
	for _, p := range t.Pools {
		table.Pools = append(table.Pools, pool.Pool{Name: p.Name, Models: p.Models, Region: p.Region, Roster: p.Seats, LeastLive: cmp.Or(p.LeastLive, 1)})
	}
	return table
}

// PoolOf returns the name of a seat's pool, or "" if it is in none.
func (t *Topology) PoolOf(seat attest.Seat) string {
	if i := slices.IndexFunc(t.Pools, func(p Pool) bool { return p.Seats.Has(seat) }); i >= 0 {
		return t.Pools[i].Name
	}
	return ""
}

func (t *Topology) firstPoolSize() int {
	if len(t.Pools) == 0 {
		return t.SeatCount()
	}
	return t.Pools[0].Seats.Len()
}

func (t *Topology) validatePools(served map[uint32]string) error {
	for _, p := range t.Pools {
		for _, seat := range p.Seats.Seats() {
			if served[uint32(seat)] == "" {
				return fmt.Errorf("pool %q: no platform serves seat %d", p.Name, seat)
			}
		}
	}
	if len(t.Pools) == 0 {
		return nil
	}
	return t.checkTable()
}

func (t *Topology) checkTable() error {
	return cmp.Or(t.Table().Validate(&manifest.Approval{Roster: t.Pools[0].Seats}), drafting.CheckRegions(t.Table().Pools))
}

// A PoolPlan asks for a pool of some size. A file for --pools holds a list of them.
type PoolPlan struct {
	Name   string   `json:"name"`
	Models []string `json:"models"`
	Region string   `json:"region,omitempty"`
	Nodes  int      `json:"nodes"`
	// NodeConfig holds the configuration of the pool's first release, if that is not the default one.
	NodeConfig config.Path `json:"node_config,omitempty"`
}

// LoadPoolPlans reads and checks a file for --pools.
func LoadPoolPlans(path string) (plans []PoolPlan, err error) {
	if err := config.Load(path, &plans); err != nil {
		return nil, err
	}
	if len(plans) == 0 {
		return nil, fmt.Errorf("%s: the list needs at least one pool", path)
	}
	var t Topology
	seats := 0
	for _, plan := range plans {
		if plan.Nodes < 1 || plan.Nodes > manifest.MaxSeats-seats {
			return nil, fmt.Errorf(`%s: pool %q: key "nodes": each pool needs at least 1, and a fleet has at most %d`, path, plan.Name, manifest.MaxSeats)
		}
		t.Pools = append(t.Pools, plan.from(seats))
		seats += plan.Nodes
	}
	if err := t.checkTable(); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return plans, nil
}

// from returns the pool whose seats are numbered from first. Seats that are numbered together keep the approval small.
func (p PoolPlan) from(first int) Pool {
	return Pool{Name: p.Name, Models: p.Models, Region: p.Region, Seats: manifest.FirstSeats(first + p.Nodes).Without(manifest.FirstSeats(first))}
}

// WithPools is Standard for a fleet that may have pools, whose sizes then take the place of size.Seats.
func WithPools(fleet string, size Size, plans []PoolPlan) (*Topology, error) {
	if plans == nil {
		return Standard(fleet, size), nil
	}
	size.Seats = plans[0].Nodes
	t := Standard(fleet, size)
	err := t.AddPools(plans, size)
	t.spreadLog()
	return t, err
}

// AddPools makes the seats that t has its first pool, unless it has pools, and gives each further plan new seats on platforms of its own.
// Its machines are in the first pool's region, and each new region gets the servers that size counts. The caller assigns the new machines' hosts and ports.
func (t *Topology) AddPools(plans []PoolPlan, size Size) error {
	if len(t.Pools) == 0 {
		first := plans[0]
		first.Nodes, first.Region = t.SeatCount(), ""
		t.Pools = []Pool{first.from(0)}
	}
	if t.Pools[0].Region == "" {
		t.nameRegion(plans[0].Region)
	}
	for i, p := range t.Pools {
		if i < len(plans) && plans[i].Region != p.Region {
			return fmt.Errorf("pool %q must stay in region %q", p.Name, p.Region)
		}
		if i >= len(plans) || plans[i].Name != p.Name || plans[i].Nodes != p.Seats.Len() || !slices.Equal(plans[i].Models, p.Models) {
			return fmt.Errorf("pools can only be added: number %d must stay %q, with %d nodes and the models %q", i+1, p.Name, p.Seats.Len(), p.Models)
		}
	}
	for _, plan := range plans[len(t.Pools):] {
		if !slices.Contains(t.Regions(), plan.Region) && plan.Region != "" {
			t.addServers(plan.Region, size)
		}
		t.Pools, size.Seats = append(t.Pools, plan.from(t.SeatCount())), plan.Nodes
		t.addPlatforms(plan.Region, size)
	}
	return nil
}
