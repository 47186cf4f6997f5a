// Package controller turns platforms' heartbeats, gateways' reports and operators' orders into manifests.
//
// It runs inside each replica of the log and acts only in the leader, so it
// survives whatever the log survives. It sees the fleet's health and never a
// question, a token or a device. Phones do not trust it: all that it decides
// reaches them as public, cosigned log entries.
//
// An order is acknowledged only once its effect is on a majority's disks and,
// if it changed the manifest, cosigned. Package health judges the seats, and
// package plan makes the decisions.
package controller

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"larchmere.example/blindlot/internal/operator/log"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/server/serve"
	"larchmere.example/blindlot/internal/verify/trustroot"
	"larchmere.example/blindlot/internal/verify/trustroot/rootfile"
)

type controller struct {
	cfg       Config
	env       serve.Env
	firstRoot *trustroot.Root
	keys      *publicKeys
	ledger    ledgerReports
	binaries  *binaries
	nameSeal  nameSeal
	// askReleases asks servers, each at its URL, whether they know lives. It leaves out those that do not answer.
	askReleases func(context.Context, map[mtls.Peer]string) map[string]bool
	// peerClocks asks the other replicas for the time.
	peerClocks func(context.Context) []time.Time
	roll       roll
	referral   []byte
	evictions  atomic.Int64
	leader     atomic.Pointer[leader] // nil unless this replica leads
	// reread is the policy of the config as it is now, or nil until that has been read again.
	reread atomic.Pointer[Policy]
}

// follow takes in the machines of a changed config.
func (c *controller) follow(next Config) {
	c.keys.setMachines(next.Controller)
	c.reread.Store(&next.Controller)
}

// policy returns the config's policy, with the shards, gateways, issuers and regions that it has now.
func (c *controller) policy() Policy {
	p := c.cfg.Controller
	if now := c.reread.Load(); now != nil {
		p.Shards, p.Members, p.Gateways, p.Issuers, p.Regions = now.Shards, now.Members, now.Gateways, now.Issuers, now.Regions
	}
	return p
}

// Create makes the data folder of one replica of a new log.
func Create(cfg Config) error { return log.Create(cfg.Config) }

// Run serves one replica of the log, and its controller, until ctx ends.
func Run(ctx context.Context, cfg Config, env serve.Env) error {
	id, err := mtls.Load(cfg.TLS)
	if err != nil {
		return err
	}
	root, err := rootfile.Load(string(cfg.Controller.TrustRoot))
	if err != nil {
		return err
	}
	seal, err := cfg.loadSeal()
	if err != nil {
		return err
	}
	c := &controller{
		cfg: cfg, env: env, firstRoot: root, nameSeal: seal, referral: referral(cfg.Peers),
		keys:     newPublicKeys(cfg.Controller, id, env.Log),
		binaries: newBinaries(binariesDir(cfg)),
	}
	c.peerClocks = func(ctx context.Context) []time.Time {
		client := id.HTTPClient(mtls.Log)
		defer client.CloseIdleConnections()
		return peerClocks(ctx, cfg, client)
	}
	c.askReleases = func(ctx context.Context, servers map[mtls.Peer]string) map[string]bool {
		return askReleases(ctx, id, servers)
	}
	env.Needs("binaries", c.binaries.readiness)
	c.registerMetrics()
	c.registerApprovalMetrics()
	c.registerKeyMetrics()
	c.registerLedgerMetrics()
	env.Gauge("blindlot_controller_spenders_lacking_shards", "Servers that have not said that they know their region's ledger shards.",
		func() float64 { return float64(len(c.unawareSpenders())) })
	serve.FollowConfig(env, c.follow)

	var background sync.WaitGroup
	defer background.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	background.Go(func() { c.binaries.copyFromPeers(ctx, cfg, id, env.Log) })
	background.Go(func() { c.keys.run(ctx) })
	background.Go(func() { c.askSpenders(ctx, id) })
	return log.Run(ctx, cfg.Config, env, app{c.routes(), c})
}
