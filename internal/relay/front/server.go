// Package front is the HTTP server that phones connect to.
//
// It serves HTTP/1.1 itself, with net/http's parser, so that an answer needs no
// goroutine of its own: a request wakes its connection's goroutine once, and its
// chunks are written by the one that received them or by a few shared writers.
// HTTP/2 goes to net/http.
package front

import (
	"cmp"
	"context"
	"crypto/tls"
	"net/http"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"larchmere.example/blindlot/internal/admit"
	"larchmere.example/blindlot/internal/hop"
	"larchmere.example/blindlot/internal/link/sock"
	"larchmere.example/blindlot/internal/outer"
	"larchmere.example/blindlot/internal/serve"
)

// A Server serves one listener.
type Server struct {
	// OHTTP takes encapsulated requests, and Other all the rest, which have no body.
	OHTTP hop.Acceptor
	Other http.Handler
	// Gate, if set, admits connections, and views over HTTP/1.1.
	Gate *admit.Gate
	// MaxConns is the number of connections at which those that have been idle
	// longest are closed. The default leaves a tenth of the process's descriptors.
	MaxConns int

	heads    knownHeads
	writers  writers
	draining atomic.Bool
	evicting atomic.Bool
	clock    atomic.Int64
	mu       sync.Mutex
	conns    map[*conn]struct{}
}

// Serve serves until ctx ends, and then lets open requests finish.
func (s *Server) Serve(ctx context.Context, addr string, config *tls.Config) error {
	if s.MaxConns == 0 {
		var limit syscall.Rlimit
		if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit); err != nil {
			return err
		}
		s.MaxConns = int(min(limit.Cur, 1<<20) / 10 * 9)
	}
	l, err := sock.Listen(ctx, addr)
	if err != nil {
		return err
	}
	config = config.Clone()
	if s.Gate != nil {
		l = s.Gate.Door(l)
		s.Gate.Guard(config)
	}
	config.NextProtos = []string{"http/1.1", "h2"}
	config.DynamicRecordSizingDisabled = true
	// A resumed handshake saves next to nothing over a new one with P-256, and
	// would tie a phone's visits together.
	config.SessionTicketsDisabled = true

	mux := http.NewServeMux()
	mux.Handle("POST "+outer.Path, s.OHTTP)
	mux.Handle("/", s.Other)
	ctx, stop := context.WithCancel(ctx)
	drained := make(chan struct{})
	context.AfterFunc(ctx, func() {
		defer close(drained)
		s.drain()
	})
	err = serve.Split(ctx, l, config, mux, func(c *tls.Conn) bool {
		if c.ConnectionState().NegotiatedProtocol == "h2" {
			return false
		}
		s.serve(c)
		return true
	})
	stop()
	<-drained
	s.writers.stop()
	return err
}

func (s *Server) drain() {
	s.draining.Store(true)
	deadline := time.Now().Add(serve.DrainTime)
	for s.closeIdle(time.Now().After(deadline)) > 0 {
		time.Sleep(10 * time.Millisecond)
	}
}

// Connections returns how many HTTP/1.1 connections are open.
func (s *Server) Connections() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.conns)
}

func (s *Server) serve(tlsConn *tls.Conn) {
	c := newConn(s, tlsConn)
	s.mu.Lock()
	if s.conns == nil {
		s.conns = map[*conn]struct{}{}
	}
	if s.conns[c] = struct{}{}; len(s.conns) >= s.MaxConns && !s.evicting.Swap(true) {
		go s.evict()
	}
	s.mu.Unlock()
	defer func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		delete(s.conns, c)
	}()
	c.serve()
}

// evict makes room for new phones. Many never close their connections.
func (s *Server) evict() {
	defer s.evicting.Store(false)
	type candidate struct {
		conn  *conn
		since int64
	}
	var idle []candidate
	s.mu.Lock()
	for c := range s.conns {
		if c.idle() {
			idle = append(idle, candidate{c, c.idleSince.Load()})
		}
	}
	s.mu.Unlock()
	slices.SortFunc(idle, func(a, b candidate) int { return cmp.Compare(a.since, b.since) })
	for _, c := range idle[:min(len(idle), 1+s.MaxConns/20)] {
		if c.conn.idle() && c.conn.idleSince.Load() == c.since {
			c.conn.close()
		}
		runtime.Gosched() // requests come first
	}
	time.Sleep(20 * time.Millisecond) // bounds the cost when none is idle
}

// closeIdle returns how many connections were open.
func (s *Server) closeIdle(force bool) int {
	s.mu.Lock()
	defer s.mu.Unlock()
	for c := range s.conns {
		if force {
			c.sock.Abort()
		} else if c.idle() {
			c.close()
		}
	}
	return len(s.conns)
}
