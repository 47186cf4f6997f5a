// Package fleet runs a whole deployment inside one test: every real server, node and phone, on one simulated clock,
// network and disk.
//
// A story is a function that Run calls with a fleet that serves. It breaks machines, gives orders and asks questions,
// and time.Sleep lets simulated time pass:
//
//	fleet.Run(t, fleet.Options{}, func(f *fleet.Fleet) {
//		phone := f.NewPhone(fleet.PhoneOptions{})
//		f.Leader().PowerOff()
//		phone.MustAsk()
//	})
//
// Go orders goroutines at random, so two runs of a story differ. A story must assert only what holds in every order.
// A package with stories calls world.Main from its TestMain, and its stories do not call t.Parallel.
package fleet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/base/machine"
	"larchmere.example/blindlot/internal/deploy/provision"
	"larchmere.example/blindlot/internal/deploy/topology"
	"larchmere.example/blindlot/internal/node"
	"larchmere.example/blindlot/internal/node/builtin"
	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/testkit/simdisk"
	"larchmere.example/blindlot/internal/testkit/simnet"
	"larchmere.example/blindlot/internal/wire/launch"
)

// Options describe a fleet. The zero value gives six seats on three platforms, and one ledger shard.
type Options struct {
	// Seed decides what the network and the disks lose.
	Seed uint64
	Size topology.Size
	// Pools take the place of Size.Seats. A pool with a region of its own gets its own relays, gateways, issuers and ledger.
	Pools []topology.PoolPlan
	// Edit may change the topology before it is provisioned.
	Edit func(*topology.Topology)
	// Start is when the story begins. The default is the noon of a Monday.
	Start time.Time
	// NodeConfig returns the configuration of a pool's first release. The pool of a fleet that has none is named "".
	NodeConfig func(pool string) []byte
	// Engine makes each node's engine. The default is the built-in one.
	Engine func(node.Config, launch.Boot) (node.Engine, error)
	// Model takes the place of Engine for nodes that front a model server.
	Model ModelEngine
}

// A Fleet is a running deployment. Its methods end the test if they fail, unless they return an error.
type Fleet struct {
	T   *testing.T
	Net *simnet.Network
	// Folder is the deployment's, and holds every party's keys. Provision applies a change of Topology to it.
	Folder   provision.Folder
	Topology *topology.Topology
	// Operator gives orders. Its calls need a context from Desk.
	Operator *api.Operator

	opts     Options
	desk     *simnet.Machine
	log      *serverLog
	machines []*Machine
	phones   atomic.Int64
	pids     atomic.Int64

	mu     sync.Mutex
	random *rand.Rand
	disks  []*simdisk.Disk
}

// zoneDelay is the time one way between any two servers.
const zoneDelay = 500 * time.Microsecond

// Run provisions and starts a fleet, publishes a release, waits until all is healthy, and plays the story.
// A story that fails leaves the servers' log in the test's artifact folder, which "go test -artifacts" keeps.
func Run(t *testing.T, opts Options, story func(*Fleet)) {
	t.Helper()
	dir := t.TempDir()
	defer guardAgainstEscapes(t)()
	log := newServerLog(t)
	defer log.close()
	stalls := watchForStalls()
	defer stalls.stop()
	defer func() {
		// Servers and nodes leave goroutines for the end of their process to stop. Those stay blocked, on a clock that has ended.
		if p := recover(); p != nil && !strings.Contains(fmt.Sprint(p), "main bubble goroutine has exited") {
			panic(p)
		}
	}()
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(cmp.Or(opts.Start, time.Date(2027, 1, 11, 12, 0, 0, 0, time.UTC))))
		stalls.tick()
		f := &Fleet{T: t, Net: simnet.New(opts.Seed), Folder: provision.Folder(dir), opts: opts, log: log, random: rand.New(rand.NewPCG(opts.Seed, 1))}
		defer f.close()
		f.open()
		story(f)
	})
}

// guardAgainstEscapes fails the test if anything syncs a file on no simulated disk, or dials past the simulated network.
// Every machine's address is a name, so such a dial must ask the resolver, which refuses.
func guardAgainstEscapes(t *testing.T) (stop func()) {
	t.Setenv("no_proxy", "*") // which also refuses a parallel test, whose files and dials would be taken for escapes
	var armed atomic.Bool
	r := net.DefaultResolver
	preferred, dial := r.PreferGo, r.Dial
	r.PreferGo, r.Dial = true, func(context.Context, string, string) (net.Conn, error) {
		if armed.Swap(false) {
			t.Error("a dial or a listener escaped the simulated network: its context does not descend from its server's")
		}
		return nil, errors.New("the simulation refuses the real network")
	}
	_, _ = r.LookupHost(t.Context(), "warm"+simnet.Domain) // The resolver makes its channels once, and must not on a simulated clock.
	armed.Store(true)
	stopStrays := simdisk.OnStray(func(path string) { t.Errorf("%s was written, and lies on no simulated disk", path) })
	return func() {
		stopStrays()
		r.PreferGo, r.Dial = preferred, dial
	}
}

func (f *Fleet) open() {
	f.Net.SetPath(simnet.Any, simnet.Any, simnet.Path{Delay: zoneDelay})
	f.desk = f.Net.Start("desk")
	f.mount(string(f.Folder))
	if f.opts.Engine == nil {
		f.opts.Engine = func(node.Config, launch.Boot) (node.Engine, error) { return builtin.Engine{Rounds: 1}, nil }
	}
	size := f.opts.Size
	size.Seats, size.Shards, size.Platforms = cmp.Or(size.Seats, 6), cmp.Or(size.Shards, 1), cmp.Or(size.Platforms, 3)
	t, err := topology.WithPools("simulated", size, f.opts.Pools)
	f.Must(err)
	t.Development, t.DailyQuota, t.CertificateLife = true, 100_000, config.Duration(10*365*24*time.Hour)
	if f.Topology = t; f.opts.Edit != nil {
		f.opts.Edit(t)
	}
	f.Provision()
	for _, m := range f.machines {
		m.Create()
	}
	for _, m := range f.machines {
		m.Start()
	}
	f.publishFirst()
	f.AwaitHealthy(time.Minute)
}

func (f *Fleet) close() {
	for _, m := range f.machines {
		m.Kill()
	}
	f.Net.Close()
	for _, m := range f.machines {
		m.awaitExit()
	}
	time.Sleep(time.Second) // lets what the servers left running find that it has ended
	for _, d := range f.disks {
		d.Close()
	}
}

func (f *Fleet) mount(dir string) *simdisk.Disk {
	d, err := simdisk.Mount(dir)
	f.Must(err)
	f.mu.Lock()
	defer f.mu.Unlock()
	f.disks = append(f.disks, d)
	return d
}

// newRandom returns a source of its own, which follows from the seed.
func (f *Fleet) newRandom() *rand.Rand {
	f.mu.Lock()
	defer f.mu.Unlock()
	return rand.New(rand.NewPCG(f.random.Uint64(), 0))
}

// Desk returns a context for the operator's calls, which ends after the given time.
func (f *Fleet) Desk(limit time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(machine.With(context.Background(), f.desk), limit)
	f.T.Cleanup(cancel)
	return ctx
}

// Must ends the test if there is an error.
func (f *Fleet) Must(errs ...error) {
	f.T.Helper()
	if err := errors.Join(errs...); err != nil {
		f.T.Fatalf("at %s: %v", time.Now().UTC().Format(clockFormat), err)
	}
}

// Await polls until check returns nil, and returns its last error if that takes longer than limit.
func Await(limit time.Duration, check func() error) error {
	for began := time.Now(); ; time.Sleep(250 * time.Millisecond) {
		err := check()
		if err == nil {
			return nil
		} else if time.Since(began) >= limit {
			return fmt.Errorf("after %v: %w", limit, err)
		}
	}
}

// Note adds a line to the servers' log, to show what the story did at that moment.
func (f *Fleet) Note(format string, args ...any) {
	f.log.of("story").Info(fmt.Sprintf(format, args...))
}
