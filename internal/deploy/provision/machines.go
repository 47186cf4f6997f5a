package provision

import (
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"slices"

	"larchmere.example/blindlot/internal/audit/witness"
	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/deploy/topology"
	"larchmere.example/blindlot/internal/operator/controller"
	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/operator/gateway"
	"larchmere.example/blindlot/internal/operator/issuer"
	"larchmere.example/blindlot/internal/operator/issuer/account"
	"larchmere.example/blindlot/internal/operator/ledger"
	"larchmere.example/blindlot/internal/operator/log"
	"larchmere.example/blindlot/internal/operator/platform"
	"larchmere.example/blindlot/internal/operator/platform/simvendor"
	"larchmere.example/blindlot/internal/relay"
	"larchmere.example/blindlot/internal/server/mirror"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/server/serve"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/manifest/ledgerterms"
)

func (j *job) machines() {
	switch j.party {
	case App:
		j.trustRoot()
		return
	case Hardware:
		j.checkSecrets()
		j.seats()
		return
	}
	j.checkSecrets()
	c, replicas := j.certifier(), map[string]*replicaConfig{}
	for _, m := range j.topology.Machines {
		if partyOf(m) == j.party && j.err == nil {
			cfg := c.config(m)
			if m.Role == mtls.Ledger || m.Role == mtls.Log {
				replicas[m.Name] = new(replicaConfig)
				j.check(json.Unmarshal(j.marshal(cfg), replicas[m.Name]))
			}
			j.writeJSON(machineFile(m.Name, configFile), cfg)
			j.write(machineFile(m.Name, roleFile), fmt.Appendf(nil, "ROLE=%s\n", m.Role)) // for the systemd unit
		}
	}
	if j.opts.RenewAll {
		c.listRenewals()
	}
	if j.party == Operator {
		c.operator()
		j.writeJSON(publicFile(Operator, replicasFile), replicas)
	}
}

// place returns a relay's position among those of its zone.
func (c *certifier) place(m topology.Machine) (p relay.Place) {
	for _, e := range c.topology.Endpoints(mtls.Relay) {
		if e.Name == m.Name {
			p.Index = p.Of
		}
		if e.Zone == m.Zone {
			p.Of++
		}
	}
	return p
}

func (c *certifier) config(m topology.Machine) any {
	base := serve.Config{Name: m.Name, Zone: m.Zone, Admin: m.AdminAddr(), DataDir: config.Path(dataDir(m))}
	if m.Role == mtls.Witness {
		return c.witness(m, base)
	}
	base.Listen, base.TLS = m.Bound().Addr(), c.fabricTLS(m)
	follow := mirror.Config{TrustRoot: c.give(m, trustRootFile, c.public(App, trustRootFile)), Logs: c.topology.Endpoints(mtls.Log)}
	others := func(t *topology.Topology, role mtls.Role) []serve.Endpoint {
		return slices.DeleteFunc(t.Endpoints(role), func(e serve.Endpoint) bool { return e.Name == m.Name })
	}
	follow.Deputies = others(c.topology, mtls.Issuer)
	switch m.Role {
	case mtls.Relay:
		return c.relay(m, base, follow)
	case mtls.Gateway:
		c.writeJSON(machineFile(m.Name, serve.EarlierAdditionsFile), struct {
			Peers []serve.Endpoint `json:"peers,omitempty"`
		}{others(c.topology.In(m.Region), mtls.Gateway)})
		return gateway.Config{Config: base, KeySeed: c.giveOldSeed(m, GatewaySeedFile), Mirror: follow, Ledger: c.ledgerClient(m)}
	case mtls.Issuer:
		return issuer.Config{
			Config: base, Public: c.publicTLS(m), Seed: c.giveOldSeed(m, IssuerSeedFile), Accounts: c.accounts(m), Origins: c.topology.Origins,
			DailyQuota: c.topology.DailyQuota, Mirror: follow, Ledger: c.ledgerClient(m), Deputy: c.deputy(m), RegionZones: c.regionZones(m),
		}
	case mtls.Ledger:
		return ledger.Config{Config: base, Shard: c.shard(m.Shard), Generation: m.Generation, DigestKeys: c.digestKeys(m), Mirror: follow}
	case mtls.Log:
		c.writeJSON(machineFile(m.Name, serve.AdditionsFile), controller.Naming{NamesKey: c.give(m, NamesKeyFile, c.namesKey)})
		return controller.Config{Config: c.log(m, base), Controller: c.policy(follow.TrustRoot)}
	default:
		return platform.Config{Config: base, Mirror: follow, Seats: c.platformSeats(m)}
	}
}

// give puts a file in m's folder, and returns its path as m's config gives it.
func (j *job) give(m topology.Machine, name string, data []byte) config.Path {
	if data == nil {
		return ""
	}
	j.writeKey(machineFile(m.Name, name), data)
	return config.Path(name)
}

func (j *job) giveSecret(m topology.Machine, name string) config.Path {
	return j.give(m, name, j.secret(name))
}

// giveOldSeed passes on a seed that the first release made, for as long as the operator keeps it.
func (j *job) giveOldSeed(m topology.Machine, name string) config.Path {
	return j.give(m, name, j.existing(secretFile(j.party, name)))
}

func (c *certifier) witness(m topology.Machine, base serve.Config) witness.Config {
	witnesses := c.topology.With(mtls.Witness)
	cfg := witness.Config{
		Config: base, Public: c.publicTLS(m), Key: c.giveSecret(m, WitnessKeyFile),
		Origin: c.origin(), LogKeys: c.publicKeys(Operator).logKeys(),
		PeerRoots: c.give(m, "witness-ca.pem", c.publicRoots(witnesses)),
	}
	quorum := witness.Quorum{Size: c.topology.Quorum()}
	for _, w := range witnesses {
		key := c.publicKeys(partyOf(w)).Witness
		quorum.Witnesses = append(quorum.Witnesses, key)
		if !w.OtherSoftware {
			cfg.Peers = append(cfg.Peers, witness.Peer{URL: w.URL(), Key: key})
		}
	}
	c.writeJSON(machineFile(m.Name, serve.AdditionsFile), quorum)
	return cfg
}

func (j *job) log(m topology.Machine, base serve.Config) log.Config {
	witnesses := j.topology.With(mtls.Witness)
	cfg := log.Config{
		Config: base, Peers: j.topology.Endpoints(mtls.Log), Generation: logGeneration(m),
		Origin: j.origin(), SigningKeys: []config.Path{j.giveSecret(m, LogKeyFile)},
		Quorum: j.topology.Quorum(), WitnessRoots: j.give(m, "witness-ca.pem", j.publicRoots(witnesses)),
	}
	if j.hasPrevious(LogKeyFile) {
		cfg.SigningKeys = append(cfg.SigningKeys, j.giveSecret(m, previous(LogKeyFile)))
	}
	for _, w := range witnesses {
		if w.OtherSoftware {
			cfg.WitnessOnlyKeys = append(cfg.WitnessOnlyKeys, j.give(m, logKeyFor(w), j.keepLogKeyFor(w)))
		}
		cfg.Witnesses = append(cfg.Witnesses, j.listed(w))
	}
	return cfg
}

// listed returns a witness as the log and its deputies know it.
func (j *job) listed(w topology.Machine) log.Witness {
	listed := log.Witness{URL: w.URL(), Key: j.publicKeys(partyOf(w)).Witness.String(), RequestsPerDay: w.RequestsPerDay}
	if w.OtherSoftware {
		listed.RequestsPerDay = cmp.Or(w.RequestsPerDay, log.MinRequestsPerDay)
	}
	return listed
}

func (j *job) deputy(m topology.Machine) log.DeputyConfig {
	witnesses := j.topology.With(mtls.Witness)
	cfg := log.DeputyConfig{
		Quorum: j.topology.Quorum(), WitnessRoots: j.give(m, "witness-ca.pem", j.publicRoots(witnesses)), MaxOutage: j.topology.MaxLogOutage,
	}
	for _, w := range witnesses {
		cfg.Witnesses = append(cfg.Witnesses, j.listed(w))
	}
	return cfg
}

func (j *job) policy(trustRoot config.Path) controller.Policy {
	t, chosen := j.topology, j.topology.Controller
	if chosen.Shards == nil {
		chosen.Shards = t.Shards()
	}
	var seats uint32
	for _, m := range t.With(mtls.Platform) {
		seats = max(seats, slices.Max(m.Seats)+1)
	}
	digestKey := j.digestKeyIDs().Current
	return controller.Policy{
		TrustRoot: trustRoot, Seats: int(seats), Gateways: t.Endpoints(mtls.Gateway), Issuers: t.Endpoints(mtls.Issuer),
		Shards: chosen.Shards, Members: j.members(chosen.Shards), DigestKey: digestKey, DigestCheck: j.digestCheck(digestKey),
		Regions: j.regions(), GatewayKeyLife: chosen.GatewayKeyLife, TokenKeyLife: chosen.TokenKeyLife,
		FirstKeysAge: chosen.FirstKeysAge, Drain: chosen.Drain, Restart: chosen.Restart, Prove: chosen.Prove,
	}
}

// members lists the shards' replicas if any has five. Otherwise there is nothing to say, and every phone would fetch the list with each view.
func (j *job) members(shards []uint16) ledgerterms.ShardMembers {
	if !slices.ContainsFunc(shards, func(id uint16) bool { return len(j.topology.Replicas(id)) > 3 }) {
		return nil
	}
	all := ledgerterms.ShardMembers{}
	for _, id := range shards {
		all[id] = j.shard(id).Members()
	}
	return all
}

func (j *job) shard(id uint16) ledger.Shard {
	shard := ledger.Shard{ID: id}
	for _, m := range j.topology.Replicas(id) {
		shard.Replicas = append(shard.Replicas, m.Endpoint())
	}
	return shard
}

func (j *job) digestKeys(m topology.Machine) []ledger.DigestKey {
	var keys []ledger.DigestKey
	for _, id := range j.digestKeyIDs().Listed {
		keys = append(keys, ledger.DigestKey{ID: id, File: j.giveSecret(m, ledger.KeyFile(id))})
	}
	return keys
}

func (j *job) ledgerClient(m topology.Machine) ledger.ClientConfig {
	cfg := ledger.ClientConfig{Home: ledger.Home(j.topology.Home(m.Region)), DigestKeys: j.digestKeys(m)}
	for _, id := range j.topology.In(m.Region).Shards() {
		cfg.Shards = append(cfg.Shards, j.shard(id))
	}
	return cfg
}

func (j *job) accounts(m topology.Machine) account.Config {
	if a := j.topology.Accounts; a != nil {
		c := a.Config()
		if a.JWKSFile != "" {
			c.JWKSFile = j.give(m, jwksFile, j.providerKeys(a.JWKSFile))
		}
		return c
	}
	return account.Config{
		Issuer: account.DevelopmentIssuer, Rules: account.Rules{Audience: account.DevelopmentAudience},
		JWKSFile: j.give(m, jwksFile, j.public(App, jwksFile)),
	}
}

// providerKeys reads the key set that the topology names.
func (j *job) providerKeys(path config.Path) []byte {
	data, err := os.ReadFile(string(path))
	if err == nil {
		err = account.CheckJWKS(data)
	}
	if err != nil {
		j.check(fmt.Errorf(`key "accounts.jwks_file": %w`, err))
		return nil
	}
	return data
}

func (c *certifier) platformSeats(m topology.Machine) (seats []platform.SeatConfig) {
	if c.certified == nil {
		c.certified = c.seatCertificates(c.public(Hardware, seatsFile))
	}
	for i, seat := range m.Seats {
		cert, ok := c.certified[attest.Seat(seat)]
		if !ok || cert.Chip != c.topology.ChipOf(m, seat) {
			c.check(fmt.Errorf("%s does not certify seat %d as the topology has it: get a newer one from the party %q", c.folder.Path(publicFile(Hardware, seatsFile)), seat, Hardware))
		}
		pair := fmt.Sprintf("seats/%d.pem", seat)
		c.certifyPeer(machineFile(m.Name, pair), mtls.Holder{Peer: mtls.Peer{Role: mtls.Node, Name: mtls.NodeName(seat)}})
		seats = append(seats, platform.SeatConfig{
			Certificate: cert, RootKey: config.Path(sealedKeyFile(seat)), Listen: m.Bound().NodeAddr(i), Advertise: m.NodeAddr(i),
			Cert: config.Path(pair), Key: config.Path(pair), Config: c.chipConfig(m, seat),
		})
	}
	return seats
}

// operatorCertFile is the secret with which the operator's commands call the servers.
const operatorCertFile = "operator.pem"

// operator writes the config of the operator's commands. Only a folder that also holds the
// approver's key can publish.
func (c *certifier) operator() {
	pair := secretFile(Operator, operatorCertFile)
	c.certifyPeer(pair, mtls.Holder{Peer: mtls.Peer{Role: mtls.Operator, Name: "operator"}})
	removed := c.register.removed()
	cfg := api.OperatorConfig{
		Fleet: c.topology.Fleet, TLS: fabricFiles(pair, publicFile(Operator, caFile), publicFile(Relays, caFile)),
		Logs: c.topology.Endpoints(mtls.Log), Ledgers: c.topology.Endpoints(mtls.Ledger),
		ApproverKey:     config.Path(secretFile(App, ApproverFile)),
		RemovedGateways: removed.Of(mtls.Gateway), RemovedIssuers: removed.Of(mtls.Issuer),
	}
	if c.topology.HasChips() {
		cfg.SeatCertificates = config.Path(publicFile(Hardware, seatsFile))
	}
	if kind := c.topology.SimulatedHardware; kind != 0 {
		cfg.FirstTerms = new(simvendor.Public().Terms(simvendor.MachineOf(kind, 0)))
	}
	c.writeJSON(api.OperatorFile, cfg)
	servers := api.Servers{RelayRoots: config.Path(publicFile(Relays, caFile))}
	for _, m := range c.topology.Machines {
		server := api.Server{Name: m.Name, Role: m.Role, Region: m.Region, URL: m.Endpoint().URL("")}
		if m.Role == mtls.Relay {
			server.URL = m.URL()
		}
		if m.Role == mtls.Relay || m.Role == mtls.Gateway || m.Role == mtls.Issuer {
			servers.List = append(servers.List, server)
		}
	}
	c.writeJSON(api.ServersFile, servers)
}
