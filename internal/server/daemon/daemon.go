// Package daemon runs one server as a process: from its config file, with its data folder locked, and with health checks.
package daemon

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"time"

	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/base/durable"
	"larchmere.example/blindlot/internal/base/durable/hung"
	"larchmere.example/blindlot/internal/base/durable/sweep"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/server/renewal"
	"larchmere.example/blindlot/internal/server/serve"
)

// ProcessIDMetric is the gauge by which a server tells its process ID.
const ProcessIDMetric = "blindlot_process_id"

// A Config is one that embeds serve.Config.
type Config interface {
	serve.LogUser
	Common() serve.Config
}

// ProcessEnv returns the maker of the Env of a process that runs one server, with now as its wall clock.
func ProcessEnv(now func() time.Time) func(name string) serve.Env {
	return func(name string) serve.Env {
		env := serve.NewEnv(name)
		env.Now = now
		slog.SetDefault(env.Log) // libraries log JSON too
		return env
	}
}

// Certificates says which ones a server has besides that of its "tls" section.
type Certificates struct {
	Public serve.PublicTLS
	Seats  []config.Path
}

// Run serves until ctx ends, and then drains. Meanwhile it follows the config, and keeps the certificates renewed.
func Run[C Config](ctx context.Context, configFile string, newEnv func(name string) serve.Env, certificates func(C) Certificates,
	run func(context.Context, C, serve.Env) error,
) error {
	return open(configFile, func(loaded, c C, renewals *renewal.Set) error {
		env, certs := newEnv(c.Common().Name), certificates(c)
		env.Renewals = renewals
		if err := env.ObserveCertificates(c.Common().TLS, certs.Public); err != nil {
			return fmt.Errorf("%s: %w", configFile, err)
		}
		env.Needs("disk", func() error { return hung.Check(string(c.Common().DataDir)) })
		var renewing sync.WaitGroup
		defer renewing.Wait()
		following, stop := context.WithCancel(ctx)
		defer stop()
		go followConfig(following, configFile, loaded, env)
		if logs := c.LogServers().Replicas; len(logs) > 0 {
			id, err := mtls.Load(c.Common().TLS)
			if err != nil {
				return fmt.Errorf("%s: %w", configFile, err)
			}
			files := append(certs.Seats, c.Common().TLS.Cert, certs.Public.Cert)
			follower := renewal.NewFollower(renewals, id, files, logs, env)
			renewing.Go(func() { follower.Run(following) })
		}
		return withAdmin(ctx, c.Common().Admin, env, func(ctx context.Context) error { return run(ctx, c, env) })
	})
}

// WithConfig loads a config and holds the lock on its data folder, which two servers must never share.
func WithConfig[C Config](configFile string, use func(C) error) error {
	return open(configFile, func(_, c C, _ *renewal.Set) error { return use(c) })
}

// open is WithConfig. It gives the config both as it was loaded and with the renewals in the data folder.
func open[C Config](configFile string, use func(loaded, c C, renewals *renewal.Set) error) error {
	c, err := load[C](configFile)
	if err != nil {
		return err
	}
	lock, err := LockDir(string(c.Common().DataDir))
	if err != nil {
		return err
	}
	defer lock.Close()
	sweep.Tree(string(c.Common().DataDir))
	loaded, renewals := c, renewal.Open(filepath.Join(string(c.Common().DataDir), renewal.OwnFile))
	any(&c).(interface{ UseRenewals(mtls.Renewals) }).UseRenewals(renewals)
	return use(loaded, c, renewals)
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
