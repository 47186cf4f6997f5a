package simulation

import (
	"math/rand/v2"
	"time"

	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/base/config/configfile"
	"larchmere.example/blindlot/internal/deploy/topology"
	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/testkit/fleet"
	"larchmere.example/blindlot/internal/verify/pool"
)

// A Layout says how a fleet's seats are divided.
type Layout string

const (
	onePool    Layout = "one pool"
	twoPools   Layout = "two pools"
	twoRegions Layout = "two regions"
	// In these two the second pool has shifts, which change while the steps are played.
	evening Layout = "evening"
	morning Layout = "morning"
)

// A Shape describes the fleet of one run.
type Shape struct {
	Layout   Layout `json:"layout"`
	Logs     int    `json:"logs"`
	Shards   int    `json:"shards"`
	Replicas int    `json:"replicas"`
	// Restart is the controller's key of that name. A short one lets a fault outlast it at little cost.
	Restart config.Duration `json:"restart"`
	// Model says that the nodes run the product's engine before the mock of vLLM.
	Model bool `json:"model,omitempty"`
	// Renewed says that the certificates in the machines' folders have expired, and their renewals are in the log.
	Renewed bool `json:"renewed,omitempty"`
	// ShortKeys says that the token key rotates every minute, and Midnight that the day ends while the steps are played.
	ShortKeys bool `json:"short_keys,omitempty"`
	Midnight  bool `json:"midnight,omitempty"`
}

func drawShape(r *rand.Rand) Shape {
	return Shape{
		Layout: pick(r, onePool, onePool, onePool, twoPools, twoPools, twoRegions, evening, morning),
		Logs:   pick(r, 3, 3, 3, 5), Shards: pick(r, 1, 1, 2), Replicas: pick(r, 3, 3, 3, 5),
		Restart: config.Duration(pick(r, 20*time.Second, 2*time.Minute)),
	}
}

// poolSeats lets a pool lose a platform of three, and stay at its floor.
const poolSeats = 6

func (s Shape) size() topology.Size {
	size := topology.Size{Seats: poolSeats, Platforms: 3, Logs: s.Logs, Shards: s.Shards, ShardReplicas: s.Replicas}
	if s.Layout == large {
		size.Seats, size.Platforms = largeSeats, largePlatforms
	}
	return size
}

func (s Shape) pools() []topology.PoolPlan {
	plans := []topology.PoolPlan{{Name: "chat", Models: []string{"small"}, Nodes: poolSeats}, {Name: "vision", Models: []string{"large"}, Nodes: poolSeats}}
	switch s.Layout {
	case onePool, large:
		return nil
	case twoRegions:
		plans[0].Region, plans[1].Region = "west", "east"
	default:
	}
	return plans
}

func (s Shape) topology() *topology.Topology {
	t, _ := topology.WithPools("", s.size(), s.pools()) // A shape that is wrong fails in fleet.Run.
	return t
}

func (s Shape) options() fleet.Options {
	opts := fleet.Options{Size: s.size(), Pools: s.pools(), Edit: func(t *topology.Topology) {
		if s.Renewed {
			t.CertificateLife = config.Duration(firstLife)
		}
		if s.ShortKeys {
			shortenKeys(t)
		}
		t.Controller.Restart = s.Restart
		t.Controller.FirstKeysAge = config.Duration(2 * time.Hour) // so that an order can rotate them at once
	}}
	if s.Midnight {
		opts.Start = time.Date(2027, 1, 11, 23, 59, 15, 0, time.UTC)
	}
	// Phones draw from a shift from 20 minutes before its hour.
	if hour, changes := map[Layout]int{morning: 5, evening: 21}[s.Layout]; changes {
		opts.Start = time.Date(2027, 1, 11, hour, 39, 15, 0, time.UTC)
		if s.Renewed {
			opts.Start = opts.Start.Add(-firstLife)
		}
	}
	return opts
}

func (s Shape) hasShifts() bool { return s.Layout == morning || s.Layout == evening }

// giveShifts has the second pool serve with half of its seats at night, if the layout calls for that.
func (s Shape) giveShifts(f *fleet.Fleet) {
	if !s.hasShifts() {
		return
	}
	file := f.Folder.Path("shifts.json")
	week := []topology.Shift{{From: "06:00", Seats: poolSeats}, {From: "22:00", Seats: poolSeats / 2}}
	f.Must(configfile.Save(file, topology.Schedule{Topology: config.Path(f.Folder.Topology()), Shifts: week}))
	f.Must(f.Operator.Amend(f.Desk(fleet.OrderLimit), api.Amendment(func(next *pool.Table, _ api.Status) (err error) {
		next.Pools[1].Shifts, next.Zones, err = topology.LoadSchedule(file, poolSeats)
		return err
	}).Apply))
	f.AwaitHealthy(time.Minute)
}
