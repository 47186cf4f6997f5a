// Package roles is the table of servers: for each role, how to run it from its config file.
package roles

import (
	"context"
	"fmt"
	"time"

	"larchmere.example/blindlot/internal/audit/witness"
	"larchmere.example/blindlot/internal/operator/controller"
	"larchmere.example/blindlot/internal/operator/gateway"
	"larchmere.example/blindlot/internal/operator/issuer"
	"larchmere.example/blindlot/internal/operator/ledger"
	"larchmere.example/blindlot/internal/operator/platform"
	"larchmere.example/blindlot/internal/relay"
	"larchmere.example/blindlot/internal/server/daemon"
	"larchmere.example/blindlot/internal/server/economy"
	"larchmere.example/blindlot/internal/server/economy/collector"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/server/serve"
)

// ProcessIDMetric is the gauge by which a server tells its process ID.
const ProcessIDMetric = daemon.ProcessIDMetric

// A Role is one kind of server.
type Role struct {
	Name    mtls.Role
	Summary string
	// Serve serves until ctx ends, and then drains. It changes nothing that the whole process shares.
	Serve func(ctx context.Context, configFile string, newEnv func(name string) serve.Env) error
	// Create writes the first state of a new cluster's member. It is nil for a role that has none.
	Create func(ctx context.Context, configFile string) error
}

// Run is Serve for a process that runs only this server, with now as the wall clock.
func (r Role) Run(ctx context.Context, configFile string, now func() time.Time) error {
	economize(ctx, r.Name)
	return r.Serve(ctx, configFile, daemon.ProcessEnv(now))
}

// Table lists every role.
var Table = []Role{
	Define(mtls.Relay, "Run a relay, which passes on phones' requests without reading them", nil, relay.Run),
	Define(mtls.Gateway, "Run a gateway, which spends tokens and forwards questions to seats", nil, gateway.Run),
	Define(mtls.Issuer, "Run an issuer, which blind-signs tokens for accounts", nil, issuer.Run),
	Define(mtls.Ledger, "Run a ledger replica, which says yes to each token once", offline(ledger.Create), ledger.Run),
	Define(mtls.Log, "Run a log replica, whose leader is the controller", offline(controller.Create), controller.Run),
	Define(mtls.Witness, "Run a witness, which cosigns the log's checkpoints", witness.Create, witness.Run),
	Define(mtls.Platform, "Run a platform, which launches and attests its seats' nodes", nil, platform.Run),
}

// Named returns a role from the table.
func Named(name string) (Role, error) {
	for _, r := range Table {
		if string(r.Name) == name {
			return r, nil
		}
	}
	return Role{}, fmt.Errorf("there is no role %q", name)
}

// Define makes a role from its package's functions. create may be nil.
func Define[C daemon.Config](name mtls.Role, summary string, create func(context.Context, C) error, run func(context.Context, C, serve.Env) error) Role {
	r := Role{Name: name, Summary: summary}
	r.Serve = func(ctx context.Context, configFile string, newEnv func(string) serve.Env) error {
		return daemon.Run(ctx, configFile, newEnv, func(c C) daemon.Certificates { return certificates(c) }, run)
	}
	if create != nil {
		r.Create = func(ctx context.Context, configFile string) error {
			return daemon.WithConfig(configFile, func(c C) error { return create(ctx, c) })
		}
	}
	return r
}

// offline adapts a role's create that calls no peer.
func offline[C any](create func(C) error) func(context.Context, C) error {
	return func(_ context.Context, c C) error { return create(c) }
}

// certificates returns what a role's config says of them.
func certificates(c daemon.Config) (certs daemon.Certificates) {
	switch c := c.(type) {
	case relay.Config:
		certs.Public = c.Public
	case issuer.Config:
		certs.Public = c.Public
	case witness.Config:
		certs.Public = c.Public
	case platform.Config:
		for _, seat := range c.Seats {
			certs.Seats = append(certs.Seats, seat.Cert)
		}
	}
	return certs
}

// economize fits the runtime to a role until ctx ends. A ledger replica sets its processors itself.
// A log replica keeps all of them, since on one a collection of its garbage can outlast Raft's lease.
func economize(ctx context.Context, role mtls.Role) {
	if role == mtls.Relay { // It also has a program of its own.
		relay.Tune(ctx)
		return
	}
	if role == mtls.Log {
		collector.TuneForMemory(ctx)
		return
	}
	collector.Tune(ctx)
	switch role {
	case mtls.Gateway:
		economy.UseHugePages(512 << 20)
		go economy.RunBursty(ctx, 100*time.Millisecond)
	case mtls.Ledger, mtls.Issuer: // an issuer's batch takes milliseconds, which no other should wait behind
		economy.Gather(ctx, 32<<20)
		economy.LoosenTimers()
	case mtls.Platform: // no question waits for it, and each look wakes it
		go economy.Run(ctx, time.Second)
	default:
	}
}
