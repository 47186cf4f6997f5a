// Package front is the HTTP server that phones connect to.
//
// It serves HTTP/1.1 itself, with net/http's parser, so that an answer needs no
// goroutine of its own: a request wakes its connection's goroutine once, and its
// chunks are written by the one that received them or by a few shared writers.
// HTTP/2 goes to net/http.
package front

import (
	"context"
	"crypto/tls"
	"net/http"
	"sync/atomic"
	"time"

	"larchmere.example/blindlot/internal/server/admit"
	"larchmere.example/blindlot/internal/server/hop"
	"larchmere.example/blindlot/internal/server/link/sock"
	"larchmere.example/blindlot/internal/server/serve"
	"larchmere.example/blindlot/internal/wire/outer"
)

// A Server serves one listener.
type Server struct {
	// OHTTP takes encapsulated requests, and Other all the rest, which have no body.
	OHTTP hop.Acceptor
	Other http.Handler
	// Gate, if set, admits connections, and views over HTTP/1.1.
	Gate *admit.Gate

	heads    knownHeads
	writers  writers
	draining atomic.Bool
	crowd    serve.Crowd
}

// Serve serves until ctx ends, and then lets open requests finish.
func (s *Server) Serve(ctx context.Context, addr string, config *tls.Config) error {
	l, err := sock.Listen(ctx, addr)
	if err != nil {
		return err
	}
	config = config.Clone()
	if s.Gate != nil {
		l = s.Gate.Door(l)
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
	err = serve.Split(ctx, l, config, &s.crowd, mux, func(c *tls.Conn) bool {
		if c.ConnectionState().NegotiatedProtocol == "h2" {
			return false
		}
		s.serve(c)
		return true
	})
	stop()
	<-drained
	s.writers.pool.Stop()
	return err
}

func (s *Server) drain() {
	s.draining.Store(true)
	deadline := time.Now().Add(serve.DrainTime)
	for s.closeIdle(time.Now().After(deadline)) > 0 {
		time.Sleep(10 * time.Millisecond)
	}
}

// Connections returns how many are open.
func (s *Server) Connections() int { return s.crowd.Len() }

func (s *Server) serve(tlsConn *tls.Conn) {
	c := newConn(s, tlsConn)
	s.crowd.Add(c)
	defer s.crowd.Remove(c)
	c.serve()
}

// closeIdle returns how many HTTP/1.1 connections were open.
func (s *Server) closeIdle(force bool) (open int) {
	for _, guest := range s.crowd.Guests() {
		c, ours := guest.(*conn)
		if !ours {
			continue
		}
		if open++; force {
			c.sock.Abort()
		} else if c.idle() {
			c.close()
		}
	}
	return open
}
