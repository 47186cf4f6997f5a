package platform

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"reflect"
	"sync/atomic"
	"syscall"
	"time"

	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/server/link/sock"
	"larchmere.example/blindlot/internal/server/serve"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/wire/launch"
)

const (
	// A node is polled in each round, and more often while it starts.
	startingPollEvery = 50 * time.Millisecond
	// A node that leaves a poll unanswered for silentPolls is not ready, and for
	// hungPolls is killed. These count polls and not time, so that a platform
	// that was itself frozen does not blame its nodes.
	silentPolls, hungPolls = 2, 120
	renewEvery             = time.Minute
	// stopPatience is how long a node gets to finish its answers.
	stopPatience = serve.DrainTime + 5*time.Second
)

// A node is one launch.
type node struct {
	*seat
	cmd    *exec.Cmd
	guest  *launch.Guest
	boot   launch.Boot
	exited chan struct{}
	model  *modelServer
	// unmeasured tells why the node got no quote.
	unmeasured chan error
	// unanswered counts the polling rounds since the node last spoke.
	unanswered atomic.Int32
	started    atomic.Bool // it has been ready
	stopping   atomic.Bool
}

// runNode measures and launches image, and runs it until the seat wants
// something else, when it returns nil, or the node fails.
func (s *seat) runNode(ctx context.Context, image *Image) error {
	program, err := s.loader.load(image)
	if err != nil {
		s.releases.recheck(image)
		return err
	}
	defer s.loader.release(image)
	boot := launch.Boot{Seat: uint32(s.number), Zone: s.cfg.Zone, Listen: s.config.Listen, Config: bytes.Clone(image.Config)}
	measurement := attest.Measure(program.digest, boot.Config)
	if measurement != (*s.orders.Load())[s.number] {
		s.releases.recheck(image)
	}
	s.update(func(h *api.SeatHealth) {
		if h.Running != measurement {
			*h = api.SeatHealth{Seat: h.Seat, Addr: h.Addr, Running: measurement}
		}
	})
	if boot.TLS, err = s.nodeTLS(); err != nil {
		return err
	}
	model, err := s.startModel(boot.Config)
	if err != nil {
		return fmt.Errorf("its model server: %w", err)
	}
	defer model.stop()
	boot.ModelSocket = model.socket

	n := &node{seat: s, boot: boot, exited: make(chan struct{}), model: model, unmeasured: make(chan error, 1)}
	if err := n.start(ctx, program, measurement); err != nil {
		return err
	}
	err = n.watch(ctx, image)
	n.stop()
	return err
}

func (n *node) start(ctx context.Context, program *program, measurement attest.Measurement) error {
	n.cmd = nodeCommand(program.path(), n.nodeCPUs)
	n.cmd.Stderr = os.Stderr
	stdin, toNode, inErr := os.Pipe()
	fromNode, stdout, outErr := os.Pipe()
	closeAll := func(files ...*os.File) {
		for _, f := range files {
			f.Close()
		}
	}
	n.cmd.Stdin, n.cmd.Stdout = stdin, stdout
	err := errors.Join(inErr, outErr)
	if err == nil {
		err = n.cmd.Start()
	}
	if closeAll(stdin, stdout); err != nil {
		closeAll(toNode, fromNode)
		return err
	}
	n.setPID(n.cmd.Process.Pid)
	// A binary that never reads its input must not hold the seat.
	deaf := time.AfterFunc(stopPatience, n.kill)
	guest, err := launch.Start(sock.NewPipe(fromNode), sock.NewPipe(toNode), n.boot)
	deaf.Stop()
	n.guest = guest
	go func() {
		// Waiting for the pipe to close first saves a thread for each node.
		if err == nil {
			_ = guest.Serve(func(key []byte) ([]byte, error) {
				// A node asks for its first quote once its model server is ready, and so has loaded its libraries.
				if err := n.model.checkCode(); err != nil {
					select {
					case n.unmeasured <- err:
					default:
					}
					return nil, err
				}
				ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
				defer cancel()
				return n.quote(ctx, measurement, key)
			}, n.heard)
		}
		n.kill()
		_ = n.cmd.Wait() // watch reports the exit status
		closeAll(toNode, fromNode)
		n.setPID(0)
		n.update(func(h *api.SeatHealth) { h.Ready = false })
		close(n.exited)
	}()
	return nil
}

// nodeCommand fixes a node's arguments, folder and environment, since they are outside the measurement.
func nodeCommand(path string, cpus int) *exec.Cmd {
	return &exec.Cmd{Path: path, Args: nodeArgv(), Dir: "/", Env: []string{fmt.Sprintf("GOMAXPROCS=%d", cpus)}, SysProcAttr: childAttributes()}
}

func nodeArgv() []string { return []string{programName, launch.Command} }

func (s *seat) setPID(pid int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.pid = pid
}

func (n *node) kill() { _ = n.cmd.Process.Kill() } // it may have exited already

func (n *node) heard(health launch.Health) {
	n.unanswered.Store(0)
	if health.Ready {
		n.started.Store(true)
	}
	n.update(func(h *api.SeatHealth) {
		h.Ready, h.Answered, h.Failed = health.Ready && !n.stopping.Load(), health.Answered, health.Failed
	})
}

func (n *node) watch(ctx context.Context, image *Image) error {
	poll, renew := time.NewTimer(startingPollEvery), time.NewTicker(renewEvery)
	defer poll.Stop()
	defer renew.Stop()
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-n.wake:
			if n.wants() != image {
				return nil
			}
		case <-n.exited:
			return errors.New(n.cmd.ProcessState.String())
		case err := <-n.unmeasured:
			return err
		case <-n.model.exited:
			return errors.New("its model server exited")
		case <-renew.C:
			if material, err := n.nodeTLS(); err == nil && !reflect.DeepEqual(material, n.boot.TLS) {
				n.boot.TLS = material
				_ = n.guest.Renew(material) // a node that has gone shows as exited
			}
		case <-poll.C:
			poll.Reset(n.poll())
		}
	}
}

// poll runs one round of polling and returns the time until the next. Only one
// poll is ever outstanding, so a frozen node's pipe never fills.
func (n *node) poll() time.Duration {
	switch missed := n.unanswered.Add(1) - 1; {
	case missed == 0:
		// A new trust root may not know the witnesses of the last quote.
		v := n.mirror.Latest()
		requote := n.started.Load() && v != nil && v.Root().Version != n.quotedRoot.Load()
		_ = n.guest.Poll(requote) // a node that has gone shows as exited
		if !n.started.Load() {
			return startingPollEvery
		}
	case missed >= hungPolls:
		n.kill()
	case missed >= silentPolls:
		n.update(func(h *api.SeatHealth) { h.Ready = false })
	}
	return untilRound()
}

// stop lets the node finish its answers, and waits until it has exited.
func (n *node) stop() {
	n.stopping.Store(true)
	n.update(func(h *api.SeatHealth) { h.Ready = false })
	_ = n.cmd.Process.Signal(syscall.SIGTERM) // it may have exited already
	defer time.AfterFunc(stopPatience, n.kill).Stop()
	<-n.exited
}
