package rig

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"sync"
	"syscall"
	"time"

	"larchmere.example/blindlot/drill/rig/network"
	"larchmere.example/blindlot/drill/workload"
	"larchmere.example/blindlot/internal/base/sleep"
	"larchmere.example/blindlot/internal/deploy/topology"
	"larchmere.example/blindlot/internal/server/mtls"
)

// This file has the faults that leave a machine running, and only partly able.

// flowsWith is a machine's traffic with some others. With oneWay, it is only what the machine sends.
func flowsWith(t target, peers []topology.Machine, oneWay bool) (flows []network.Flow) {
	for _, m := range peers {
		self, peer := network.Host(t.host()), network.Host(netip.MustParseAddr(m.Host))
		flows = append(flows, network.Flow{From: self, To: peer})
		if !oneWay {
			flows = append(flows, network.Flow{From: peer, To: self})
		}
	}
	return flows
}

// cutOff loses a machine's traffic with a share of the machines that have another duty, or its own.
func (r *Rig) cutOff(f Fault, t target, a *Applied) error {
	role := Fault{Do: f.Do, Duty: f.From}.role()
	peers := slices.DeleteFunc(slices.Clone(r.topology.With(role)), func(m topology.Machine) bool { return m.Name == t.name })
	if f.Share > 0 {
		r.random().Shuffle(len(peers), func(i, j int) { peers[i], peers[j] = peers[j], peers[i] })
		peers = peers[:workload.ShareOf(f.Share, len(peers))]
	}
	return a.onUndo(r.network.Drop(flowsWith(t, peers, f.OneWay)...))
}

// crashLoop kills the targets now and after each interval. A server starts again at once, and a node when its platform sees fit.
func (r *Rig) crashLoop(every time.Duration, targets []target, a *Applied) error {
	ctx, stop := context.WithCancel(context.Background())
	var (
		looping sync.WaitGroup
		failure error
	)
	looping.Go(func() {
		for failure == nil && ctx.Err() == nil {
			failure = r.crashOnce(ctx, targets)
			_ = sleep.For(ctx, every) // the loop's condition sees an undo
		}
	})
	return a.onUndo(func() error {
		stop()
		looping.Wait()
		return failure
	}, nil)
}

func (r *Rig) crashOnce(ctx context.Context, targets []target) error {
	if len(targets) > 0 && targets[0].role == mtls.Node {
		for _, p := range r.cluster.Refresh(ctx) {
			if p.Running && slices.ContainsFunc(targets, func(t target) bool { return t.name == p.Name }) {
				signal(syscall.SIGKILL, p.PID)
			}
		}
		return nil
	}
	return each(targets, func(t target) error {
		pid, running := r.cluster.PID(t.name)
		if running {
			t.pid = pid
			r.kill(t)
		}
		return r.cluster.StartMachine(t.name)
	})
}

// HangOn makes each machine hang, with all its nodes, soon after it is told to launch a node with the
// given configuration. reboot starts the machines that are hanging again.
func (r *Rig) HangOn(config []byte) (reboot func() error, err error) {
	for _, m := range r.topology.With(mtls.Platform) {
		err = errors.Join(err, r.tamper(m.Name, func(t *tampering) { t.HangsOn = config }))
	}
	return r.rebootHung, err
}

func (r *Rig) rebootHung() error {
	unheld := r.candidates(context.Background(), Fault{Duty: string(mtls.Platform)})
	hung := slices.DeleteFunc(unheld, func(t target) bool { return t.pid == 0 || !stopped(t.pid) })
	var a Applied
	for _, t := range r.claim(hung, &a) {
		r.kill(t)
		_ = a.onUndo(func() error { return r.cluster.StartMachine(t.name) }, nil)
	}
	if err := a.Undo(); err != nil {
		return fmt.Errorf("rebooting the machines that hang: %w", err)
	}
	return nil
}
