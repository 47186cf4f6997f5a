package simulation

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/deploy/topology"
	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/testkit/fleet"
)

// The actions that only DrawKeys picks.
const (
	// cutApart drops the packets between a step's machines and those of its From. Both still reach all others.
	cutApart Action = "cut apart"
	// restoreRenamed is restoreLog onto machines with new names. No later step can name one of them.
	restoreRenamed Action = "restore the log under new names"
	// useOneShard retires all but the first shard of each region, and useAllShards brings them back.
	useOneShard  Action = "use one shard"
	useAllShards Action = "use all shards"
)

// shortKeyLife is the least lifetime of a key in a fleet with ShortKeys.
const shortKeyLife = 30 * time.Second

// DrawKeys returns a seed's schedule with what a change of the token key must survive: cuts between one pair of roles,
// shards that retire and return, midnight, and a restore under new names. The key rotates by itself every minute.
func DrawKeys(seed uint64) Schedule {
	s := Draw(seed)
	d := drawer{Rand: rand.New(rand.NewPCG(seed, 2)), fleet: s.Shape.topology()}
	s.Shape.ShortKeys, s.Shape.Midnight = true, !s.Shape.hasShifts() && d.IntN(2) == 0
	for range 1 + d.IntN(2) {
		pair := pick(d.Rand, [][2]mtls.Role{
			{mtls.Log, mtls.Ledger}, {mtls.Log, mtls.Ledger}, {mtls.Log, mtls.Issuer}, {mtls.Log, mtls.Gateway}, {mtls.Log, mtls.Witness},
			{mtls.Gateway, mtls.Ledger}, {mtls.Issuer, mtls.Ledger},
		}...)
		step := Step{At: d.at(), Do: cutApart, For: d.between(10*time.Second, window), On: d.targets(pair[0], d.IntN(2) == 0, false)}
		for _, m := range d.fleet.With(pair[1]) {
			step.From = append(step.From, m.Name)
		}
		s.Steps = append(s.Steps, step)
	}
	for range d.IntN(3) {
		s.Steps = append(s.Steps, Step{At: d.at(), Do: pick(d.Rand, useOneShard, useOneShard, useAllShards)})
	}
	slices.SortStableFunc(s.Steps, func(a, b Step) int { return cmp.Compare(a.At, b.At) })
	if d.IntN(3) == 0 {
		last := slices.MaxFunc(s.Steps, func(a, b Step) int { return cmp.Compare(a.At+a.For, b.At+b.For) })
		s.Steps = append(s.Steps, Step{At: last.At + last.For + config.Duration(5*time.Second), Do: restoreRenamed})
	}
	return s
}

func beginCutApart(r *run, m *fleet.Machine, s *strike) (heal func()) {
	var others []*fleet.Machine
	for _, name := range s.From {
		others = append(others, r.Machine(name))
	}
	return r.Part([]*fleet.Machine{m}, others)
}

func (o *operator) restoreRenamed(step Step) error {
	defer o.seize(step, o.Machines(mtls.Log)...)()
	o.Must(o.RestoreLogRenamed())
	return nil
}

func (o *operator) useShards(step Step) error {
	shards := o.Topology.Shards()
	if step.Do == useOneShard {
		shards = slices.DeleteFunc(shards, func(shard uint16) bool { return int(shard)%o.Shape.Shards != 0 })
	}
	o.UseShards(shards...)
	return nil
}

func shortenKeys(t *topology.Topology) {
	t.MinKeyLifetime, t.Controller.TokenKeyLife = config.Duration(shortKeyLife), config.Duration(2*shortKeyLife)
}

// changeKey has the token key rotate once the fleet has recovered, since a server that no longer hears the log may serve until then.
// It reports false if the key is promised for longer than a run can wait.
func (o *operator) changeKey() bool {
	const longest = 5 * shortKeyLife
	before := o.status(0).TokenEpoch
	rotated, err := o.Operator.RotateKey(o.Desk(fleet.OrderLimit), api.TokenKey, false)
	if o.Must(err); rotated.HeldBecause == "" && time.Until(rotated.WaitsUntil) > longest {
		return false
	}
	o.Must(fleet.Await(longest+shortKeyLife, func() error {
		if s := o.status(0); s.TokenEpoch == before {
			return fmt.Errorf("the token key does not rotate after the faults: %+v", s.Ledger)
		}
		return nil
	}))
	return true
}
