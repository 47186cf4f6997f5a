package topology

import (
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"

	"larchmere.example/blindlot/internal/server/mtls"
)

// CheckProduction reports what would let the operator alone break a promise to users.
// Replicas of two regions that are named as staying may share a host, since they can leave it only one at a time.
func (t *Topology) CheckProduction(staying ...string) error {
	var problems []error
	if t.Accounts == nil {
		problems = append(problems, errors.New(`key "accounts" is missing, so every phone would share one development account`))
	}
	if t.SimulatedHardware != 0 {
		problems = append(problems, errors.New(`key "simulated_hardware" is set, and anybody can make that vendor's reports`))
	}
	onHost := map[string][]Machine{}
	for _, m := range t.Machines {
		onHost[m.hostKey()] = append(onHost[m.hostKey()], m)
	}
	for _, m := range t.Machines {
		if m.Role != mtls.Relay && m.Role != mtls.Witness {
			continue
		}
		for _, other := range onHost[m.hostKey()] {
			// The relays are one party, and each witness is another.
			if other.Name != m.Name && (m.Role == mtls.Witness || other.Role != mtls.Relay) {
				problems = append(problems, fmt.Errorf("%s shares the host %s with %s, which another party runs", m.Name, m.Host, other.Name))
				break
			}
		}
	}
	if problems = append(problems, t.mixedHosts(staying)...); problems == nil {
		return nil
	}
	return fmt.Errorf("this topology is unfit for production:\n%w\nTo try Blindlot out, set \"development\": true in it", errors.Join(problems...))
}

// mixedHosts reports each of the operator's hosts that serves two regions. One name may stand for relays in
// several places, and a relay reads no question.
func (t *Topology) mixedHosts(staying []string) (problems []error) {
	entangled := func(m Machine) bool {
		return slices.Contains(staying, m.Name) && slices.ContainsFunc(t.Machines, func(other Machine) bool {
			return other.Region != m.Region && other.Region != "" && slices.Contains(staying, other.Name) && other.hostKey() == m.hostKey()
		})
	}
	first, reported := map[string]Machine{}, map[string]bool{}
	for _, m := range t.Machines {
		host := m.hostKey()
		switch other, met := first[host]; {
		case m.Region == "" || m.Role == mtls.Relay || reported[host] || entangled(m):
		case !met:
			first[host] = m
		case other.Region != m.Region:
			reported[host] = true
			problems = append(problems, fmt.Errorf("the host %s has %s of region %q and %s of region %q: each region needs hosts of its own",
				m.Host, other.Name, other.Region, m.Name, m.Region))
		}
	}
	return problems
}

// hostKey is equal for two machines that are evidently on one host.
func (m Machine) hostKey() string {
	name := strings.TrimSuffix(strings.ToLower(m.Host), ".")
	ip := net.ParseIP(name)
	switch {
	case name == "localhost" || ip.IsLoopback():
		return "localhost"
	case ip != nil:
		return ip.String()
	}
	return name
}

// Rehost deals the machines of one role to hosts of their own, with ports from first on each.
func (t *Topology) Rehost(role mtls.Role, hosts []string, first int) {
	used, turn := map[string]int{}, 0
	for _, m := range t.Machines {
		if m.Role != role {
			used[m.Host] = max(used[m.Host], m.Port+m.Ports()-first)
		}
	}
	for i := range t.Machines {
		if m := &t.Machines[i]; m.Role == role {
			own := t.hostsIn(m.Region, hosts)
			m.Host = own[turn%len(own)]
			m.Port = first + used[m.Host]
			used[m.Host] += m.Ports()
			turn++
		}
	}
}
