package platform

import (
	"context"
	"errors"
	"fmt"
	"reflect"
	"time"

	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/wire/envelope"
	"larchmere.example/blindlot/internal/wire/launch"
	"larchmere.example/blindlot/internal/wire/problem"
)

const (
	// A node is polled in each round, and more often while it starts.
	startingPollEvery = 50 * time.Millisecond
	// A node that leaves a poll unanswered for silentPolls is not ready, and for
	// hungPolls is killed. These count polls and not time, so that a platform
	// that was itself frozen does not blame its nodes.
	silentPolls, hungPolls = 2, 120
	renewEvery             = time.Minute
	// checkFilesEvery leaves time to look at a large folder within the minute that the manual promises.
	checkFilesEvery = 30 * time.Second
	// lastWords is how long a node outlives a model server that has crashed.
	lastWords = time.Second
)

// errTooOld refuses a node from before release 3c689641, which would not share the seat's address with a former node.
var errTooOld = errors.New("its release is too old for this platform: roll out a node of v0.6 or later")

// refuse has the node's watch end it. The first reason counts.
func (n *node) refuse(reason error) {
	select {
	case n.refused <- reason:
	default:
	}
}

func (n *node) heard(health launch.Health) {
	n.unanswered.Store(0)
	n.open.Store(health.Open > 0)
	n.halves.yielded.Store(uint64(health.Engine.Yielded))
	n.halves.needed.Store(uint64(health.Engine.Needed))
	n.obeyed.Store(max(n.obeyed.Load(), health.Obeyed))
	if health.Loaded && !isClosed(n.loaded) {
		if err := n.checkLoaded(); err != nil {
			n.refuse(err)
			return
		}
		close(n.loaded)
	}
	if health.Ready && health.Obeyed == 0 { // every node is told of the former ones before it gets the seat
		n.refuse(errTooOld)
		return
	}
	if isClosed(n.seated) && !isClosed(n.left) {
		n.report(health)
	}
	if !n.stopping.Load() {
		return
	}
	if health.Left {
		n.setHandles(health.Handles[:min(len(health.Handles), launch.MaxHandles*len(envelope.Handle{}))])
	}
	if health.Left && health.Port != 0 && !isClosed(n.left) {
		n.address.Left(n, health.Port)
	}
	if health.Vacated {
		n.vacate()
	} else if health.Left {
		n.leave()
	}
}

// report makes what the node has said the health of its seat.
func (n *node) report(health launch.Health) {
	if health.Ready {
		n.started.Store(true)
	}
	n.model.killHung(health.Engine.DeadServers &^ n.counts.DeadServers)
	if s := n.mirror.Latest(); s != nil {
		n.placing.place(s.Manifest(), n.number)
	}
	n.models.setLoad(n.number, health)
	n.models.count(cohort{n.placing.pool, n.measurement}, n.counts, health.Engine)
	n.counts = health.Engine
	n.update(func(h *api.SeatHealth) {
		h.Ready, h.Answered, h.Failed = health.Ready && !n.stopping.Load(), health.Answered, health.Failed
		h.Finishing, h.Doubted = n.stopping.Load() && health.Open > 0, health.Engine.Doubted
		if h.Ready {
			h.Cause = ""
		} else if h.Doubted {
			h.Cause = "its model is slow, silent or wrong, so the node holds questions back until its test passes"
		}
		h.Load = float64(health.Busy+health.Queued) / float64(max(health.Slots, 1))
		h.Slots, h.Abandoned, h.Speed, h.Counts = health.Slots, health.Abandoned, health.Speed, nil
		if n.placing.sampled && health.Engine.Counts != (launch.Counts{}) {
			h.Counts = new(health.Engine.Counts)
		}
	})
}

// exitCause needs exited to be closed.
func (n *node) exitCause() error {
	if n.guest.Refusal != "" {
		// The refusal goes last, where status keeps the most.
		return fmt.Errorf("%v%s; the node said: %s", n.exit, n.model.output.quote(), problem.Received("", n.guest.Refusal).Detail)
	}
	return fmt.Errorf("%v%s", n.exit, n.model.output.quote())
}

func (n *node) watch(ctx context.Context) error {
	poll, renewed := time.NewTimer(startingPollEvery), time.Now()
	defer poll.Stop()
	nudge(n.wake) // The orders may have changed during the launch.
	if !isClosed(n.loaded) {
		n.address.Lend() // The node does not listen before it is told to.
	}
	for loaded := n.loaded; ; {
		select {
		case <-loaded:
			loaded = nil
			n.reclaimAddress(n)
			_ = n.guest.TakeSeat() // a node that has gone shows as exited
		case <-ctx.Done():
			return nil
		case <-n.wake:
			if !n.stillWants(n.image, n.measurement) {
				return nil
			}
			n.tendStandby(ctx, n)
		case <-n.exited:
			return n.exitCause()
		case err := <-n.refused:
			return err
		case <-n.model.exited:
			return n.outlive()
		case <-poll.C:
			if time.Since(renewed) > renewEvery {
				renewed = time.Now()
				n.renewTLS()
			}
			if len(n.model.servers) > 0 {
				n.model.memory.look(kernelCounts)
			}
			poll.Reset(n.poll())
		}
	}
}

// stillWants reports whether a node that was launched from image, and measured so, is what the seat should run. Seats share an Image,
// and get a new one whenever its files have been checked again. That is a reason to restart only for a node whose copy was damaged.
func (s *seat) stillWants(image *Image, measurement attest.Measurement) bool {
	wanted := s.wants()
	return wanted == image || sameImage(wanted, image) && measurement == (*s.orders.Load())[s.number]
}

// watchFiles ends the node if its model's files change while it needs them. A check may take seconds,
// so it runs beside the node's watch, which must tell the node at once when its server was killed.
func (n *node) watchFiles() {
	ticker := time.NewTicker(checkFilesEvery)
	defer ticker.Stop()
	for {
		select {
		case <-n.vacated:
			return
		case <-ticker.C:
		}
		if err := n.model.files.check(); err != nil {
			n.refuse(err)
			n.process.Kill()
			return
		}
	}
}

// renewTLS passes on the node's certificate and authorities, if their files have changed.
func (n *node) renewTLS() {
	if material, err := n.nodeTLS(); err == nil && !reflect.DeepEqual(material, n.boot.TLS) {
		n.boot.TLS = material
		_ = n.guest.Renew(material) // a node that has gone shows as exited
	}
}

// poll runs one round of polling and returns the time until the next. Only one
// poll is ever outstanding, so a frozen node's pipe never fills.
func (n *node) poll() time.Duration {
	switch missed := n.unanswered.Add(1) - 1; {
	case missed == 0:
		requote := n.started.Load() && !n.stopping.Load() && n.quoteOutdated()
		_ = n.guest.Poll(requote, n.formerHandles(), launch.Servers(n.halves.asked.Load())) // a node that has gone shows as exited
		if !n.started.Load() {
			return startingPollEvery
		}
	case missed >= hungPolls:
		n.process.Kill()
	case missed >= silentPolls && !n.stopping.Load():
		n.update(func(h *api.SeatHealth) { h.Ready = false })
	}
	return untilRound()
}

// outlive ends a node whose model server has ended. After a crash the node gets a moment to reject the question that caused it,
// which would otherwise go on to end another node. A server that was killed may have run out of memory, so the node is told,
// and judges that.
func (n *node) outlive() error {
	n.stopping.Store(true)
	n.update(func(h *api.SeatHealth) { h.Ready = false })
	if n.model.killed() {
		_ = n.guest.ServerKilled(n.model.memory.look(kernelCounts)) // a node that has gone shows as exited
	}
	if n.started.Load() {
		select {
		case <-n.exited:
		case <-time.After(lastWords):
		}
	}
	n.process.Kill()
	return fmt.Errorf("its model server ended (%v)%s", n.model.exit, n.model.output.quote())
}
