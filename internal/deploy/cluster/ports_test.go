package cluster

import (
	"slices"
	"testing"

	"larchmere.example/blindlot/internal/deploy/topology"
)

func TestPortsThatOutgoingConnectionsUseComeLast(t *testing.T) {
	const count = 200
	for ephemeral, safe := range map[portRange]int{{32768, 60999}: 175 + 34, {16384, 65535}: 47, {10000, 60999}: 34, {1024, 65535}: 0} {
		for turn := range 300 {
			all := starts(count, ephemeral, turn)
			if len(all) != 431 {
				t.Fatalf("with %v there are %d places", ephemeral, len(all))
			}
			for i, first := range all {
				if overlaps := first <= ephemeral.high && first+count > ephemeral.low; overlaps != (i >= safe) {
					t.Fatalf("with %v, choice %d begins at %d", ephemeral, i, first)
				}
			}
		}
	}
}

func TestANewClusterSparesThePortsOfThoseThatStopped(t *testing.T) {
	var taken []int
	for range 20 {
		top := topology.Standard("ports", topology.Size{Seats: 3})
		ports, err := AssignPorts(top)
		if err != nil {
			t.Fatal(err)
		}
		ports.Close()
		if first := top.Machines[0].Port; slices.Contains(taken, first) {
			t.Fatalf("%d came again after %v", first, taken)
		}
		taken = append(taken, top.Machines[0].Port)
	}
}
