package topology

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"larchmere.example/blindlot/internal/server/mtls"
)

func spread(t *testing.T, plans []PoolPlan) *Topology {
	top, err := WithPools("fleet", Size{Seats: 6}, plans)
	if err != nil {
		t.Fatal(err)
	}
	top.Spread([]string{"a", "b", "c", "d", "e", "f"}, 7000)
	for i, m := range top.Machines {
		top.Machines[i].DataDir, top.Machines[i].AdminHost, top.Machines[i].ListenHost = "/var/lib/blindlot/"+m.Name, m.Host, "0.0.0.0"
	}
	return top
}

func TestNewPlatformsGetUnusedSeatsAndEvenZones(t *testing.T) {
	top, list := spread(t, nil), "# rack 1\r\n\r\n"
	for i := range 501 {
		list += fmt.Sprintf("gpu-%d\r\n", i)
	}
	hosts, err := ParseHosts(list)
	if err != nil {
		t.Fatal(err)
	}
	growth := Growth{Role: mtls.Platform, Hosts: hosts, SeatsEach: 2, FirstSeat: 10} // seats 6 to 9 were retired
	added, err := top.Grow(growth)
	if err != nil || len(added) != 501 {
		t.Fatal(len(added), err)
	}
	if m := added[0]; m.Name != "platform-7" || !slices.Equal(m.Seats, Seats{10, 11}) || m.Port != 7000 ||
		m.DataDir != "/var/lib/blindlot/platform-7" || m.AdminHost != "gpu-0" || m.ListenHost != "0.0.0.0" {
		t.Errorf("the first is %+v", m)
	}
	seats := map[string]int{}
	for _, m := range top.With(mtls.Platform) {
		seats[m.Zone] += len(m.Seats)
	}
	if seats["zone-1"] != 336 || seats["zone-2"] != 336 || seats["zone-3"] != 336 {
		t.Errorf("the zones have %v", seats)
	}
	if again, err := top.Grow(growth); err != nil || again != nil {
		t.Errorf("a repeat added %d: %v", len(again), err)
	}
	// A gateway beside a platform takes its zone and the next ports.
	gateways, err := top.Grow(Growth{Role: mtls.Gateway, Hosts: hosts[1:2]})
	if err != nil || gateways[0].Zone != added[1].Zone || gateways[0].Port != 7005 || gateways[0].Name != "gateway-4" {
		t.Errorf("%+v: %v", gateways, err)
	}
}

func TestNewPlatformsJoinTheNamedPoolAndItsRegion(t *testing.T) {
	plans := []PoolPlan{{Name: "eu", Region: "eu", Models: []string{"m"}, Nodes: 3}, {Name: "us", Region: "us", Models: []string{"m"}, Nodes: 3}}
	top := spread(t, plans)
	added, err := top.Grow(Growth{Role: mtls.Platform, Hosts: []Host{{Name: "g"}}, SeatsEach: 1, Pool: "us"})
	if err != nil || added[0].Region != "us" || added[0].Zone != "us-zone-1" || top.PoolOf(6) != "us" {
		t.Fatalf("%+v: %v", added, err)
	}
	for want, g := range map[string]Growth{
		"several pools": {Role: mtls.Platform, Hosts: []Host{{Name: "h"}}, SeatsEach: 1},
		"no pool":       {Role: mtls.Platform, Hosts: []Host{{Name: "h"}}, SeatsEach: 1, Pool: "asia"},
		"us-zone-1":     {Role: mtls.Platform, Hosts: []Host{{Name: "h", Zone: "us-zone-1"}}, SeatsEach: 1, Pool: "eu"},
		"at most":       {Role: mtls.Platform, Hosts: []Host{{Name: "h"}}, SeatsEach: 1 << 30, Pool: "eu"},
		"only platf":    {Role: mtls.Ledger, Hosts: []Host{{Name: "h"}}, Pool: "eu"},
	} {
		if _, err := spread(t, plans).Grow(g); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
	for _, bad := range []string{"a b c d", "http://a", "a zone-1 no-chip"} {
		if _, err := ParseHosts("ok\n" + bad); err == nil || !strings.Contains(err.Error(), "line 2") {
			t.Errorf("%q: %v", bad, err)
		}
	}
}

func TestANewMachineGetsNoAddressOfAnothers(t *testing.T) {
	for _, key := range []string{"admin_host", "listen_host"} {
		grow := func(line string) ([]Machine, error) {
			top := spread(t, nil)
			for i, m := range top.Machines {
				if own := fmt.Sprintf("10.0.0.%d", m.Host[0]); key == "admin_host" {
					top.Machines[i].AdminHost = own
				} else {
					top.Machines[i].ListenHost = own
				}
			}
			hosts, err := ParseHosts(line)
			if err != nil {
				return nil, err
			}
			return top.Grow(Growth{Role: mtls.Gateway, Hosts: hosts})
		}
		if _, err := grow("g"); err == nil || !strings.Contains(err.Error(), "g "+key+"=ADDR") {
			t.Errorf("with no %s: %v", key, err)
		}
		added, err := grow("g zone-2 " + key + "=10.0.1.1")
		if err != nil || added[0].Zone != "zone-2" || map[string]string{"admin_host": added[0].AdminHost, "listen_host": added[0].ListenHost}[key] != "10.0.1.1" {
			t.Errorf("%+v: %v", added, err)
		}
	}
}
