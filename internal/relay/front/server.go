// Package front is the server that phones connect to, over TLS on TCP and over QUIC, on one port number.
//
// It serves HTTP/1.1 itself, with net/http's parser, so that an answer needs no goroutine of its own.
// Phones use QUIC, where each stream carries one HTTP/1.1 request. That runs on a loop for each core, with no goroutine
// for a connection or a request. TCP is for stock clients and for networks that block UDP. There each connection
// has a goroutine that reads, and a few shared writers send the chunks. HTTP/2 goes to net/http.
package front

import (
	"context"
	"crypto/tls"
	"errors"
	"net/http"
	"net/netip"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"larchmere.example/blindlot/internal/relay/quic/loop"
	"larchmere.example/blindlot/internal/server/cors"
	"larchmere.example/blindlot/internal/server/door"
	"larchmere.example/blindlot/internal/server/hop"
	"larchmere.example/blindlot/internal/server/serve"
	"larchmere.example/blindlot/internal/wire/handshake"
	"larchmere.example/blindlot/internal/wire/refusal"
)

// A Server serves one address.
type Server struct {
	// OHTTP takes encapsulated requests, and Other all the rest, which have no body.
	OHTTP hop.Acceptor
	Other http.Handler
	Views Views
	Gate  Gate
	// Short, if set, reports whether some pool is short of nodes, which each view is to say.
	Short func() bool
	// Origins are those of the pages that may call it. Browsers come only by TCP.
	Origins cors.Origins
	// TCPOnly leaves the UDP port closed.
	TCPOnly bool
	// MaxSessions, unless it is 0, bounds the QUIC connections of all loops together. Further phones use TCP.
	MaxSessions int64
	// Secret lets a relay that has restarted tell phones at once that their QUIC connections are gone. No other server may know it.
	Secret [32]byte
	// Crowd looks after the TCP connections.
	Crowd serve.Crowd

	host      atomic.Value // a string
	writers   writers
	closer    closer
	watch     tcpWatch
	arrivals  arrivals
	loops     atomic.Pointer[loop.Group] // nil until the UDP port is open
	shards    []*shard                   // one for each of those
	listening atomic.Bool
	draining  atomic.Bool
	counts    struct {
		sessions, full, early, refused, silent, displaced atomic.Int64
		failedTCP, failedQUIC                             failures
	}
}

// A Gate decides what the relay takes on. See package admit.
type Gate interface {
	Handshake(source netip.Addr, p refusal.Priority, waited time.Duration) (paid bool, wait int, ok bool)
	Connection(waited func() time.Duration, hello func() (netip.Addr, refusal.Priority)) (paid, ok bool)
	Admit(source netip.Addr, p refusal.Priority, paid bool) (wait int, ok bool)
	Read(source netip.Addr, p refusal.Priority, paid bool) (wait int, ok bool)
	Step(source netip.Addr) (wait int, ok bool)
}

// Serve serves until ctx ends, and then lets open requests finish.
func (s *Server) Serve(ctx context.Context, addr string, config *tls.Config) error {
	config = config.Clone()
	config.NextProtos = []string{handshake.Protocol, "h2"}
	config.DynamicRecordSizingDisabled = true
	tcp, err := door.Listen(ctx, addr, s.Gate.Connection)
	if err != nil {
		return err
	}
	defer tcp.Close()
	group, ctx := errgroup.WithContext(ctx)
	if !s.TCPOnly {
		loops, err := s.listenQUIC(ctx, addr, config)
		if err != nil {
			return err
		}
		group.Go(func() error { return serveQUIC(ctx, loops) })
	}
	s.listening.Store(true)
	group.Go(func() error { return s.serveTCP(ctx, tcp, config) })
	context.AfterFunc(ctx, func() { s.draining.Store(true) })
	return group.Wait()
}

// Observe adds the server's metrics to env, and the condition that its ports are open.
func (s *Server) Observe(env serve.Env) {
	env.Needs("public port", func() error {
		if !s.listening.Load() {
			return errors.New("it is not open yet")
		}
		return nil
	})
	s.Crowd.Observe(env)
	env.Gauge("blindlot_relay_connections", "Open connections from phones.", func() float64 {
		return float64(s.Crowd.Len()) + float64(s.counts.sessions.Load())
	})
	env.Metrics.MustRegister(prometheus.CollectorFunc(func(metrics chan<- prometheus.Metric) {
		s.counts.failedTCP.collect("tcp", metrics)
		s.counts.failedQUIC.collect("quic", metrics)
	}))
	env.Counter("blindlot_relay_arrivals_dropped_total", "Requests that were dropped unfinished, because too many were arriving.", s.arrivals.dropped.Load)
	env.Counter("blindlot_relay_quic_handshakes_total", "QUIC connections that had no ticket which this relay could take.", s.counts.full.Load)
	env.Counter("blindlot_relay_quic_early_total", "QUIC connections whose first flight carried requests.", s.counts.early.Load)
	env.Counter("blindlot_relay_quic_refused_total", "QUIC connections that were refused before their handshakes, for lack of CPU or memory.", s.counts.refused.Load)
	env.Counter("blindlot_relay_quic_displaced_total", "QUIC connections of the address that held most, which a full relay closed to admit others.", s.counts.displaced.Load)
	env.Counter("blindlot_relay_quic_silent_total", "QUIC connections that were dropped for acknowledging nothing.", s.counts.silent.Load)
}
