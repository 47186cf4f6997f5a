package api

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/pool"
	"larchmere.example/blindlot/internal/verify/trustroot"
	"larchmere.example/blindlot/internal/wire/problem"
)

// A PoolStatus is a pool as the approval has it, and how it fares. Its other fields are as in Status.
type PoolStatus struct {
	pool.Pool
	Seats   int                `json:"seats"`
	Live    int                `json:"live"`
	Floor   int                `json:"floor"`
	Failing int                `json:"failing"`
	Unheard bool               `json:"unheard,omitempty"`
	Load    float64            `json:"load"`
	Current attest.Measurement `json:"current,omitzero"`
	Rollout *Progress          `json:"rollout,omitempty"`
	// Closed says that the manifest lists none of its seats, so that phones turn to another region.
	Closed bool `json:"closed,omitempty"`
	// Shift is nil if the pool has none.
	Shift *Shift `json:"shift,omitempty"`
}

// Approved returns the pools as the approval has them.
func (s Status) Approved() (pools pool.List) {
	for _, p := range s.Pools {
		pools = append(pools, p.Pool)
	}
	return pools
}

// In returns s with one pool's counts, release and rollout in place of the fleet's. An unknown name changes nothing.
func (s Status) In(name string) Status {
	if i := s.Approved().Index(name); i >= 0 {
		p := s.Pools[i]
		s.Seats, s.Live, s.Floor, s.Load, s.Current, s.Rollout = p.Seats, p.Live, p.Floor, p.Load, p.Current, p.Rollout
		s.Failing = slices.DeleteFunc(slices.Clone(s.Failing), func(seat attest.Seat) bool { return !p.Roster.Has(seat) })
	}
	return s
}

// Rollouts returns the latest of each pool that has had one.
func (s Status) Rollouts() []*Progress {
	all := []*Progress{s.Rollout}
	for _, p := range s.Pools[min(1, len(s.Pools)):] {
		all = append(all, p.Rollout)
	}
	return slices.DeleteFunc(all, func(r *Progress) bool { return r == nil })
}

// PoolFor returns the name of the pool that an order is for: the one that it names, the fleet's only one, or the only one that lists its release.
func PoolFor(name string, release attest.Measurement, pools pool.List) (string, error) {
	listing := slices.DeleteFunc(slices.Clone(pools), func(p pool.Pool) bool { return len(pools) > 1 && !p.Lists(release) })
	switch {
	case name == "" && len(listing) == 1:
		return listing[0].Name, nil
	case name == "" && pools == nil, pools.Index(name) >= 0:
		return name, nil
	}
	return "", NoSuchPool(name, pools)
}

// NoSuchPool refuses an order that names an unknown pool, or none where it must.
func NoSuchPool(name string, pools pool.List) error {
	var names []string
	for _, p := range pools {
		names = append(names, p.Name)
	}
	switch {
	case !pools.Named():
		return problem.New(problem.NotFound, "there is no pool %q, since the approval names none", name)
	case name == "":
		return problem.New(problem.Malformed, "say with --pool which pool that is for: %s", strings.Join(names, ", "))
	}
	return problem.New(problem.NotFound, "there is no pool %q, but only %s", name, strings.Join(names, ", "))
}

// InPool adds to a refusal the name of the pool that it concerns.
func InPool(name string, err error) error {
	if p, ok := errors.AsType[*problem.Error](err); ok && name != "" {
		return problem.New(p.Code, "pool %q: %s", name, p.Detail)
	}
	return err
}

// CheckPools reports why a valid table may not follow the approval in force, which may be nil, under a trust root.
func CheckPools(t pool.Table, inForce *manifest.Approval, root *trustroot.Root) error {
	before, err := pool.TableOf(inForce)
	first := t.Pools[0]
	fewest := first.Roster.Len()
	if first.Shifts != nil {
		fewest = min(fewest, slices.MinFunc(first.Shifts.Runs, func(a, b pool.Run) int { return a.Seats - b.Seats }).Seats)
	}
	hasty := slices.IndexFunc(t.Pools, func(p pool.Pool) bool { return p.Shifts != nil && p.Shifts.Drain < root.ManifestAge() })
	switch {
	case err != nil:
		return err
	case before.Pools.Named() && !t.Pools.Named():
		return errors.New("phones that have seen pools refuse an approval without any, so keep at least the first")
	case before.Pools.Named() && first.Name != before.Pools[0].Name:
		return fmt.Errorf("pool %q must stay the first, since apps that know no pools ask there", before.Pools[0].Name)
	case first.Shifts != nil && !root.Shifts:
		return fmt.Errorf(`apps that know no shifts ask in pool %q: first publish a trust root with "shifts": true, which tells them to update`, first.Name)
	case t.Pools.Named() && fewest < root.MinLiveSeats:
		return fmt.Errorf(`pool %q may have only %d seats in service, and the trust root's "min_live_seats" asks for %d in the first pool: publish a trust root with fewer first`,
			first.Name, fewest, root.MinLiveSeats)
	case hasty >= 0:
		return fmt.Errorf("pool %q must drain for at least %v, the greatest age of a manifest", t.Pools[hasty].Name, root.ManifestAge())
	}
	return checkRegions(t.Pools, before.Pools, root)
}

// A Shift tells an autoscaler which of a pool's machines are needed.
type Shift struct {
	// Drawn are the seats that phones draw from now.
	Drawn manifest.Roster `json:"drawn"`
	// Run are those, with any that are draining or are about to be drawn. MayStop is the rest of the roster.
	Run     []attest.Seat `json:"run"`
	MayStop []attest.Seat `json:"may_stop"`
	// Next are the seats that phones draw from at NextAt, which is the next change.
	Next   manifest.Roster `json:"next,omitzero"`
	NextAt time.Time       `json:"next_at,omitzero"`
}

// InService returns how many of the pool's seats phones may draw from now.
func (p PoolStatus) InService() int {
	if p.Shift == nil {
		return p.Roster.Len()
	}
	return p.Shift.Drawn.Len()
}

// checkOwnModel refuses to approve for a rollout's pool a release that only unlike pools list. It is probably another model.
func checkOwnModel(pools pool.List, r Rollout) error {
	target := pools.Index(r.Pool)
	listing := slices.DeleteFunc(slices.Clone(pools), func(p pool.Pool) bool { return !p.Lists(r.Release) })
	alike := func(p pool.Pool) bool {
		return slices.ContainsFunc(p.Releases, pools[target].Lists) ||
			slices.ContainsFunc(p.Models, func(model string) bool { return slices.Contains(pools[target].Models, model) })
	}
	if target < 0 || len(listing) == 0 || slices.ContainsFunc(listing, alike) {
		return nil
	}
	return fmt.Errorf(`release %s is that of pool %q, which serves other models: if pool %q is meant to run it too, add it with "approval draft"`, r.Release, listing[0].Name, r.Pool)
}
