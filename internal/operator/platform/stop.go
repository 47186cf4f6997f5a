package platform

import (
	"context"
	"slices"
	"time"

	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/server/serve"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/wire/launch"
	"larchmere.example/blindlot/internal/wire/timing"
	"larchmere.example/blindlot/internal/wire/timing/servertiming"
)

// stopPatience is how long a stopping node may last while it is not finishing answers.
const stopPatience = serve.DrainTime + 15*time.Second

// stop tells the node to finish its answers, and returns once it has left the seat. With handOver it leaves at once, and keeps its model
// servers for those answers beside the next node's. Either way it stays a little longer for phones that resume.
func (n *node) stop(ctx context.Context, handOver bool) {
	n.stopping.Store(true)
	n.update(func(h *api.SeatHealth) { h.Ready = false })
	if handOver {
		_ = n.guest.HandOver() // a node that has gone shows as exited
	}
	if n.started.Load() {
		n.process.Terminate()
	} else {
		n.process.Kill()
	}
	freed := make(chan struct{})
	n.roomFreed = afterBoth(n.roomFreed, freed)
	n.leaving.Go(func() {
		var stay overstay
		n.pollUntil(n.vacated, func() bool {
			// A revoked release's word is no reason to keep the next one waiting.
			return stay.round(n.unanswered.Load() == 0 && n.open.Load() && !n.revoked(n.measurement))
		})
		n.model.stop()
		close(freed)
		vacated := time.Now()
		n.pollUntil(n.exited, func() bool { return time.Since(vacated) > lateStay(ctx.Err() != nil, n.revoked(n.measurement)) })
		n.loader.release(n.image)
	})
	<-n.left
	n.setPID(0)
	n.models.setLoad(n.number, launch.Health{})
	n.update(func(h *api.SeatHealth) { h.Ready, h.Finishing, h.Doubted = false, false, false })
}

// lateStay returns how long a node that has vacated its seat may stay for phones that resume.
func lateStay(platformStops, revoked bool) time.Duration {
	const toExit = 2 * time.Second
	switch {
	case platformStops: // Its seats have no node meanwhile, so it does not wait for phones that sleep.
		return servertiming.LateReaderWait + toExit
	case revoked:
		return stopPatience
	default:
		return timing.MaxLinger + toExit
	}
}

// discard ends a node that never had the seat.
func (n *node) discard() {
	n.process.Kill()
	<-n.exited
	n.model.stop()
	n.loader.release(n.image)
}

// pollUntil polls a stopping node, and kills one that has outstayed its time.
func (n *node) pollUntil(reached <-chan struct{}, outstayed func() bool) {
	for {
		select {
		case <-reached:
			return
		case <-time.After(untilRound()):
		}
		if outstayed() {
			n.process.Kill()
		}
		n.poll()
	}
}

// setHandles notes the questions that a node which has left the seat still holds.
func (n *node) setHandles(handles []byte) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if len(handles) > 0 && (n.former == n || !isClosed(n.left)) {
		n.former, n.handles = n, handles
	} else if n.former == n {
		n.former, n.handles = nil, nil
	}
}

// formerHandles returns the handles of the node that left the seat last.
func (n *node) formerHandles() []byte {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.former == n {
		return nil
	}
	return n.handles
}

func (p *Platform) revoked(release attest.Measurement) bool {
	latest := p.mirror.Latest()
	return latest != nil && !slices.Contains(latest.Manifest().Releases, release)
}

// An overstay counts a stopping node's rounds of polling: all of them, and those since it was last finishing answers.
// It counts rounds and not time, so that a platform that was itself frozen does not blame its node.
type overstay struct{ all, idle time.Duration }

// round counts one round, and reports whether the node must end.
func (o *overstay) round(finishing bool) bool {
	o.all += heartbeatEvery
	o.idle += heartbeatEvery
	if finishing {
		o.idle = 0
	}
	return o.idle > stopPatience || o.all > launch.LongestStop+stopPatience
}
