package serve

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"time"

	"github.com/prometheus/client_golang/prometheus/promhttp"

	"larchmere.example/blindlot/internal/base/machine"
	"larchmere.example/blindlot/internal/server/link/sock"
	"larchmere.example/blindlot/internal/server/respond"
	"larchmere.example/blindlot/internal/wire/problem"
)

// DrainTime is how long a stopping server lets open requests run.
const DrainTime = 30 * time.Second

// HTTP serves h at addr until ctx ends, then lets open requests finish. With a
// nil tlsConfig it speaks plain HTTP.
func HTTP(ctx context.Context, addr string, tlsConfig *tls.Config, h http.Handler) error {
	return listen(ctx, addr, tlsConfig, nil, stillAdmitted(tlsConfig, h))
}

// stillAdmitted refuses a caller that was removed after it had connected.
func stillAdmitted(config *tls.Config, h http.Handler) http.Handler {
	if config == nil || config.VerifyConnection == nil {
		return h
	}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if err := config.VerifyConnection(*r.TLS); err != nil {
			// A machine whose certificate was replaced connects again, and shows the new one.
			w.Header().Set("Connection", "close")
			respond.Problem(w, problem.New(problem.Unavailable, "%v", err))
			return
		}
		h.ServeHTTP(w, r)
	})
}

// Public is HTTP for a listener that anyone may connect to. A Crowd looks after its connections.
func Public(ctx context.Context, addr string, tlsConfig *tls.Config, h http.Handler) error {
	return listen(ctx, addr, tlsConfig, new(Crowd), h)
}

// PublicOn is Public for a listener that is open already. It adds the Crowd's metrics to env.
func PublicOn(ctx context.Context, env Env, l net.Listener, tlsConfig *tls.Config, h http.Handler) error {
	crowd := new(Crowd)
	crowd.Observe(env)
	return on(ctx, quiet{crowd.Limit(l)}, tlsConfig, maxStreams(tlsConfig), crowd, h)
}

func listen(ctx context.Context, addr string, tlsConfig *tls.Config, crowd *Crowd, h http.Handler) error {
	if addr == "" {
		return errors.New("no address to listen on")
	}
	l, err := listenTCP(ctx, addr)
	if err != nil {
		return err
	}
	return on(ctx, quiet{crowd.Limit(l)}, tlsConfig, maxStreams(tlsConfig), crowd, h)
}

func listenTCP(ctx context.Context, addr string) (net.Listener, error) {
	if m := machine.Of(ctx); m != nil {
		return m.Listen(addr)
	}
	return net.Listen("tcp", addr)
}

type quiet struct{ net.Listener }

func (l quiet) Accept() (net.Conn, error) {
	c, err := l.Listener.Accept()
	paid := false
	if admitted, ok := c.(interface{ Admission() (sock.Socket, bool) }); ok {
		c, paid = admitted.Admission()
	}
	if c, err = sock.Quiet(c, err); err == nil && paid {
		return paidConn{c}, nil
	}
	return c, err
}

// A paidConn is a connection whose first request was admitted with it.
type paidConn struct{ net.Conn }

// maxStreams bounds the requests on one HTTP/2 connection. Each holds memory, so
// only a caller with a certificate may open many.
func maxStreams(c *tls.Config) int {
	if c != nil && c.ClientAuth != tls.NoClientCert {
		return 1 << 14
	}
	return 100
}

// on is HTTP on a listener that is open already. With a nil tlsConfig, l may
// also give connections that have completed a TLS handshake.
func on(ctx context.Context, l net.Listener, tlsConfig *tls.Config, streams int, crowd *Crowd, h http.Handler) error {
	server := &http.Server{
		BaseContext:       func(net.Listener) context.Context { return machine.With(context.Background(), machine.Of(ctx)) },
		Handler:           h,
		TLSConfig:         tlsConfig,
		ReadHeaderTimeout: 10 * time.Second,
		IdleTimeout:       2 * time.Minute,
		MaxHeaderBytes:    32 << 10,
		HTTP2:             &http.HTTP2Config{MaxConcurrentStreams: streams, SendPingTimeout: 30 * time.Second},
		// net/http's own messages name the caller's address.
		ErrorLog: slog.NewLogLogger(slog.DiscardHandler, slog.LevelError),
	}
	if crowd != nil {
		crowd.attend(server)
		// A connection keeps a buffer the size of its largest frame, even while it is idle.
		server.HTTP2.MaxReadFrameSize, server.HTTP2.MaxReceiveBufferPerConnection = 16<<10, 256<<10
	}
	if crowd != nil && tlsConfig == nil {
		// Only a ping ends a head that never does, since net/http counts the whole head as one frame. Blindlot's
		// own phones speak HTTP/1.1 to a relay, so these wake none of them.
		server.HTTP2.SendPingTimeout, server.HTTP2.PingTimeout = guestTime/2, guestTime/2
	}
	failed := make(chan error, 1)
	go func() {
		if tlsConfig == nil {
			failed <- server.Serve(l)
		} else {
			failed <- server.ServeTLS(l, "", "")
		}
	}()
	select {
	case err := <-failed:
		return err
	case <-ctx.Done():
	}
	drain, cancel := context.WithTimeout(context.WithoutCancel(ctx), DrainTime)
	defer cancel()
	if server.Shutdown(drain) != nil {
		return server.Close()
	}
	return nil
}

// Admin serves /healthz, /readyz, /metrics and CPU, heap and goroutine profiles
// until ctx ends. Profiles hold call stacks and no data. With an empty addr it
// serves nothing.
func Admin(ctx context.Context, addr string, env Env) error {
	if addr == "" {
		return nil
	}
	env.Gauge("blindlot_ready", "1 if /readyz succeeds.", func() float64 {
		if env.Readiness() != nil {
			return 0
		}
		return 1
	})
	mux := http.NewServeMux()
	mux.HandleFunc("GET /healthz", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "ok") })
	mux.HandleFunc("GET /readyz", func(w http.ResponseWriter, _ *http.Request) {
		if err := env.Readiness(); err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(w, "ready")
	})
	mux.Handle("GET /metrics", promhttp.HandlerFor(env.Metrics, promhttp.HandlerOpts{}))
	mux.HandleFunc("GET /debug/pprof/", pprof.Index)
	mux.HandleFunc("GET /debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("GET /debug/pprof/trace", pprof.Trace)
	return HTTP(ctx, addr, nil, mux)
}
