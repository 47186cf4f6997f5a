// Package topology describes a deployment: which machines there are, where each listens, and
// which seats and shards it serves. A topology holds no secret, and every party has a copy.
package topology

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"strconv"

	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/operator/issuer/account"
	"larchmere.example/blindlot/internal/operator/log"
	"larchmere.example/blindlot/internal/server/cors"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/server/serve"
	"larchmere.example/blindlot/internal/verify/evidence"
)

// A Topology is the content of a topology file.
type Topology struct {
	// Fleet names the deployment in every signature. It never changes.
	Fleet    string    `json:"fleet"`
	Machines []Machine `json:"machines"`
	// Pools divide the seats among several models. A fleet with one model needs none.
	Pools []Pool `json:"pools,omitempty"`

	// Development marks the trust root as that of a fleet that protects nobody, and waives CheckProduction.
	Development bool `json:"development,omitempty"`

	// Hardware has the trust root demand a chip's report of every seat, so every platform needs a Chip.
	Hardware bool `json:"hardware,omitempty"`
	// SimulatedHardware gives each seat of a development fleet a chip of that kind from a simulated vendor.
	SimulatedHardware evidence.Kind `json:"simulated_hardware,omitzero"`

	// Accounts is whoever signs the users' JWTs. Without it, a development key does.
	Accounts *Accounts `json:"accounts,omitempty"`
	// DailyQuota is the number of tokens that an account may get in a day.
	DailyQuota uint32 `json:"daily_quota,omitempty"`
	// Origins are those of the web pages that may call the relays and issuers.
	Origins cors.Origins `json:"origins,omitempty"`

	// WitnessQuorum is the least that bears two bad witnesses, unless it is set: 5 of 7.
	WitnessQuorum int `json:"witness_quorum,omitempty"`
	// MaxLogOutage is how long issuers keep the last checkpoint cosigned while the log is down. The default and the most is a day.
	MaxLogOutage log.OutageLimit `json:"max_log_outage,omitempty"`
	// MinLiveSeats is 60% of the first pool's seats, unless it is set.
	MinLiveSeats   int             `json:"min_live_seats,omitempty"`
	MaxManifestAge config.Duration `json:"max_manifest_age,omitempty"`
	MinKeyLifetime config.Duration `json:"min_key_lifetime,omitempty"`

	// CertificateLife is how long the machines' certificates last: 90 days, unless it is set.
	CertificateLife config.Duration `json:"certificate_life,omitempty"`

	Controller Controller `json:"controller,omitzero"`
}

// Controller holds the keys of a log replica's "controller" section that are a matter of choice.
type Controller struct {
	GatewayKeyLife config.Duration `json:"gateway_key_life,omitempty"`
	TokenKeyLife   config.Duration `json:"token_key_life,omitempty"`
	FirstKeysAge   config.Duration `json:"first_keys_age,omitempty"`
	Drain          config.Duration `json:"drain,omitempty"`
	Restart        config.Duration `json:"restart,omitempty"`
	Prove          config.Duration `json:"prove,omitempty"`
	// Shards get the ledger epochs that open from now on: all of them, unless it is set.
	// Leave a new shard out until every gateway and issuer knows it.
	Shards []uint16 `json:"shards,omitempty"`
}

// Accounts names an identity provider, and says which of its accounts get how many tokens.
type Accounts struct {
	Issuer string `json:"issuer"`
	// Exactly one of JWKSURL and JWKSFile names the provider's keys. Provisioning copies a file to each issuer.
	JWKSURL  string      `json:"jwks_url,omitempty"`
	JWKSFile config.Path `json:"jwks_file,omitempty"`
	account.Rules
}

// Config returns the section as an issuer has it.
func (a Accounts) Config() account.Config {
	return account.Config{Issuer: a.Issuer, Rules: a.Rules, JWKSURL: a.JWKSURL, JWKSFile: a.JWKSFile}
}

// A Machine runs one server. Several may share a host.
type Machine struct {
	Name string    `json:"name"`
	Role mtls.Role `json:"role"`
	Zone string    `json:"zone,omitempty"`

	// Region is left out in a fleet that has none, and by a witness. Each zone lies in one region.
	Region string `json:"region,omitempty"`
	// Host is where the other machines reach it.
	Host string `json:"host"`
	// ListenHost is the address that it binds, if that is not Host: "0.0.0.0" for all.
	ListenHost string `json:"listen_host,omitempty"`
	// AdminHost is the address that it binds for health checks and metrics, which have no
	// authentication. It is loopback unless it is set.
	AdminHost string `json:"admin_host,omitempty"`
	// Port is the first of its ports. The others follow: see Ports.
	Port int `json:"port"`

	// PublicURL is where a relay, an issuer or a witness is reached, if that is not Host and its
	// public port. That port is then open on every interface.
	PublicURL string `json:"public_url,omitempty"`

	// Unlisted keeps a relay or an issuer out of the trust root, and in service for the apps that still know it.
	Unlisted bool `json:"unlisted,omitempty"`

	// OtherSoftware marks a witness that does not run Blindlot's. The others do not count on it
	// as a peer, and it goes on knowing the log by the key that it was first given.
	OtherSoftware bool `json:"other_software,omitempty"`
	// RequestsPerDay is the most that a witness allows the log. By default ours has no limit,
	// and one that runs other software has 8,640.
	RequestsPerDay int `json:"requests_per_day,omitempty"`

	// PublicCert and PublicKey name files on the machine that hold a certificate from a
	// public authority. Without them, the machine's own party issues one.
	PublicCert string `json:"public_cert,omitempty"`
	PublicKey  string `json:"public_key,omitempty"`

	// Shard is the one of which a ledger machine is a replica.
	Shard uint16 `json:"shard,omitempty"`
	// Generation is raised when a new machine takes over the name. A witness and a platform have none.
	Generation uint16 `json:"generation,omitempty"`
	// Replacement is drawn anew with each generation. It is below ReplacementIDs.
	Replacement mtls.ReplacementID `json:"replacement,omitempty"`

	// Seats are those that a platform serves.
	Seats Seats `json:"seats,omitempty"`
	// Chip is the confidential processor of a platform with one seat.
	Chip evidence.Chip `json:"chip,omitzero"`
	// ChipCertificate names a file on that machine with AMD's certificate for the chip, if its host supplies none.
	ChipCertificate string `json:"chip_certificate,omitempty"`

	// DataDir is where the server writes. It is beside the machines' folders unless it is set.
	DataDir string `json:"data_dir,omitempty"`
}

// Roles lists what a machine can be.
var Roles = []mtls.Role{mtls.Witness, mtls.Log, mtls.Ledger, mtls.Issuer, mtls.Gateway, mtls.Relay, mtls.Platform}

// A machine's ports, counted from its first.
const (
	fabricPort = iota
	adminPort
	publicPort
	firstNodePort
)

// Ports is the number of ports that m takes: one for other servers, one for health and
// metrics, one for the public, and then one for each seat.
func (m Machine) Ports() int { return firstNodePort + len(m.Seats) }

func (m Machine) addr(offset int) string {
	return net.JoinHostPort(m.Host, strconv.Itoa(m.Port+offset))
}

// Bound returns m as it sees itself: its addresses are those that it listens on.
func (m Machine) Bound() Machine {
	m.Host = cmp.Or(m.ListenHost, m.Host)
	return m
}

// Addr is where other servers reach m.
func (m Machine) Addr() string { return m.addr(fabricPort) }

// AdminAddr is where m serves health checks and metrics.
func (m Machine) AdminAddr() string {
	if m.AdminHost != "" || !net.ParseIP(m.Host).IsLoopback() {
		m.Host = cmp.Or(m.AdminHost, "127.0.0.1")
	}
	return m.addr(adminPort)
}

// IsPublic reports whether m's callers come without a certificate.
func (m Machine) IsPublic() bool {
	return m.Role == mtls.Relay || m.Role == mtls.Issuer || m.Role == mtls.Witness
}

// PublicAddr is where a public machine listens for them.
func (m Machine) PublicAddr() string {
	if m.PublicURL != "" {
		m.Host = ""
	}
	return m.addr(publicPort)
}

// DirectPublicAddr is where they reach its own host.
func (m Machine) DirectPublicAddr() string { return m.addr(publicPort) }

// URL is where they reach it.
func (m Machine) URL() string { return cmp.Or(m.PublicURL, "https://"+m.PublicAddr()) }

// NodeAddr is where the node of a platform's ith seat listens.
func (m Machine) NodeAddr(i int) string { return m.addr(firstNodePort + i) }

// TLSAddrs returns every address of m's host at which it may show a certificate.
func (m Machine) TLSAddrs() []string {
	addrs := []string{m.Addr()}
	if m.IsPublic() {
		addrs = append(addrs, m.DirectPublicAddr())
	}
	for i := range m.Seats {
		addrs = append(addrs, m.NodeAddr(i))
	}
	return addrs
}

// Endpoint is m as other servers' configs name it.
func (m Machine) Endpoint() serve.Endpoint {
	return serve.Endpoint{Name: m.Name, Zone: m.Zone, Addr: m.Addr()}
}

// Load reads and checks a topology file.
func Load(path string) (*Topology, error) {
	var t Topology
	if err := config.Load(path, &t); err != nil {
		return nil, err
	}
	return &t, nil
}

// Machine returns the machine with that name.
func (t *Topology) Machine(name string) (Machine, error) {
	if i := slices.IndexFunc(t.Machines, func(m Machine) bool { return m.Name == name }); i >= 0 {
		return t.Machines[i], nil
	}
	return Machine{}, fmt.Errorf("the topology has no machine %q", name)
}

// ReplacementIDs bounds the IDs of replacements, which have nine digits.
const ReplacementIDs = 1_000_000_000

// Replace moves a machine's name to a new host. Any but a witness gets the next generation and a random ID, so that
// its peers refuse the old machine should it ever come back.
func (t *Topology) Replace(name, host string) error {
	m, err := t.Machine(name)
	switch {
	case err != nil:
		return err
	case m.Role == mtls.Platform:
		return errors.New("a seat is its hardware, so a platform is not replaced: retire its seats and add new ones")
	case m.Role != mtls.Witness:
		const least = ReplacementIDs / 10
		m.Generation, m.Replacement = m.Generation+1, least+rand.N[mtls.ReplacementID](ReplacementIDs-least)
	}
	known := m.URL()
	m.Host = cmp.Or(host, m.Host)
	if (m.Role == mtls.Relay || m.Role == mtls.Issuer) && m.URL() != known {
		return fmt.Errorf(`nothing was changed: phones know %s only as %s, and would lose it.
Either lead that address to the new host, give it as the machine's "public_url", and run this again.
Or add the new machine under a name of its own, provision, start it, publish a trust root that names it, and then remove %s`, name, known, name)
	}
	t.Machines[slices.IndexFunc(t.Machines, func(m Machine) bool { return m.Name == name })] = m
	return t.Validate()
}

// With returns the machines that have a role.
// Provisioning calls it for each of thousands of machines, so it copies no others.
func (t *Topology) With(role mtls.Role) (list []Machine) {
	for i := range t.Machines {
		if t.Machines[i].Role == role {
			list = append(list, t.Machines[i])
		}
	}
	return list
}

// Endpoints returns the machines that have a role, as configs name them.
func (t *Topology) Endpoints(role mtls.Role) []serve.Endpoint {
	var list []serve.Endpoint
	for _, m := range t.With(role) {
		list = append(list, m.Endpoint())
	}
	return list
}

// Shards returns the ledger's shards, in order.
func (t *Topology) Shards() []uint16 {
	var ids []uint16
	for _, m := range t.With(mtls.Ledger) {
		ids = append(ids, m.Shard)
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}

// Replicas returns a shard's machines, by name.
func (t *Topology) Replicas(shard uint16) []Machine {
	list := slices.DeleteFunc(t.With(mtls.Ledger), func(m Machine) bool { return m.Shard != shard })
	slices.SortFunc(list, func(a, b Machine) int { return cmp.Compare(a.Name, b.Name) })
	return list
}

// SeatCount is the number of seats that the platforms serve.
func (t *Topology) SeatCount() (n int) {
	for _, m := range t.Machines {
		n += len(m.Seats)
	}
	return n
}

// Floor is the least number of live seats that a phone accepts in the first pool.
func (t *Topology) Floor() int { return cmp.Or(t.MinLiveSeats, (t.firstPoolSize()*6+9)/10) }

// Quorum is the number of cosignatures that a checkpoint needs.
func (t *Topology) Quorum() int {
	return cmp.Or(t.WitnessQuorum, leastQuorum(len(t.With(mtls.Witness))))
}

// leastQuorum bears two bad witnesses, if there are more than two.
func leastQuorum(witnesses int) int {
	return min(witnesses, (witnesses+2)/2+1)
}
