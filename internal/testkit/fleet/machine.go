package fleet

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"larchmere.example/blindlot/internal/base/machine"
	"larchmere.example/blindlot/internal/base/sleep"
	"larchmere.example/blindlot/internal/deploy/roles"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/server/serve"
	"larchmere.example/blindlot/internal/testkit/simdisk"
	"larchmere.example/blindlot/internal/testkit/simnet"
)

// A Clock is a machine's wall clock. Its timers keep the right time whatever it says.
type Clock struct{ ahead atomic.Int64 }

// SetClock puts the clock so far ahead of the right time, or behind it.
func (c *Clock) SetClock(ahead time.Duration) { c.ahead.Store(int64(ahead)) }

// Now reads the clock.
func (c *Clock) Now() time.Time { return time.Now().Add(time.Duration(c.ahead.Load())) }

// A Machine runs one server. Like a supervisor, it starts the server again if that exits by itself.
type Machine struct {
	Name, Zone string
	Role       mtls.Role
	// Disk holds the data folder. Restore it only while the machine is down.
	Disk *simdisk.Disk
	Clock

	fleet *Fleet

	mu      sync.Mutex
	process *process // the latest, or nil before the first
	plugIn  []func() // ends the silence of a machine that is off
	exits   []error
}

// A process is one run of a server. It implements machine.Machine and platform.Launcher.
type process struct {
	*simnet.Machine
	on     *Machine
	cancel context.CancelFunc
	exited chan struct{}
	env    atomic.Pointer[serve.Env]
	// ended says that the story has ended it, so that its exit is expected and its goroutines are no longer heard.
	ended atomic.Bool
	nodes sync.Map // a *nodeProcess for each node that runs
}

// Machine returns the machine with that name.
func (f *Fleet) Machine(name string) *Machine {
	f.T.Helper()
	i := slices.IndexFunc(f.machines, func(m *Machine) bool { return m.Name == name })
	if i < 0 {
		f.T.Fatalf("there is no machine %q", name)
	}
	return f.machines[i]
}

// Machines returns those that have one of the roles, or all of them if none is given.
func (f *Fleet) Machines(of ...mtls.Role) []*Machine {
	return slices.DeleteFunc(slices.Clone(f.machines), func(m *Machine) bool { return len(of) > 0 && !slices.Contains(of, m.Role) })
}

// Create writes the first state of a machine that founds a log or a shard, or is a new witness. Run has done it for the first machines.
func (m *Machine) Create() {
	f := m.fleet
	role, err := roles.Named(string(m.Role))
	if f.Must(err); role.Create != nil {
		f.Must(role.Create(f.Desk(OrderLimit), f.Folder.Config(m.Name)))
	}
}

func (m *Machine) latest() *process {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.process
}

// Up reports whether the machine has been started, and has not been stopped, killed or powered off since.
func (m *Machine) Up() bool {
	p := m.latest()
	return p != nil && !p.ended.Load()
}

// Start starts the server, unless it is up. It does not wait until the server is ready.
func (m *Machine) Start() {
	if !m.Up() {
		m.awaitExit()
		m.mu.Lock()
		defer m.mu.Unlock()
		m.start()
	}
}

// start needs m.mu. The last process must have exited.
func (m *Machine) start() {
	f := m.fleet
	role, err := roles.Named(string(m.Role))
	if err = errors.Join(err, m.Disk.Thaw()); err != nil {
		f.T.Error(err)
		return
	}
	p := &process{Machine: f.Net.Start(m.Name), on: m, exited: make(chan struct{})}
	for _, plugIn := range m.plugIn {
		plugIn()
	}
	var ctx context.Context
	ctx, p.cancel = context.WithCancel(machine.With(context.Background(), p))
	m.process, m.plugIn = p, nil
	go func() {
		err := role.Serve(ctx, f.Folder.Config(m.Name), p.newEnv)
		p.die()
		close(p.exited)
		if !p.ended.Load() {
			m.supervise(p, err)
		}
	}()
}

func (p *process) newEnv(name string) serve.Env {
	env := serve.NewEnv(name)
	env.Machine, env.Now = p, p.on.Now
	env.Log = slog.New(whileAlive{p.on.fleet.log.of(name).Handler(), p})
	p.env.Store(&env)
	return env
}

// whileAlive drops what is logged by the goroutines of a process that has been killed.
type whileAlive struct {
	slog.Handler
	of *process
}

func (h whileAlive) Enabled(ctx context.Context, level slog.Level) bool {
	return !h.of.Crashed() && h.Handler.Enabled(ctx, level)
}

// restartDelay is how long a supervisor waits before it starts a server again.
const restartDelay = time.Second

func (m *Machine) supervise(p *process, exit error) {
	m.fleet.Note("%s exited: %v", m.Name, exit)
	m.mu.Lock()
	m.exits = append(m.exits, exit)
	m.mu.Unlock()
	time.Sleep(restartDelay)
	m.mu.Lock()
	defer m.mu.Unlock()
	if !p.ended.Load() {
		m.start()
	}
}

// Exits returns the error of each time that the server exited by itself.
func (m *Machine) Exits() []error {
	m.mu.Lock()
	defer m.mu.Unlock()
	return slices.Clone(m.exits)
}

// die cuts the process off from its network and its disk, so that nothing that its goroutines still do has any effect.
// The network goes first, or a peer could hear of a write that the disk then lacks.
func (p *process) die() {
	p.Crash()
	if err := p.on.Disk.Freeze(); err != nil {
		p.on.fleet.T.Error(err)
	}
	p.cancel()
	p.on.killNodes(p)
}

// longestExit is far longer than any server drains.
const longestExit = 45 * time.Minute

func (m *Machine) awaitExit() {
	if p := m.latest(); p != nil {
		select {
		case <-p.exited:
		case <-time.After(longestExit):
			m.fleet.T.Errorf("%s has not returned %v after it was told to end", m.Name, longestExit)
		}
	}
}

// end marks the latest process as ended by the story, and returns it. It returns nil if the machine has never run.
func (m *Machine) end() *process {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.process != nil {
		m.process.ended.Store(true)
	}
	return m.process
}

// Stop asks the server to stop, as SIGTERM does, and waits until it has.
func (m *Machine) Stop() {
	if p := m.end(); p != nil {
		p.cancel()
		m.awaitExit()
	}
}

// Kill ends the server at once, as SIGKILL does. Its peers' connections are reset, and its disk keeps every write.
// A platform's nodes end with it.
func (m *Machine) Kill() {
	if p := m.end(); p != nil {
		p.die()
	}
}

// PowerOff ends the machine at once. Its peers hear nothing until it starts again, and its disk loses or tears what was not synced.
func (m *Machine) PowerOff() {
	f := m.fleet
	m.mu.Lock()
	m.plugIn = append(m.plugIn, m.Isolate())
	m.mu.Unlock()
	m.Kill()
	if err := m.Disk.LosePower(f.newRandom()); err != nil {
		f.T.Error(err)
	}
}

// Restart stops the server and starts it again.
func (m *Machine) Restart() {
	m.Stop()
	m.Start()
}

// Wipe powers the machine off, and gives it an empty disk.
func (m *Machine) Wipe() { m.Restore(new(simdisk.Image)) }

// Snapshot returns the disk as a backup of this moment would have it.
func (m *Machine) Snapshot() *simdisk.Image {
	image, err := m.Disk.Snapshot()
	m.fleet.Must(err)
	return image
}

// Restore powers the machine off, and takes its disk back to a snapshot.
func (m *Machine) Restore(image *simdisk.Image) {
	m.PowerOff()
	m.Disk.Restore(image)
}

// Pause stops the server and any nodes until resume is called. See simnet.Machine.SetPaused for what still runs.
func (m *Machine) Pause() (resume func()) {
	p := m.latest()
	p.SetPaused(true)
	return func() { p.SetPaused(false) }
}

// Stutter pauses the server and any nodes for 30 ms in each 100, until stop is called.
func (m *Machine) Stutter() (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var stuttering sync.WaitGroup
	stuttering.Go(func() {
		for sleep.For(ctx, 70*time.Millisecond) == nil {
			resume := m.Pause()
			time.Sleep(30 * time.Millisecond)
			resume()
		}
	})
	return func() { cancel(); stuttering.Wait() }
}

// Isolate cuts the machine off from all others, both ways, until heal is called. For other cuts, use the fleet's Net.
func (m *Machine) Isolate() (heal func()) { return m.fleet.Net.Isolate(m.Name) }

// Ready returns what the server's /readyz would say.
func (m *Machine) Ready() error {
	p := m.latest()
	if p == nil || p.Crashed() || p.env.Load() == nil {
		return fmt.Errorf("%s does not run, and has exited with %v", m.Name, m.Exits())
	}
	if err := p.env.Load().Readiness(); err != nil {
		return fmt.Errorf("%s is not ready: %w", m.Name, err)
	}
	return nil
}

// Metric returns the sum of a gauge or a counter over its labels, or 0 if the server has none of that name.
func (m *Machine) Metric(name string) (sum float64) {
	env := m.latest().env.Load()
	if env == nil {
		return 0
	}
	families, err := env.Metrics.Gather()
	m.fleet.Must(err)
	for _, family := range families {
		if family.GetName() == name {
			for _, sample := range family.GetMetric() {
				sum += sample.GetGauge().GetValue() + sample.GetCounter().GetValue()
			}
		}
	}
	return sum
}
