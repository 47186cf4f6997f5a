package rig

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"larchmere.example/blindlot/drill/rig/disk"
	"larchmere.example/blindlot/drill/rig/network"
	"larchmere.example/blindlot/drill/workload"
	"larchmere.example/blindlot/internal/deploy/topology"
	"larchmere.example/blindlot/internal/server/mtls"
)

// An Action is a kind of fault, named as in the workload format.
type Action = workload.Action

// A Fault is one event of a workload that hits machines or the network.
type Fault struct {
	Do     Action
	Duty   string        // entry, token_state, or a role's name
	Pick   string        // busiest, random, all or leader
	Zone   string        // partition: random or of_token_leader
	OneWay bool          // partition and cut_off
	From   string        // cut_off: the duty of the peers
	Share  float64       // cut_off: how many of them; 0 is all. stutter: how many targets
	Every  time.Duration // crash_loop and stutter
	Down   time.Duration // stutter: how much of Every
	By     time.Duration // clock_step
	Disk   *Snapshot     // old_disk_restart and cluster_restart: from Rig.Snapshot
	// Targets, if not nil, stands in for Pick. Rigs that each run some of the machines take it from one rig's Choose.
	Targets []string
}

// role is that of the processes which f hits.
func (f Fault) role() mtls.Role {
	switch f.Duty {
	case "entry":
		return mtls.Relay
	case "token_state":
		return mtls.Ledger
	case "controller":
		return mtls.Log
	case "node":
		// A node has no disk, and takes its clock, its address and its view of the log from its platform.
		if f.Do == workload.ClockStep || f.Do == workload.FreezeKeys || f.Do == workload.CutOff || f.sickensDisk() {
			return mtls.Platform
		}
	}
	return mtls.Role(f.Duty)
}

// HitsOneNode reports whether f falls on a node's process, and not on its platform's.
func (f Fault) HitsOneNode() bool { return f.role() == mtls.Node }

func (f Fault) losesPower() bool { return f.Do == workload.PowerLoss || f.Do == workload.TornRecord }

func (f Fault) sickensDisk() bool { return f.Do == workload.FullDisk || f.Do == workload.HungDisk }

func (f Fault) needsVolume() bool {
	return f.role() != mtls.Node && (f.losesPower() || f.sickensDisk())
}

func (f Fault) needsNetwork() bool {
	return f.losesPower() || f.Do == workload.Partition || f.Do == workload.CutOff || f.Do == workload.FreezeKeys
}

// NeedsOneHost reports whether f needs the rig's own network or disks.
func (f Fault) NeedsOneHost() bool { return (f.needsNetwork() || f.needsVolume()) && !f.canUseValve() }

// canUseValve reports whether f freezes a server that only follows the log, and is never called by it for keys.
func (f Fault) canUseValve() bool {
	return f.Do == workload.FreezeKeys && f.role() != mtls.Log && f.role() != mtls.Witness
}

// An Applied fault is in force until it is undone.
type Applied struct {
	Targets []string // the machines, nodes or zone that it hit
	Seats   []uint32 // the seats that those serve

	undo []func() error
}

// onUndo adds a step to Undo, unless what it would undo failed. It returns err.
func (a *Applied) onUndo(step func() error, err error) error {
	if err == nil {
		a.undo = append(a.undo, step)
	}
	return err
}

// Undo ends the fault, and restarts what it stopped.
func (a *Applied) Undo() (err error) {
	for _, step := range slices.Backward(a.undo) {
		err = errors.Join(err, step())
	}
	a.undo = nil
	return err
}

// Apply picks the fault's targets and hits them. No two faults hit one process at once.
func (r *Rig) Apply(ctx context.Context, f Fault) (*Applied, error) {
	a := &Applied{}
	if err := r.apply(ctx, f, a); err != nil {
		return nil, fmt.Errorf("%s: %w", f.Do, errors.Join(err, a.Undo()))
	}
	return a, nil
}

func (r *Rig) apply(ctx context.Context, f Fault, a *Applied) error {
	if f.needsNetwork() && r.network == nil && (r.opts.Machines == nil || f.NeedsOneHost()) {
		return errors.New("it needs the rig's own network: list it in Options.Faults, and run all machines here")
	}
	if f.Do == workload.Partition {
		return r.partition(f, a)
	}
	targets, err := r.pick(ctx, f)
	if err != nil {
		return err
	}
	for _, t := range targets {
		a.Targets, a.Seats = append(a.Targets, t.name), append(a.Seats, t.seats...)
	}
	if f.Do == workload.ClusterRestart {
		return r.restartAll(f, targets, a)
	}
	targets = r.claim(targets, a)

	switch f.Do {
	case workload.ClockStep:
		return each(targets, func(t target) error {
			step := func(by time.Duration) error { return r.tamper(t.name, func(t *tampering) { t.ClockBy = by }) }
			return a.onUndo(func() error { return step(0) }, step(f.By))
		})
	case workload.FreezeKeys:
		return each(targets, func(t target) error {
			if r.network == nil {
				return a.onUndo(r.valves[t.name].Shut(), nil)
			}
			// All keys and membership come from the log.
			return a.onUndo(r.network.Drop(flowsWith(t, r.topology.With(mtls.Log), false)...))
		})
	case workload.FullDisk:
		return each(targets, func(t target) error { return a.onUndo(r.volumes[t.name].Fill()) })
	case workload.HungDisk:
		return each(targets, func(t target) error { return a.onUndo(r.volumes[t.name].Hang()) })
	case workload.CutOff:
		return each(targets, func(t target) error { return r.cutOff(f, t, a) })
	case workload.CrashLoop:
		return r.crashLoop(f.Every, targets, a)
	case workload.Stutter:
		return r.stutter(f, targets, a)
	case workload.Pause:
		pids := r.freeze(targets)
		return a.onUndo(func() error { signal(syscall.SIGCONT, pids...); return nil }, nil)
	default:
		pids := r.freeze(targets) // so that all of them stop in the same instant
		defer signal(syscall.SIGCONT, pids...)
		return each(targets, func(t target) error { return r.stop(f, t, a) })
	}
}

func each(targets []target, do func(target) error) error {
	for _, t := range targets {
		if err := do(t); err != nil {
			return fmt.Errorf("%s: %w", t.name, err)
		}
	}
	return nil
}

// freeze pauses the targets, a platform's nodes with it, and returns their process IDs.
func (r *Rig) freeze(targets []target) (pids []int) {
	for _, t := range targets {
		pids = append(pids, t.pid)
	}
	signal(syscall.SIGSTOP, pids...)
	if slices.ContainsFunc(targets, func(t target) bool { return t.role == mtls.Platform }) {
		nodes := childrenOf(pids...)
		signal(syscall.SIGSTOP, nodes...)
		pids = append(pids, nodes...)
	}
	return pids
}

func signal(s syscall.Signal, pids ...int) {
	for _, pid := range pids {
		if pid > 0 {
			_ = syscall.Kill(pid, s) // it may have ended
		}
	}
}

// stop kills a frozen target, and on undo starts it again with the disk that f leaves it.
func (r *Rig) stop(f Fault, t target, a *Applied) error {
	if t.role == mtls.Node {
		return r.stopNode(f, t, a)
	}
	if f.losesPower() {
		outage := &r.volumes[t.name].outage
		outage.Lock()
		_ = a.onUndo(func() error { outage.Unlock(); return nil }, nil)
	}
	_ = a.onUndo(func() error { return r.cluster.StartMachine(t.name) }, nil)
	if f.losesPower() {
		if err := a.onUndo(r.network.Silence(t.host(), 0)); err != nil {
			return err
		}
		if err := r.volumes[t.name].CutPower(); err != nil {
			return err
		}
	}
	r.kill(t)
	// Undo runs its steps last to first, and the disk's come before the start.
	_ = a.onUndo(func() error { return r.damage(f, t) }, nil)
	if f.losesPower() {
		return a.onUndo(r.volumes[t.name].RestorePower, nil)
	}
	return nil
}

// kill ends a server and, in the same instant, its nodes.
func (r *Rig) kill(t target) {
	r.meter.sampleOne(t.role, t.pid)
	if t.role == mtls.Platform {
		signal(syscall.SIGKILL, childrenOf(t.pid)...)
	}
	r.cluster.KillMachine(t.name)
}

func (r *Rig) damage(f Fault, t target) (err error) {
	dir := r.folder.Data(t.machine)
	switch f.Do {
	case workload.EmptyDiskRestart:
		err = disk.Empty(dir)
	case workload.OldDiskRestart, workload.ClusterRestart:
		if f.Disk == nil {
			return errors.New("an old disk needs a snapshot")
		}
		err = disk.Restore(dir, filepath.Join(f.Disk.dir, t.name))
	case workload.TornRecord:
		_, err = disk.Tear(dir, r.random())
	case workload.FlippedBit:
		_, err = disk.FlipBit(dir, r.random())
	}
	return err
}

// restartAll crashes every machine. With a snapshot, those picked return with an old disk.
func (r *Rig) restartAll(f Fault, picked []target, a *Applied) error {
	all := r.claim(r.servers(""), a)
	r.freeze(all)
	for _, t := range all {
		r.kill(t)
		_ = a.onUndo(func() error { return r.cluster.StartMachine(t.name) }, nil)
	}
	picked = slices.DeleteFunc(picked, func(t target) bool { return f.Disk == nil || t.role == mtls.Node || t.pid == 0 })
	if len(a.Targets) == 0 {
		a.Targets = []string{"all"}
	}
	return a.onUndo(func() error { return each(picked, func(t target) error { return r.damage(f, t) }) }, nil)
}

func (r *Rig) partition(f Fault, a *Applied) error {
	zone := 1 + r.random().IntN(r.opts.Zones)
	if f.Zone == "of_token_leader" {
		ledgers := r.servers(mtls.Ledger)
		zone = zoneNumber(busiest(ledgers, loadsOf(ledgers)).machine)
	}
	a.Targets = []string{topology.ZoneName(zone)}
	for _, m := range r.topology.Machines {
		if zoneNumber(m) == zone {
			a.Seats = append(a.Seats, m.Seats...)
		}
	}
	var lost []network.Flow
	for other := 1; other <= r.opts.Zones; other++ {
		if other == zone {
			continue
		}
		lost = append(lost, network.Flow{From: network.Zone(zone), To: network.Zone(other)})
		if !f.OneWay {
			lost = append(lost, network.Flow{From: network.Zone(other), To: network.Zone(zone)})
		}
	}
	return a.onUndo(r.network.Drop(lost...))
}
