package topology

import (
	"cmp"
	"fmt"
	"slices"

	"larchmere.example/blindlot/internal/server/mtls"
)

// A Size counts the machines of a standard deployment. Zero values give the smallest in
// which any one machine, or one zone of three, may fail.
type Size struct {
	Seats, Zones, Logs                           int
	Relays, Gateways, Issuers, Shards, Platforms int
	// ShardReplicas is 3, or 5 for a shard that goes on while one replica is dead and another restarts.
	ShardReplicas int
}

// maxPlatforms keeps a large fleet on one host from doubling its processes, and still
// leaves a lost platform with only a thirtieth of the seats.
const maxPlatforms = 30

// ZoneName names a standard deployment's zones, counted from 1.
func ZoneName(zone int) string { return fmt.Sprint("zone-", zone) }

// Standard returns a deployment with its machines and seats spread evenly over the zones.
// Every host is loopback, and the caller assigns ports.
func Standard(fleet string, size Size) *Topology {
	t := &Topology{Fleet: fleet}
	t.add("", size, mtls.Witness, 7, func(m *Machine, _ int) { m.Zone = "" })
	t.add("", size, mtls.Log, or(size.Logs, 3), nil)
	t.addServers("", size)
	t.addPlatforms("", size)
	return t
}

func or(n, fallback int) int {
	if n > 0 {
		return n
	}
	return fallback
}

// add deals more machines of a role to a region's zones. adjust may be nil.
func (t *Topology) add(region string, size Size, role mtls.Role, count int, adjust func(m *Machine, i int)) {
	before := len(t.With(role))
	for i := range count {
		m := Machine{Name: fmt.Sprintf("%s-%d", role, before+i+1), Role: role, Zone: t.zoneIn(region, i%or(size.Zones, 3)+1), Region: region, Host: "127.0.0.1"}
		if adjust != nil {
			adjust(&m, i)
		}
		t.Machines = append(t.Machines, m)
	}
}

// addServers adds those that each region has of its own.
func (t *Topology) addServers(region string, size Size) {
	zones, firstShard := or(size.Zones, 3), 0
	if shards := t.Shards(); shards != nil {
		firstShard = int(slices.Max(shards)) + 1
	}
	replicas := or(size.ShardReplicas, 3)
	t.add(region, size, mtls.Ledger, replicas*or(size.Shards, 2), func(m *Machine, i int) {
		m.Name, m.Shard = fmt.Sprintf("ledger-%d%c", firstShard+i/replicas, 'a'+i%replicas), uint16(firstShard+i/replicas)
	})
	issuers, gateways := or(size.Issuers, max(3, zones)), or(size.Gateways, max(3, zones))
	t.add(region, size, mtls.Issuer, issuers, func(m *Machine, i int) {
		// A ledger replica that restarts while a zone is lost needs gateways or issuers in two others.
		if issuers == 2 && gateways == 2 {
			m.Zone = t.zoneIn(region, (i+1)%zones+1)
		}
	})
	t.add(region, size, mtls.Gateway, gateways, nil)
	t.add(region, size, mtls.Relay, or(size.Relays, max(3, zones)), nil)
}

// addPlatforms adds the platforms of so many more seats.
func (t *Topology) addPlatforms(region string, size Size) {
	zones, seat := or(size.Zones, 3), uint32(t.SeatCount())
	platforms := min(size.Seats, cmp.Or(max(size.Platforms, 0), max(zones, maxPlatforms/zones*zones)))
	t.add(region, size, mtls.Platform, platforms, func(m *Machine, i int) {
		// Zones get equal seats even if they have unequal platforms: a rollout moves only
		// as many seats at once as could be spared with the largest zone lost.
		used := min(zones, platforms)
		for range dealt(dealt(size.Seats, used, i%used), dealt(platforms, used, i%used), i/used) {
			m.Seats = append(m.Seats, seat)
			seat++
		}
	})
}

// dealt returns how many of n things the ith of some takers gets, if they take one each in turn.
func dealt(n, takers, i int) int { return (n - i + takers - 1) / takers }

// Ports is the number of ports that the machines take together.
func (t *Topology) Ports() (n int) {
	for _, m := range t.Machines {
		n += m.Ports()
	}
	return n
}

// AssignPorts gives the machines consecutive ports, from first.
func (t *Topology) AssignPorts(first int) {
	for i := range t.Machines {
		t.Machines[i].Port = first
		first += t.Machines[i].Ports()
	}
}

// hostsIn returns a region's part of a list that has as many hosts for each region, the first region's first.
// Any other list does not say which host is where, so every region gets all of it, and CheckProduction refuses the result.
func (t *Topology) hostsIn(region string, hosts []string) []string {
	regions := t.Regions()
	if region == "" || len(hosts)%len(regions) != 0 {
		return hosts
	}
	each := len(hosts) / len(regions)
	return hosts[each*slices.Index(regions, region):][:each]
}

// Spread deals each region's hosts to its zones in turn, and each zone's machines to its hosts, with
// ports from first on each. Witnesses take all the hosts in turn.
func (t *Topology) Spread(hosts []string, first int) {
	hostsOf := map[string][]string{"": hosts}
	for _, m := range t.Machines {
		if hostsOf[m.Zone] != nil {
			continue
		}
		own, zones := t.hostsIn(m.Region, hosts), t.In(m.Region).Zones()
		for i := range max(len(own), len(zones)) {
			zone := zones[i%len(zones)]
			hostsOf[zone] = append(hostsOf[zone], own[i%len(own)])
		}
	}
	turns, used := map[string]int{}, map[string]int{}
	for i := range t.Machines {
		m := &t.Machines[i]
		m.Host = hostsOf[m.Zone][turns[m.Zone]%len(hostsOf[m.Zone])]
		m.Port = first + used[m.Host]
		turns[m.Zone]++
		used[m.Host] += m.Ports()
	}
}
