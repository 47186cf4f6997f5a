package topology

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"larchmere.example/blindlot/internal/server/mtls"
)

func threeRegions(t *testing.T) *Topology { return threeRegionsOf(t, Size{Logs: 5}) }

func threeRegionsOf(t *testing.T, size Size) *Topology {
	var plans []PoolPlan
	for _, region := range []string{"eu", "us", "asia"} {
		plans = append(plans, PoolPlan{Name: "chat-" + region, Models: []string{"chat"}, Region: region, Nodes: 3})
	}
	top, err := WithPools("fleet", size, plans)
	if top.AssignPorts(7000); err != nil || top.Validate() != nil {
		t.Fatal(err, top.Validate())
	}
	return top
}

func TestEachRegionBearsTheLossOfAZoneAndTheLogThatOfARegion(t *testing.T) {
	top := threeRegions(t)
	for _, region := range top.Regions() {
		part := top.In(region)
		if len(part.Zones()) != 3 || len(part.Shards()) != 2 || len(part.With(mtls.Gateway)) != 3 || len(part.With(mtls.Log)) > 2 {
			t.Errorf("%s has %+v", region, part.Machines)
		}
	}
}

func TestATopologyWhoseQuestionsWouldLeaveTheirRegionIsRefused(t *testing.T) {
	move := func(region, zone string, names ...string) func(*Topology) {
		return func(top *Topology) {
			for i, m := range top.Machines {
				if slices.Contains(names, m.Name) {
					top.Machines[i].Region, top.Machines[i].Zone = region, zone
				}
			}
		}
	}
	for want, spoil := range map[string]func(*Topology){
		"shard 0 also has replicas in another":       move("us", "us-zone-1", "ledger-0a"),
		`"chat-eu" is in region "eu", and has seats`: move("us", "us-zone-1", "platform-1"),
		`none of its machines has the role "issuer"`: move("us", "us-zone-1", "issuer-1", "issuer-2", "issuer-3"),
		`"zone-1" is a zone of region "eu"`:          move("us", "zone-1", "gateway-4"),
		"every other machine has one":                move("", "zone-1", "gateway-1"),
		"needs pools":                                func(top *Topology) { top.Pools = nil },
	} {
		top := threeRegions(t)
		if spoil(top); !strings.Contains(fmt.Sprint(top.Validate()), want) {
			t.Errorf("got %v, want %q", top.Validate(), want)
		}
	}
}

// hostsByRegion names so many hosts in each of threeRegions.
func hostsByRegion(kind string, each int) (hosts []string) {
	for _, region := range []string{"eu", "us", "asia"} {
		for i := range each {
			hosts = append(hosts, fmt.Sprint(kind, i, ".", region))
		}
	}
	return hosts
}

func TestEachMachineGetsAHostOfItsOwnRegion(t *testing.T) {
	for _, size := range []Size{{Logs: 5}, {Logs: 3}, {Zones: 2}, {Issuers: 2, Gateways: 2}, {Relays: 4}} {
		for each := 1; each <= 7; each++ {
			top := threeRegionsOf(t, size)
			top.Spread(hostsByRegion("host", each), 7000)
			top.Rehost(mtls.Relay, hostsByRegion("relay", each), 7000)
			for _, m := range top.Machines {
				if !strings.HasSuffix(m.Host, m.Region) {
					t.Fatalf("with %+v and %d hosts a region, %s of %s is on %s", size, each, m.Name, m.Region, m.Host)
				}
			}
			if err := top.CheckProduction(); strings.Contains(fmt.Sprint(err), "region") {
				t.Fatal(err)
			}
		}
	}
}

func TestAProductionHostServesOneRegion(t *testing.T) {
	uneven, edited := threeRegions(t), threeRegions(t)
	uneven.Spread(hostsByRegion("host", 3)[1:], 7000)
	edited.Spread(hostsByRegion("host", 3), 7000)
	edited.Machines[len(edited.Machines)-1].Host = "Host0.EU."
	for _, top := range []*Topology{uneven, edited} {
		if err := top.CheckProduction(); !strings.Contains(fmt.Sprint(err), "each region needs hosts of its own") {
			t.Errorf("got %v", err)
		}
	}
}
