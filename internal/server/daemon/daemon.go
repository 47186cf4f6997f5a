// Package daemon runs one server as a process: from its config file, with its data folder locked, and with health checks.
package daemon

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"syscall"
	"time"

	"larchmere.example/blindlot/internal/base/durable"
	"larchmere.example/blindlot/internal/base/durable/hung"
	"larchmere.example/blindlot/internal/base/durable/sweep"
	"larchmere.example/blindlot/internal/server/serve"
)

// ProcessIDMetric is the gauge by which a server tells its process ID.
const ProcessIDMetric = "blindlot_process_id"

// A Config is one that embeds serve.Config.
type Config interface{ Common() serve.Config }

// ProcessEnv returns the maker of the Env of a process that runs one server, with now as its wall clock.
func ProcessEnv(now func() time.Time) func(name string) serve.Env {
	return func(name string) serve.Env {
		env := serve.NewEnv(name)
		env.Now = now
		slog.SetDefault(env.Log) // libraries log JSON too
		return env
	}
}

// Run serves until ctx ends, and then drains. public returns the server's public listener, if it has one, so that
// its certificate's expiry can be watched.
func Run[C Config](ctx context.Context, configFile string, newEnv func(name string) serve.Env, public func(C) serve.PublicTLS,
	run func(context.Context, C, serve.Env) error,
) error {
	return WithConfig(configFile, func(c C) error {
		env := newEnv(c.Common().Name)
		if err := env.ObserveCertificates(c.Common().TLS, public(c)); err != nil {
			return fmt.Errorf("%s: %w", configFile, err)
		}
		env.Needs("disk", func() error { return hung.Check(string(c.Common().DataDir)) })
		following, stop := context.WithCancel(ctx)
		defer stop()
		go followConfig(following, configFile, c, env)
		return withAdmin(ctx, c.Common().Admin, env, func(ctx context.Context) error { return run(ctx, c, env) })
	})
}

// WithConfig loads a config and holds the lock on its data folder, which two servers must never share.
func WithConfig[C Config](configFile string, use func(C) error) error {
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
