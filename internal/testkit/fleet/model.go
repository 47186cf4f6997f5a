package fleet

import (
	"context"
	"net"
	"net/http"
	"sync"
	"syscall"

	"larchmere.example/blindlot/internal/node"
	"larchmere.example/blindlot/internal/node/model"
	"larchmere.example/blindlot/internal/wire/launch"
)

// A ModelEngine makes the engine of a node that fronts a model server. serve starts that server beside the node, and returns the way to it.
// The server ends with its node.
type ModelEngine func(config node.Config, boot launch.Boot, serve func(http.Handler) model.Dial) (node.Engine, error)

// A modelServer is the listener of one node's model server.
type modelServer struct {
	node    *nodeProcess
	http    http.Server
	conns   chan net.Conn
	closed  chan struct{}
	closing sync.Once
}

func (n *nodeProcess) serveModel(handler http.Handler) model.Dial {
	s := &modelServer{node: n, http: http.Server{Handler: handler}, conns: make(chan net.Conn), closed: make(chan struct{})}
	n.modelServer.Store(s)
	go func() { _ = s.http.Serve(s) }() // It returns once the server is killed.
	go func() {
		<-n.dead
		s.kill()
	}()
	return s.dial
}

func (s *modelServer) kill() { _ = s.http.Close() } // Its listener closes without fail.

func (s *modelServer) dial(context.Context) (net.Conn, error) {
	near, far := s.node.Pipe()
	select {
	case s.conns <- hangingConn{far, s}:
		return near, nil
	case <-s.closed:
		near.Close()
		return nil, &net.OpError{Op: "dial", Net: "unix", Err: syscall.ECONNREFUSED}
	}
}

func (s *modelServer) Accept() (net.Conn, error) {
	select {
	case c := <-s.conns:
		return c, nil
	case <-s.closed:
		return nil, net.ErrClosed
	}
}

func (s *modelServer) Close() error {
	s.closing.Do(func() { close(s.closed) })
	return nil
}

func (*modelServer) Addr() net.Addr { return &net.UnixAddr{Net: "unix"} }

// A hangingConn writes nothing while its server hangs.
type hangingConn struct {
	net.Conn
	server *modelServer
}

func (c hangingConn) Write(p []byte) (int, error) {
	if resumed := c.server.node.modelResumes.Load(); resumed != nil {
		select {
		case <-*resumed:
		case <-c.server.closed:
		}
	}
	return c.Conn.Write(p)
}

// KillModelServers ends the model servers of a platform's nodes. The platform tells the nodes nothing, so they must find that out.
func (m *Machine) KillModelServers() {
	for n := range m.latest().nodes.Range {
		if s := n.(*nodeProcess).modelServer.Load(); s != nil {
			s.kill()
		}
	}
}

// HangModelServers keeps the model servers of a platform's present nodes from writing, until resume is called.
func (m *Machine) HangModelServers() (resume func()) {
	resumed := make(chan struct{})
	for n := range m.latest().nodes.Range {
		n.(*nodeProcess).modelResumes.Store(&resumed)
	}
	return func() { close(resumed) }
}
