package fleet

import (
	"context"
	"errors"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"syscall"

	"larchmere.example/blindlot/internal/base/machine"
	"larchmere.example/blindlot/internal/node"
	"larchmere.example/blindlot/internal/operator/platform"
	"larchmere.example/blindlot/internal/operator/platform/sandbox"
	"larchmere.example/blindlot/internal/testkit/simnet"
	"larchmere.example/blindlot/internal/wire/launch"
)

// A nodeProcess is one run of a node, on its platform's machine. It implements machine.Machine and platform.Process,
// and keeps a list of its sockets, since a kill must close those and leave the platform's open.
type nodeProcess struct {
	*simnet.Machine
	pid       int
	terminate context.CancelFunc
	dead      chan struct{}

	// modelServer is set if the node fronts one, which hangs while modelResumes is open.
	modelServer  atomic.Pointer[modelServer]
	modelResumes atomic.Pointer[chan struct{}]

	mu      sync.Mutex
	sockets []io.Closer
}

// Launch implements platform.Launcher.
func (p *process) Launch() (platform.Process, io.ReadWriteCloser) {
	f := p.on.fleet
	n := &nodeProcess{Machine: p.Machine, pid: int(f.pids.Add(1)), dead: make(chan struct{})}
	var ctx context.Context
	ctx, n.terminate = context.WithCancel(machine.With(context.Background(), n))
	near, far := p.Pipe()
	n.sockets = append(n.sockets, far)
	p.nodes.Store(n, nil)
	go func() {
		defer p.nodes.Delete(n)
		defer n.Kill()
		host, err := launch.Attach(far, far)
		if err == nil {
			err = node.Run(ctx, host, func(config node.Config, boot launch.Boot) (node.Engine, error) {
				if f.opts.Model != nil {
					return f.opts.Model(config, boot, n.serveModel)
				}
				return f.opts.Engine(config, boot)
			})
		}
		if err != nil && !n.isDead() {
			f.Note("a node of %s exited: %v", p.on.Name, err)
		}
	}()
	return n, near
}

// KillNodes ends a platform's nodes at once, and leaves the platform to launch them again.
func (m *Machine) KillNodes() { m.killNodes(m.latest()) }

func (*Machine) killNodes(p *process) {
	for n := range p.nodes.Range {
		n.(*nodeProcess).Kill()
	}
}

func (n *nodeProcess) PID() int   { return n.pid }
func (n *nodeProcess) Terminate() { n.terminate() }

func (n *nodeProcess) Kill() {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.isDead() {
		return
	}
	for _, s := range n.sockets {
		s.Close()
	}
	close(n.dead)
	n.terminate()
}

func (n *nodeProcess) isDead() bool {
	select {
	case <-n.dead:
		return true
	default:
		return false
	}
}

func (n *nodeProcess) Wait() sandbox.Exit {
	<-n.dead
	return sandbox.Exit{}
}

// own adds a socket that has just been opened to the node's.
func own[S io.Closer](n *nodeProcess, socket S, err error) (none S, _ error) {
	if err != nil {
		return none, err
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.isDead() {
		return none, errors.Join(syscall.ENETDOWN, socket.Close())
	}
	n.sockets = append(n.sockets, socket)
	return socket, nil
}

func (n *nodeProcess) Dial(ctx context.Context, addr string) (net.Conn, error) {
	c, err := n.Machine.Dial(ctx, addr)
	return own(n, c, err)
}

func (n *nodeProcess) ListenPacket(addr string) (net.PacketConn, error) {
	c, err := n.Machine.ListenPacket(addr)
	return own(n, c, err)
}

func (n *nodeProcess) Listen(addr string) (net.Listener, error) {
	l, err := n.Machine.Listen(addr)
	return own[net.Listener](n, nodeListener{l, n}, err)
}

type nodeListener struct {
	net.Listener
	node *nodeProcess
}

func (l nodeListener) Accept() (net.Conn, error) {
	c, err := l.Listener.Accept()
	return own(l.node, c, err)
}
