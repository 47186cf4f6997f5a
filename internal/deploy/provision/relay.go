package provision

import (
	"net/url"
	"slices"

	"larchmere.example/blindlot/internal/deploy/topology"
	"larchmere.example/blindlot/internal/relay"
	"larchmere.example/blindlot/internal/server/mirror"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/server/serve"
)

func (c *certifier) relay(m topology.Machine, base serve.Config, follow mirror.Config) relay.Config {
	region := c.topology.In(m.Region)
	return relay.Config{
		Config: base, Public: c.publicTLS(m), URL: m.URL(), Origins: c.topology.Origins,
		Peers:    slices.DeleteFunc(region.Endpoints(mtls.Relay), func(e serve.Endpoint) bool { return e.Name == m.Name }),
		Gateways: region.Endpoints(mtls.Gateway), Place: c.place(m), Mirror: follow,
	}
}

// publicHosts returns the names for m's public certificate. A relay's has those of all its region's relays,
// since a phone offers a ticket only to a relay that its issuer's certificate names.
func (c *certifier) publicHosts(m topology.Machine) (hosts []string) {
	named := []topology.Machine{m}
	if m.Role == mtls.Relay {
		named = c.topology.In(m.Region).With(mtls.Relay)
	}
	for _, n := range named {
		if u, err := url.Parse(n.URL()); c.check(err) && !slices.Contains(hosts, u.Hostname()) {
			hosts = append(hosts, u.Hostname())
		}
	}
	return hosts
}
