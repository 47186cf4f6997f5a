package platform

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/operator/platform/sandbox"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/attest/attester"
	"larchmere.example/blindlot/internal/wire/launch"
)

// A node is one launch.
type node struct {
	*seat
	image       *Image
	measurement attest.Measurement
	process     Process
	exit        sandbox.Exit // set before exited is closed
	guest       *launch.Guest
	boot        launch.Boot
	model       *modelServers
	gpuEvidence []byte // nil unless GPUs were verified for this launch

	// These are closed in this order, or all at once by an exit. A node has left once it no longer needs its address, and vacated once it
	// does not need its model servers either. Only a node on standby is loaded before it is seated, and one that is discarded never is.
	loaded, seated, left, vacated, exited chan struct{}

	// refused tells why the platform ends the node.
	refused chan error
	// counts are the engine's, as last heard.
	counts  launch.EngineHealth
	placing placing
	// unanswered counts the polling rounds since the node last spoke.
	unanswered atomic.Int32
	quotedOnce bool        // only the goroutine that reads the node uses it
	started    atomic.Bool // it has been ready
	stopping   atomic.Bool
	open       atomic.Bool   // it held questions when it last spoke
	obeyed     atomic.Uint64 // as in its health
	halves     halves
}

// runNode measures and launches image, unless that is on standby, and runs it until the seat wants
// something else, when it returns nil, or the node fails.
func (s *seat) runNode(ctx context.Context, image *Image) (err error) {
	defer s.address.Lend()
	n := s.takeStandby(image)
	if n == nil {
		if !s.awaitRoom(ctx) {
			return nil
		}
		if n, err = s.launch(ctx, image, nil); err != nil {
			return err
		}
	}
	n.takeSeat()
	go n.launchLate(s.roomFreed)
	err = n.watch(ctx)
	if err != nil {
		s.dropStandby()
	}
	n.stop(ctx, ctx.Err() == nil && s.standby != nil && sameImage(s.standby.image, s.wants()))
	return err
}

// awaitRoom waits until no earlier launch has a model server, and reports false if the seat's orders may have changed meanwhile.
func (s *seat) awaitRoom(ctx context.Context) bool {
	select {
	case <-s.roomFreed:
		return true
	case <-time.After(heartbeatEvery): // A node that has just vacated the seat needs only a moment.
	}
	s.update(func(h *api.SeatHealth) { h.Finishing = true })
	defer s.update(func(h *api.SeatHealth) { h.Finishing = false })
	select {
	case <-s.roomFreed:
		return true
	case <-s.wake:
	case <-ctx.Done():
	}
	return false
}

// launch measures image, and starts its model servers and its node. b is nil unless the node is to stand by.
func (s *seat) launch(ctx context.Context, image *Image, b *standby) (_ *node, err error) {
	program, err := s.loader.load(image)
	if err != nil {
		s.releases.recheck(image)
		return nil, err
	}
	defer func() {
		if err != nil {
			s.loader.release(image)
		}
	}()
	n := s.newNode(image)
	n.boot = launch.Boot{Seat: uint32(s.number), Zone: s.cfg.Zone, Listen: s.config.Listen, Config: bytes.Clone(image.Config), Standby: b != nil, AwaitSeat: true}
	n.measurement = attester.Measure(program.digest, n.boot.Config)
	if b != nil {
		n.boot.Late = b.late
	} else {
		n.claimHealth()
	}
	if n.boot.TLS, err = s.nodeTLS(); err != nil {
		return nil, err
	}
	if err := s.mayQuote(); err != nil {
		return nil, err
	}
	if n.gpuEvidence, err = s.config.verifyGPUs(ctx, n.boot.Config, s.env.Now()); err != nil {
		return nil, fmt.Errorf("its GPUs are not verified, so it gets no quote: %w", err)
	}
	if n.model, err = s.startModel(n.boot.Config, n.boot.Late); err != nil {
		return nil, fmt.Errorf("its model server: %w", err)
	}
	for _, server := range n.model.servers {
		n.boot.ModelSockets = append(n.boot.ModelSockets, server.socket())
		n.boot.ModelSocket = n.boot.ModelSockets[0]
	}
	n.boot.NoCheckpoints = len(n.model.servers) > 0 && !slices.ContainsFunc(n.model.servers, func(s *server) bool { return s.config.KeepsCheckpoints() })
	n.boot.Development = s.development()
	if b == nil {
		s.reclaimAddress(nil)
	}
	if err := n.start(ctx, program); err != nil {
		n.model.stop()
		return nil, err
	}
	go n.watchFiles()
	return n, nil
}

func (s *seat) newNode(image *Image) *node {
	return &node{
		seat: s, image: image, refused: make(chan error, 1), loaded: make(chan struct{}), seated: make(chan struct{}),
		left: make(chan struct{}), vacated: make(chan struct{}), exited: make(chan struct{}),
	}
}

// claimHealth makes the seat's health that of the node's release.
func (n *node) claimHealth() {
	if n.measurement != (*n.orders.Load())[n.number] {
		n.releases.recheck(n.image)
	}
	n.update(func(h *api.SeatHealth) {
		if h.Running != n.measurement {
			*h = api.SeatHealth{Seat: h.Seat, Addr: h.Addr, Running: n.measurement, Guest: h.Guest}
		}
	})
}

// takeSeat lets the node be quoted, and its watch lets it listen. The seat's last node must have left.
func (n *node) takeSeat() {
	n.setPID(n.process.PID())
	n.reclaimAddress(n)
	n.poll() // which tells it of the former node's questions
	close(n.seated)
	if n.boot.Standby {
		n.claimHealth()
	}
}

func (n *node) start(ctx context.Context, program *program) error {
	process, fromNode, toNode, err := n.spawn(program)
	if err != nil {
		return err
	}
	n.process = process
	// A binary that never reads its input must not hold the seat.
	deaf := time.AfterFunc(stopPatience, n.process.Kill)
	guest, err := launch.Start(fromNode, toNode, n.boot)
	deaf.Stop()
	n.guest = guest
	go func() {
		// Waiting for the pipe to close first saves a thread for each node.
		if err == nil {
			_ = guest.Serve(func(key []byte) ([]byte, error) { return n.quoteKey(ctx, key) }, n.heard)
		}
		n.process.Kill()
		n.exit = n.process.Wait()
		toNode.Close()
		fromNode.Close()
		n.address.Exited(n)
		n.vacate()
		n.setHandles(nil)
		close(n.exited)
	}()
	return nil
}

// leave ends the node's hold on the seat, if it still has one. Only the goroutine that reads the node calls it.
func (n *node) leave() {
	if !isClosed(n.left) {
		close(n.left)
	}
}

// vacate ends the node's hold on its model servers too.
func (n *node) vacate() {
	if !isClosed(n.vacated) {
		close(n.vacated)
	}
	n.leave()
}

func isClosed(c <-chan struct{}) bool {
	select {
	case <-c:
		return true
	default:
		return false
	}
}

// quoteKey answers the node's request for a quote. No question can reach the node before the first.
func (n *node) quoteKey(ctx context.Context, key []byte) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	select {
	case <-n.seated:
	case <-ctx.Done():
	}
	if !isClosed(n.seated) || isClosed(n.left) {
		return nil, errors.New("the node does not have the seat")
	}
	n.model.output.close()
	if !n.quotedOnce {
		if err := n.awaitManifest(ctx, n.measurement); err != nil {
			return nil, err
		}
	}
	bundle, err := n.quote(ctx, n.measurement, key, n.gpuEvidence)
	if err != nil {
		if n.endsNode(err) {
			n.refuse(err)
		}
		return nil, err
	}
	// The machine's settings may have changed since the launch, and so may the trust root and the files that the server has loaded.
	if err := errors.Join(n.mayQuote(), n.checkLoaded()); err != nil {
		n.refuse(err)
		return nil, err
	}
	n.quotedOnce = true
	return bundle, nil
}

// checkLoaded checks the model's files when the node first has its engine ready. From then on watchFiles does.
func (n *node) checkLoaded() error {
	if n.model.proven.Load() {
		return nil
	}
	err := n.model.files.check()
	n.model.proven.Store(err == nil)
	return err
}

func (s *seat) setPID(pid int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.pid = pid
}
