// Package cluster runs a provisioned deployment on one host, for "blindlot up" and for drills.
package cluster

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"slices"
	"sync"
	"time"

	"larchmere.example/blindlot/internal/base/sleep"
	"larchmere.example/blindlot/internal/deploy/provision"
	"larchmere.example/blindlot/internal/deploy/supervisor"
	"larchmere.example/blindlot/internal/deploy/topology"
	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/server/mtls"
)

// Options say what to run.
type Options struct {
	Folder   provision.Folder
	Topology *topology.Topology
	Machines []string // those that run here; nil is all

	// Command returns the start of a server's command line, to which the role and
	// "--config FILE" are added.
	Command func(topology.Machine) supervisor.Spec

	Restart bool
	OnExit  func(supervisor.Exit)
	Refresh time.Duration // how often processes.json is brought up to date; 250 ms by default
}

// A Cluster is a running deployment. Its methods may be called concurrently.
type Cluster struct {
	opts       Options
	operator   *api.Operator
	supervisor *supervisor.Supervisor
	specs      map[string]supervisor.Spec
	admin      *http.Client
	list       processList
	stopList   func()
	rotated    api.Rotated // the last order of openRegions
}

// Start starts the servers, and keeps processes.json current.
func Start(opts Options) (_ *Cluster, err error) {
	c := &Cluster{opts: opts, specs: map[string]supervisor.Spec{}, admin: &http.Client{Transport: &http.Transport{}, Timeout: time.Second}}
	for _, name := range opts.Machines {
		if _, err := opts.Topology.Machine(name); err != nil {
			return nil, err
		}
	}
	if c.operator, err = api.OpenOperator(string(opts.Folder)); err != nil {
		return nil, err
	}
	if err := os.MkdirAll(opts.Folder.Path("logs"), 0o700); err != nil {
		return nil, err
	}
	if c.supervisor, err = supervisor.New(supervisor.Options{Restart: opts.Restart, OnExit: opts.OnExit}); err != nil {
		return nil, err
	}
	for _, m := range c.machines() {
		spec := opts.Command(m)
		spec.Name, spec.Log = m.Name, logFile(opts.Folder, m.Name)
		spec.Argv = append(spec.Argv, string(m.Role), "--config", opts.Folder.Config(m.Name))
		c.specs[m.Name] = spec
		if err := c.supervisor.Start(spec); err != nil {
			return nil, errors.Join(err, c.supervisor.Close(0))
		}
	}
	c.list.client = c.operator.Identity.HTTPClient(mtls.Platform)

	ctx, cancel := context.WithCancel(context.Background())
	var listing sync.WaitGroup
	c.stopList = func() { cancel(); listing.Wait() }
	listing.Go(func() {
		for ctx.Err() == nil {
			c.Refresh(ctx)
			_ = sleep.For(ctx, cmp.Or(opts.Refresh, 250*time.Millisecond))
		}
	})
	return c, nil
}

// Runs reports whether a machine is one of those that run here.
func (c *Cluster) Runs(machine string) bool {
	return c.opts.Machines == nil || slices.Contains(c.opts.Machines, machine)
}

func (c *Cluster) machines() []topology.Machine {
	return slices.DeleteFunc(slices.Clone(c.opts.Topology.Machines), func(m topology.Machine) bool { return !c.Runs(m.Name) })
}

// Operator is a client of the controller.
func (c *Cluster) Operator() *api.Operator { return c.operator }

// PID returns the process ID of a server's latest run, and whether that is still going.
func (c *Cluster) PID(machine string) (pid int, running bool) { return c.supervisor.PID(machine) }

// KillMachine ends a server at once. It stays down until StartMachine.
func (c *Cluster) KillMachine(machine string) { c.supervisor.Kill(machine) }

// StartMachine starts a server, unless it is running.
func (c *Cluster) StartMachine(machine string) error { return c.supervisor.Start(c.specs[machine]) }

// Stop ends every process, and gives each server grace to drain.
func (c *Cluster) Stop(grace time.Duration) error {
	c.stopList()
	// The log goes first, or it would record that the fleet had died.
	for _, m := range c.opts.Topology.With(mtls.Log) {
		c.supervisor.Kill(m.Name)
	}
	c.operator.Close()
	c.admin.CloseIdleConnections()
	c.list.client.CloseIdleConnections()
	return c.supervisor.Close(grace)
}

func logFile(f provision.Folder, machine string) string { return f.Path("logs", machine+".log") }

// LastWords says why a server may have ended: its panic or else its last line, and where the rest is.
func LastWords(f provision.Folder, machine string) string {
	path := logFile(f, machine)
	data, _ := os.ReadFile(path) // with no log there is still a path to show
	data = bytes.TrimSpace(data)
	last := data[bytes.LastIndexByte(data, '\n')+1:]
	if at := bytes.LastIndex(data, []byte("panic: ")); at >= 0 && !bytes.Contains(data[at:], []byte("\n{")) {
		last, _, _ = bytes.Cut(data[at:], []byte("\n"))
	}
	return fmt.Sprintf("%s (see %s)", last, path)
}

// RefusedNode returns why a gateway has refused a seat's node since a time, as it does one that is too old, or nothing.
func (c *Cluster) RefusedNode(since time.Time) (reason string) {
	data, _ := os.ReadFile(logFile(c.opts.Folder, c.opts.Topology.With(mtls.Gateway)[0].Name)) // it may not have started yet
	for line := range bytes.Lines(data) {
		var entry struct {
			Time  time.Time `json:"time"`
			Error string    `json:"error"`
		}
		if bytes.Contains(line, []byte("refusing a seat's node")) && json.Unmarshal(line, &entry) == nil && entry.Time.After(since) {
			reason = entry.Error
		}
	}
	return reason
}
