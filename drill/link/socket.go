package link

import (
	"net"
	"sync/atomic"
	"syscall"
	"time"
)

// silentFor is how long a silent phone's TCP socket stays open. A server that has not given up on it by then gets a reset.
const silentFor = 30 * time.Second

// A socket is the kernel's end of a connection, at the servers' side of the link.
type socket struct {
	net.Conn
	link *Link
	tcp  *net.TCPConn // nil for UDP
	// lost says that the phone has left the network that the socket was on, and silent that nobody was told.
	lost, silent atomic.Bool
	closed       atomic.Bool
	// abort, if set, tells the phone's side that the socket was reset. The caller holds the link's lock.
	abort func()
}

// lose needs the link's lock.
func (s *socket) lose(silently bool) {
	s.silent.Store(silently)
	s.lost.Store(true)
	if silently {
		s.setDeaf(true)
		return
	}
	go s.Conn.Close() // It waits for calls in progress, which may want the lock
	if s.abort != nil {
		s.abort()
	}
}

func (s *socket) setDeaf(deaf bool) {
	if s.tcp != nil {
		setDeaf(s.tcp, deaf)
	}
}

// Read drops what comes for a socket that is lost.
func (s *socket) Read(p []byte) (int, error) {
	for {
		n, err := s.Conn.Read(p)
		switch {
		case !s.lost.Load():
			return n, err
		case !s.silent.Load():
			return 0, errAborted
		case err != nil:
			return 0, err
		}
	}
}

var errAborted error = &net.OpError{Op: "read", Net: "link", Err: syscall.ECONNABORTED}

// Write drops what a socket that went silent is given.
func (s *socket) Write(p []byte) (int, error) {
	if s.silent.Load() {
		return len(p), nil
	}
	if s.lost.Load() {
		return 0, errAborted
	}
	allowed, sprung := s.link.spend(len(p))
	if sprung == nil {
		return s.Conn.Write(p)
	}
	if s.tcp != nil {
		_, _ = s.Conn.Write(p[:allowed]) // the link ends anyway
	}
	sprung()
	return len(p), nil
}

// SetDeadline and SetReadDeadline must not undo the deadline by which Close frees a reader.
func (s *socket) SetDeadline(t time.Time) error {
	if s.closed.Load() {
		return net.ErrClosed
	}
	return s.Conn.SetDeadline(t)
}

func (s *socket) SetReadDeadline(t time.Time) error {
	if s.closed.Load() {
		return net.ErrClosed
	}
	return s.Conn.SetReadDeadline(t)
}

// Close tells the server nothing if the socket went silent.
func (s *socket) Close() error {
	if s.closed.Swap(true) {
		return nil
	}
	s.link.mu.Lock()
	delete(s.link.sockets, s)
	s.link.mu.Unlock()
	if s.tcp == nil || !s.silent.Load() {
		return s.Conn.Close()
	}
	time.AfterFunc(silentFor, func() { _ = s.Conn.Close() })
	return s.Conn.SetDeadline(time.Unix(1, 0))
}
