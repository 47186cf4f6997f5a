package topology

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"larchmere.example/blindlot/internal/server/mtls"
)

func threeRegions(t *testing.T) *Topology {
	var plans []PoolPlan
	for _, region := range []string{"eu", "us", "asia"} {
		plans = append(plans, PoolPlan{Name: "chat-" + region, Models: []string{"chat"}, Region: region, Nodes: 3})
	}
	top, err := WithPools("fleet", Size{Logs: 5}, plans)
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
