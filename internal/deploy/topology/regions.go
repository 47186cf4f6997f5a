package topology

import (
	"errors"
	"fmt"
	"slices"

	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/pool"
)

// Regions returns the names of the machines' regions, with the first pool's first. It is empty if they have none.
func (t *Topology) Regions() []string {
	names := t.Table().Pools.Regions()
	for _, m := range t.Machines {
		if m.Region != "" && !slices.Contains(names, m.Region) {
			names = append(names, m.Region)
		}
	}
	return names
}

// In returns t with only the machines of one region. In a fleet that has none, all are in the region "".
func (t *Topology) In(region string) *Topology {
	part := *t
	part.Machines = slices.DeleteFunc(slices.Clone(t.Machines), func(m Machine) bool { return m.Region != region })
	return &part
}

// Home returns the tag of a region's tokens.
func (t *Topology) Home(region string) pool.Tag {
	if region == "" {
		return pool.Tag{}
	}
	return pool.TagOf(region, t.Pools[0].Region)
}

// Zones returns the machines' zones, in the order of their first use.
func (t *Topology) Zones() (zones []string) {
	for _, m := range t.Machines {
		if m.Zone != "" && !slices.Contains(zones, m.Zone) {
			zones = append(zones, m.Zone)
		}
	}
	return zones
}

// zoneIn names a standard zone. Those of the first region keep the names that they had before there were any.
func (t *Topology) zoneIn(region string, zone int) string {
	if t.Home(region) == (pool.Tag{}) {
		return ZoneName(zone)
	}
	return region + "-" + ZoneName(zone)
}

// nameRegion puts all that t has in one region.
func (t *Topology) nameRegion(name string) {
	for i := range t.Pools {
		t.Pools[i].Region = name
	}
	for i, m := range t.Machines {
		if m.Role != mtls.Witness {
			t.Machines[i].Region = name
		}
	}
}

// spreadLog deals a new log's replicas to the regions in turn, so that with three it outlives any one.
func (t *Topology) spreadLog() {
	regions, turn := t.Regions(), 0
	for i := range t.Machines {
		if m := &t.Machines[i]; m.Role == mtls.Log && len(regions) > 1 {
			m.Region = regions[turn%len(regions)]
			beside := t.In(m.Region).With(mtls.Ledger)
			m.Zone = beside[turn/len(regions)].Zone
			turn++
		}
	}
}

func (t *Topology) validateRegions() error {
	regions, regionOf := t.Regions(), map[string]string{}
	if len(regions) == 0 {
		return nil
	}
	if len(t.Pools) == 0 || t.Pools[0].Region == "" {
		return errors.New(`key "pools": a fleet with regions needs pools, each with a "region"`)
	}
	for _, m := range t.Machines {
		if (m.Region == "") != (m.Role == mtls.Witness) {
			return fmt.Errorf(`%s: key "region": a witness has none, and in a fleet with regions every other machine has one`, m.Name)
		}
		if other, met := regionOf[m.Zone]; met && other != m.Region {
			return fmt.Errorf(`%s: key "zone": %q is a zone of region %q`, m.Name, m.Zone, other)
		}
		regionOf[m.Zone] = m.Region
		for _, p := range t.Pools {
			if p.Region != m.Region && slices.ContainsFunc(m.Seats, func(seat uint32) bool { return p.Seats.Has(attest.Seat(seat)) }) {
				return fmt.Errorf("pool %q is in region %q, and has seats of %s, which is in %q", p.Name, p.Region, m.Name, m.Region)
			}
		}
	}
	for _, name := range regions {
		if err := t.validateRegion(t.In(name)); err != nil {
			return fmt.Errorf("region %q: %w", name, err)
		}
	}
	return nil
}

// validateRegion reports what a question in one region would need from another.
func (t *Topology) validateRegion(part *Topology) error {
	for _, role := range []mtls.Role{mtls.Relay, mtls.Gateway, mtls.Issuer, mtls.Ledger} {
		if !slices.ContainsFunc(part.With(role), func(m Machine) bool { return !m.Unlisted }) {
			return fmt.Errorf("none of its machines has the role %q", role)
		}
	}
	for _, shard := range part.Shards() {
		if len(part.Replicas(shard)) != len(t.Replicas(shard)) {
			return fmt.Errorf("ledger shard %d also has replicas in another region", shard)
		}
	}
	if chosen := t.Controller.Shards; chosen != nil && !slices.ContainsFunc(part.Shards(), func(shard uint16) bool { return slices.Contains(chosen, shard) }) {
		return errors.New(`"controller.shards" has none of its shards`)
	}
	return nil
}
