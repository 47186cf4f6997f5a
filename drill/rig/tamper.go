package rig

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"larchmere.example/blindlot/internal/operator/platform"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/server/serve"
	"larchmere.example/blindlot/internal/verify/attest"
)

// A tampering is what a machine's host does behind its server's back. The rig writes it to
// a file, which a server that runs from the drill's own binary follows.
type tampering struct {
	ClockBy time.Duration

	// For a platform.
	RestartDelay time.Duration
	Overlap      bool // there is room for a seat's next node beside its last
	Down, Stuck  map[uint32]bool
	Unlogged     map[uint32][]byte // the configuration to launch
	HangsOn      []byte            // the configuration that hangs the machine
}

// tamperLag is the longest that a server may act on an old tampering.
const tamperLag = 5 * time.Millisecond

func (r *Rig) tamperFile(machine string) string { return filepath.Join(r.Dir(), machine+".tamper") }

// tamper changes what is done to a machine.
func (r *Rig) tamper(machine string, change func(*tampering)) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	t := r.tampered[machine]
	if t == nil {
		t = &tampering{Down: map[uint32]bool{}, Stuck: map[uint32]bool{}, Unlogged: map[uint32][]byte{}}
		r.tampered[machine] = t
	}
	change(t)
	data, err := json.Marshal(t)
	file := r.tamperFile(machine)
	return errors.Join(err, os.WriteFile(file+".new", data, 0o600), os.Rename(file+".new", file))
}

// tamperSeats calls change with true for each seat, and with false on undo.
func (r *Rig) tamperSeats(seats []uint32, change func(t *tampering, seat uint32, on bool)) (undo func() error, err error) {
	set := func(on bool) (err error) {
		for _, m := range r.topology.With(mtls.Platform) {
			here := slices.DeleteFunc(slices.Clone(seats), func(seat uint32) bool { return !slices.Contains(m.Seats, seat) })
			if len(here) > 0 {
				err = errors.Join(err, r.tamper(m.Name, func(t *tampering) {
					for _, seat := range here {
						change(t, seat, on)
					}
				}))
			}
		}
		return err
	}
	return func() error { return set(false) }, set(true)
}

// SetRestartDelay keeps each node whose release changes down for d, as a real machine's boot would.
func (r *Rig) SetRestartDelay(d time.Duration) error { return r.setRestarts(d, false) }

// AllowOverlap lets each platform launch a seat's next node while the last one serves, until SetRestartDelay is called.
func (r *Rig) AllowOverlap() error { return r.setRestarts(0, true) }

func (r *Rig) setRestarts(delay time.Duration, overlap bool) (err error) {
	for _, m := range r.topology.With(mtls.Platform) {
		err = errors.Join(err, r.tamper(m.Name, func(t *tampering) { t.RestartDelay, t.Overlap = delay, overlap }))
	}
	return err
}

// Stick makes seats keep the node that they have, whatever the controller orders.
func (r *Rig) Stick(seats []uint32) (undo func() error, err error) {
	return r.tamperSeats(seats, func(t *tampering, seat uint32, on bool) { t.Stuck[seat] = on })
}

// LaunchUnlogged restarts the seats' nodes with another configuration, and so another measurement.
// It kills the old ones, which would otherwise wait for their readers until no phone drew those seats any more.
func (r *Rig) LaunchUnlogged(ctx context.Context, seats []uint32, config []byte) (undo func() error, err error) {
	for _, t := range r.nodes(ctx) {
		if t.pid != 0 && slices.Contains(seats, t.seats[0]) {
			defer signal(syscall.SIGKILL, t.pid)
		}
	}
	return r.tamperSeats(seats, func(t *tampering, seat uint32, on bool) {
		if delete(t.Unlogged, seat); on {
			t.Unlogged[seat] = config
		}
	})
}

// stopNode kills a frozen node and keeps its seat down.
func (r *Rig) stopNode(f Fault, t target, a *Applied) error {
	if f.losesPower() {
		if err := a.onUndo(r.network.Silence(t.host(), t.port())); err != nil {
			return err
		}
	}
	// The platform must learn of the death and of the tampering together.
	pid, _ := r.cluster.PID(t.machine.Name)
	signal(syscall.SIGSTOP, pid)
	defer signal(syscall.SIGCONT, pid)
	defer time.Sleep(tamperLag)
	signal(syscall.SIGKILL, t.pid)
	return a.onUndo(r.tamperSeats(t.seats, func(t *tampering, seat uint32, on bool) { t.Down[seat] = on }))
}

// A tamperer runs inside a server's process, and follows one machine's file.
type tamperer struct {
	file     string
	launcher platform.Launcher // nil unless a platform's nodes are thin

	mu      sync.Mutex
	read    time.Time
	data    []byte
	current tampering
	seats   map[attest.Seat]*hostedSeat
}

type hostedSeat struct {
	image    *platform.Image // the last that it was let run
	unlogged *platform.Image
	changed  time.Time // when it was first told to run another
}

// refresh needs t.mu.
func (t *tamperer) refresh() {
	if time.Since(t.read) < tamperLag {
		return
	}
	t.read = time.Now()
	if data, err := os.ReadFile(t.file); err == nil && !bytes.Equal(data, t.data) {
		t.data, t.current = data, tampering{}
		_ = json.Unmarshal(data, &t.current) // the rig wrote it whole
	}
}

// now is the machine's wall clock.
func (t *tamperer) now() time.Time {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.refresh(); t.current.ClockBy != 0 {
		return time.Now().Add(t.current.ClockBy).Round(0)
	}
	return time.Now()
}

// runPlatform runs a platform whose host may not follow its orders. Its nodes are not confined, since they write the drill's notes.
func (t *tamperer) runPlatform(ctx context.Context, cfg platform.Config, env serve.Env) error {
	cfg.Unconfined, cfg.Launcher = true, t.launcher
	p, err := platform.Open(cfg, env)
	if err != nil {
		return err
	}
	go func() {
		for seat, ordered := range p.Orders(ctx) {
			p.Launch(seat, t.host(seat, ordered))
			p.Prepare(seat, t.hasRoom())
		}
	}()
	return p.Serve(ctx)
}

func (t *tamperer) hasRoom() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.current.Overlap
}

// host chooses what a seat runs, or nil for nothing, given what was ordered.
func (t *tamperer) host(seat attest.Seat, ordered *platform.Image) *platform.Image {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.refresh()
	if t.seats[seat] == nil {
		t.seats[seat] = &hostedSeat{}
	}
	s := t.seats[seat]
	switch {
	case t.current.Down[uint32(seat)]:
		return nil
	case s.image != nil && t.current.Unlogged[uint32(seat)] != nil:
		if s.unlogged == nil {
			s.unlogged = &platform.Image{Binary: s.image.Binary, Config: t.current.Unlogged[uint32(seat)]}
		}
		return s.unlogged
	case s.image != nil && t.current.Stuck[uint32(seat)]:
		return s.image
	case ordered == nil:
		return nil
	case s.image != nil && (ordered.Binary != s.image.Binary || !bytes.Equal(ordered.Config, s.image.Config)):
		if s.changed.IsZero() {
			s.changed = time.Now()
		}
		if time.Since(s.changed) < t.current.RestartDelay {
			return nil
		}
	}
	if s.image != ordered && bytes.Equal(ordered.Config, t.current.HangsOn) {
		time.AfterFunc(hangAfter, func() { t.hangIfRunning(s, ordered) })
	}
	*s = hostedSeat{image: ordered}
	return ordered
}

// hangAfter is long enough for a seat to go live and take questions, and too short for it to prove its release.
const hangAfter = 4 * time.Second

// hangIfRunning freezes this platform and its nodes, unless the seat has left the bad release, as it does just after a reboot.
func (t *tamperer) hangIfRunning(s *hostedSeat, bad *platform.Image) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if s.image == bad {
		self := os.Getpid()
		signal(syscall.SIGSTOP, append(childrenOf(self), self)...)
	}
}
