package serve

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"

	"larchmere.example/blindlot/internal/base/machine"
	"larchmere.example/blindlot/internal/server/mtls"
)

// An Env is what a process gives the role that it runs. Make one with NewEnv.
type Env struct {
	// Now is the wall clock.
	Now     func() time.Time
	Log     *slog.Logger
	Metrics *prometheus.Registry
	// Machine is nil, except in a test that runs the role on a simulated one.
	Machine machine.Machine
	// Renewals are those of the server's certificates, or nil if it fetches none.
	Renewals mtls.Renewals

	checks    *checks
	followers *followers
}

type checks struct {
	mu   sync.Mutex
	list []func() error
	// complete says that the role has added its last condition.
	complete bool
}

// NewEnv returns an Env that logs JSON lines to standard error.
func NewEnv(name string) Env {
	metrics := prometheus.NewRegistry()
	metrics.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	return Env{
		Now:       time.Now,
		Log:       slog.New(slog.NewJSONHandler(os.Stderr, nil)).With("server", name),
		Metrics:   metrics,
		checks:    &checks{},
		followers: &followers{},
	}
}

// Background returns the context for work that no caller's context should end.
func (e Env) Background() context.Context { return machine.With(context.Background(), e.Machine) }

// Ready adds the role's last condition of readiness. Until then the server is
// starting, however many of its parts are ready.
func (e Env) Ready(name string, check func() error) {
	e.Needs(name, check)
	e.checks.mu.Lock()
	defer e.checks.mu.Unlock()
	e.checks.complete = true
}

// Needs adds a condition that must hold for the server to count as ready.
func (e Env) Needs(name string, check func() error) {
	e.checks.mu.Lock()
	defer e.checks.mu.Unlock()
	e.checks.list = append(e.checks.list, func() error {
		if err := check(); err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
		return nil
	})
}

// Readiness returns the conditions that do not hold.
func (e Env) Readiness() error {
	e.checks.mu.Lock()
	list, complete := e.checks.list, e.checks.complete
	e.checks.mu.Unlock()
	if !complete {
		return errors.New("starting")
	}
	var err error
	for _, check := range list {
		err = errors.Join(err, check())
	}
	return err
}

// Gauge registers a metric whose value is read at each scrape.
func (e Env) Gauge(name, help string, value func() float64) {
	e.Metrics.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, value))
}

// Counter registers a count that is read at each scrape.
func (e Env) Counter(name, help string, value func() int64) {
	e.Metrics.MustRegister(prometheus.NewCounterFunc(prometheus.CounterOpts{Name: name, Help: help}, func() float64 { return float64(value()) }))
}
