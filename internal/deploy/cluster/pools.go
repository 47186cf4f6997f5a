package cluster

import (
	"context"
	"fmt"
	"os"

	"larchmere.example/blindlot/internal/base/config/configfile"
	"larchmere.example/blindlot/internal/deploy/provision"
	"larchmere.example/blindlot/internal/deploy/topology"
	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/drafting"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/pool"
)

// addPools provisions the pools that a resumed cluster lacks. It commits by saving the topology.
func (h *Home) addPools() error {
	t := h.Topology
	pools, regions, machines := len(t.Pools), len(t.Regions()), len(t.Machines)
	if h.pools == nil {
		return nil
	}
	if err := t.AddPools(h.pools, topology.Size{}); err != nil || len(t.Pools) == pools && len(t.Regions()) == regions {
		return err
	}
	port := 0
	for i, m := range t.Machines {
		if i >= machines {
			t.Machines[i].Port = port
		}
		port = max(port, t.Machines[i].Port+m.Ports())
	}
	if err := provision.All(h.Folder, t, provision.Options{NewTrustRoot: len(t.Regions()) > regions}); err != nil {
		return err
	}
	for _, m := range t.Machines[machines:] {
		if _, err := os.Stat(h.Folder.Data(m)); err == nil {
			continue // An addition that was cut short has made it.
		}
		if err := CreateMachine(h.Folder, m); err != nil {
			return err
		}
	}
	return configfile.Save(h.Folder.Topology(), t)
}

// PublishPools is PublishFirst for a topology with pools. It publishes a release for each that the approval lacks, with the
// configuration at the same place in nodeConfigs, and then approves them all at once. It may be repeated after a failure.
func (c *Cluster) PublishPools(ctx context.Context, binaryFile string, nodeConfigs [][]byte) error {
	status, err := c.awaitLog(ctx)
	if err != nil {
		return err
	}
	if err := c.openRegions(ctx, status); err != nil {
		return err
	}
	binary, err := os.ReadFile(binaryFile)
	if err != nil {
		return err
	}
	return PublishPools(ctx, c.operator, c.opts.Topology, status, binary, nodeConfigs)
}

// PublishPools does that method's work on a fleet with the given status, whose regions all take tokens.
func PublishPools(ctx context.Context, operator *api.Operator, t *topology.Topology, status api.Status, binary []byte, nodeConfigs [][]byte) (err error) {
	wanted := t.Table().Pools
	for i, p := range wanted {
		// A fleet that had no pools keeps its releases, in the first.
		if status.Approved().Index(p.Name) >= 0 || i == 0 && len(status.Releases) > 0 {
			continue
		}
		m, _, err := operator.LogRelease(ctx, binary, nodeConfigs[i], "")
		if err != nil {
			return fmt.Errorf("publishing the release of pool %q: %w", p.Name, err)
		}
		wanted[i].Releases = []attest.Measurement{m}
	}
	if err := operator.Amend(ctx, adding(wanted).Apply); err != nil {
		return fmt.Errorf("approving the pools: %w", err)
	}
	if seats := manifest.FirstSeats(t.SeatCount()).Without(manifest.FirstSeats(status.Seats)); seats.Len() > 0 {
		_, err = operator.SetSeats(ctx, api.SeatOrder{Action: api.Add, Seats: seats.Seats()})
	}
	return err
}

func adding(wanted pool.List) api.Amendment {
	return func(next *pool.Table, status api.Status) error {
		if first := &next.Pools[0]; first.Name == "" {
			first.Name, first.Models = wanted[0].Name, wanted[0].Models
		}
		for _, p := range wanted {
			if i := next.Pools.Index(p.Name); i >= 0 {
				next.Pools[i].Region = p.Region
				continue
			} else if p.Name == wanted[0].Name {
				continue
			}
			// A fleet's first approval is drafted with all of its seats and releases.
			first := &next.Pools[0]
			if first.Roster = first.Roster.Without(p.Roster); p.Releases[0] != status.Current {
				drafting.DropRelease(first, p.Releases[0])
			}
			next.Pools = append(next.Pools, p)
		}
		return nil
	}
}
