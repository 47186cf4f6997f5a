package provision

import (
	"encoding/json"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"

	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/deploy/topology"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/verify/drafting"
	"larchmere.example/blindlot/internal/verify/trustroot"
)

func TestANewRegionGetsItsOwnPeersAndAPlaceInTheNextTrustRoot(t *testing.T) {
	f, top := provisioned(t)
	first, err := trustroot.Load(f.Device())
	must(t, err)
	must(t, top.AddPools([]topology.PoolPlan{
		{Name: "eu", Models: []string{"chat"}, Region: "eu", Nodes: top.SeatCount()}, {Name: "us", Models: []string{"chat"}, Region: "us", Nodes: 1},
	}, topology.Size{}))
	top.AssignPorts(top.Machines[0].Port)
	must(t, All(f, top, Options{}))

	for _, m := range slices.Concat(top.With(mtls.Relay), top.With(mtls.Gateway), top.With(mtls.Issuer), top.With(mtls.Ledger)) {
		var keys map[string]json.RawMessage
		must(t, config.Load(f.Config(m.Name), &keys))
		delete(keys, "mirror") // The public log comes from anywhere.
		for _, other := range top.Machines {
			if other.Region != m.Region && strings.Contains(fmt.Sprintf("%s", keys), strconv.Quote(other.Name)) {
				t.Errorf("the config of %s names %s", m.Name, other.Name)
			}
		}
	}

	next, err := drafting.WantedRoot(first, f.Path(proposedRootFile))
	must(t, err)
	must(t, next.Validate())
	regions := next.Regions()
	if len(regions) != 2 || !slices.Equal(next.Relays, first.Relays) || len(regions[1].Issuers) != 3 || next.MinApprovalSerial() != 1 {
		t.Errorf("the next root has the regions %+v, and the extensions %s", regions, next.Extensions)
	}
}
