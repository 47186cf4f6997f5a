// Package roles is the table of servers: for each role, how to run it from its config file.
package roles

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"syscall"
	"time"

	"larchmere.example/blindlot/internal/audit/witness"
	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/base/durable"
	"larchmere.example/blindlot/internal/operator/controller"
	"larchmere.example/blindlot/internal/operator/gateway"
	"larchmere.example/blindlot/internal/operator/issuer"
	"larchmere.example/blindlot/internal/operator/ledger"
	"larchmere.example/blindlot/internal/operator/platform"
	"larchmere.example/blindlot/internal/relay"
	"larchmere.example/blindlot/internal/server/economy"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/server/serve"
)

// ProcessIDMetric is the gauge by which a server tells its process ID.
const ProcessIDMetric = "blindlot_process_id"

// A Role is one kind of server.
type Role struct {
	Name    mtls.Role
	Summary string
	// Run serves until ctx ends, with now as the wall clock, and then drains.
	Run func(ctx context.Context, configFile string, now func() time.Time) error
	// Create writes the first state of a new cluster's member. It is nil for a role that has none.
	Create func(configFile string) error
}

// Table lists every role.
var Table = []Role{
	Define(mtls.Relay, "Run a relay, which passes on phones' requests without reading them", nil, relay.Run),
	Define(mtls.Gateway, "Run a gateway, which spends tokens and forwards questions to seats", nil, gateway.Run),
	Define(mtls.Issuer, "Run an issuer, which blind-signs tokens for accounts", nil, issuer.Run),
	Define(mtls.Ledger, "Run a ledger replica, which says yes to each token once", ledger.Create, ledger.Run),
	Define(mtls.Log, "Run a log replica, whose leader is the controller", controller.Create, controller.Run),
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

// A Config is one that embeds serve.Config.
type Config interface{ Common() serve.Config }

// Define makes a role from its package's functions. create may be nil.
func Define[C Config](name mtls.Role, summary string, create func(C) error, run func(context.Context, C, serve.Env) error) Role {
	r := Role{Name: name, Summary: summary}
	r.Run = func(ctx context.Context, configFile string, now func() time.Time) error {
		return withConfig(configFile, func(c C) error {
			env := serve.NewEnv(c.Common().Name)
			env.Now = now
			slog.SetDefault(env.Log) // libraries log JSON too
			economize(ctx, name)
			if err := env.ObserveCertificates(c.Common().TLS, publicTLS(c)); err != nil {
				return fmt.Errorf("%s: %w", configFile, err)
			}
			following, stop := context.WithCancel(ctx)
			defer stop()
			go followConfig(following, configFile, c, env)
			return withAdmin(ctx, c.Common().Admin, env, func(ctx context.Context) error { return run(ctx, c, env) })
		})
	}
	if create != nil {
		r.Create = func(configFile string) error { return withConfig(configFile, create) }
	}
	return r
}

// publicTLS returns the public listener of a role that has one.
func publicTLS(c Config) serve.PublicTLS {
	switch c := c.(type) {
	case relay.Config:
		return c.Public
	case issuer.Config:
		return c.Public
	case witness.Config:
		return c.Public
	}
	return serve.PublicTLS{}
}

// economize fits the runtime to a role until ctx ends. A ledger replica sets its processors itself.
func economize(ctx context.Context, role mtls.Role) {
	switch role {
	case mtls.Relay:
		economy.CollectSeldom()
		fallthrough
	case mtls.Gateway:
		economy.Gather(ctx, 32<<20)
		go economy.Run(ctx, 100*time.Millisecond)
	case mtls.Ledger, mtls.Issuer: // an issuer's batch takes milliseconds, which no other should wait behind
		economy.Gather(ctx, 32<<20)
	case mtls.Platform, mtls.Log: // no question waits for these two, and each look wakes them
		go economy.Run(ctx, time.Second)
	default:
	}
}

// withConfig loads a config and holds the lock on its data folder, which two servers must never share.
func withConfig[C Config](configFile string, use func(C) error) error {
	var c C
	if err := config.Load(configFile, &c); err != nil {
		return err
	}
	lock, err := LockDir(string(c.Common().DataDir))
	if err != nil {
		return err
	}
	defer lock.Close()
	durable.SweepTree(string(c.Common().DataDir))
	return use(c)
}

// LockDir creates dir if need be, and locks it until the result is closed or this process ends.
// It writes nothing there, so it works on a full disk. It waits a moment for a holder that was just killed.
func LockDir(dir string) (*os.File, error) {
	if err := durable.MkdirAll(dir); err != nil {
		return nil, err
	}
	f, err := os.Open(dir)
	if err != nil {
		return nil, err
	}
	for deadline := time.Now().Add(time.Second); ; time.Sleep(20 * time.Millisecond) {
		if err = syscall.Flock(int(f.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err == nil {
			return f, nil
		} else if !errors.Is(err, syscall.EWOULDBLOCK) || time.Now().After(deadline) {
			return nil, errors.Join(fmt.Errorf("%s is in use by another process: %w", dir, err), f.Close())
		}
	}
}

// withAdmin serves health checks for as long as run takes, its drain included.
func withAdmin(ctx context.Context, addr string, env serve.Env, run func(context.Context) error) error {
	env.Gauge(ProcessIDMetric, "The server's process ID.", func() float64 { return float64(os.Getpid()) })
	running, stop := context.WithCancel(ctx)
	defer stop()
	context.AfterFunc(running, func() { env.Needs("running", func() error { return errors.New("draining") }) })

	serving, stopServing := context.WithCancel(context.WithoutCancel(ctx))
	defer stopServing()
	failed := make(chan error, 1)
	go func() {
		if err := serve.Admin(serving, addr, env); err != nil {
			failed <- fmt.Errorf(`key "admin": %w`, err)
			stop()
		}
	}()
	err := run(running)
	select {
	case err = <-failed:
	default:
	}
	if ctx.Err() != nil && errors.Is(err, context.Canceled) {
		return nil
	}
	return err
}
