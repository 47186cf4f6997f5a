package session

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"sync"
	"time"

	"larchmere.example/blindlot/internal/server/link/sock"
	"larchmere.example/blindlot/internal/server/mtls"
)

// connectTime is how long a server's machine may take to accept a connection.
const connectTime = 2 * time.Second

// A Conn is a connection to one server: a *Client or, if the server is of release 3c689641 and knows no sessions, one of HTTP/2.
type Conn interface {
	http.RoundTripper
	// Err is nil until the connection has ended.
	Err() error
	Close() error
}

// A Transport is an http.RoundTripper that keeps one Conn to each server that it has called.
type Transport struct {
	// like gives the TLS config, the time for a handshake, and the times after which a silent server is given up.
	like func() *http.Transport

	mu    sync.Mutex
	dials map[string]*dialing
}

// A dialing is the latest try to connect to one address. Its other fields are set once done is closed.
type dialing struct {
	done   chan struct{}
	cancel context.CancelFunc
	conn   Conn
	err    error
}

// NewTransport returns a Transport that connects to whom an HTTP/2 transport from package mtls would, and is as patient.
func NewTransport(like func() *http.Transport) *Transport {
	return &Transport{like: like, dials: map[string]*dialing{}}
}

// RoundTrip implements http.RoundTripper.
func (t *Transport) RoundTrip(request *http.Request) (*http.Response, error) {
	conn, err := t.Connect(request.Context(), request.URL.Host)
	if err != nil {
		if request.Body != nil {
			request.Body.Close()
		}
		return nil, err
	}
	return conn.RoundTrip(request)
}

// Connect returns the open connection to addr, or makes one. A dial outlives the caller who began it, for the sake of the next.
func (t *Transport) Connect(ctx context.Context, addr string) (Conn, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	t.mu.Lock()
	d := t.dials[addr]
	if d == nil || d.isOver() {
		d = &dialing{done: make(chan struct{})}
		var lasting context.Context
		lasting, d.cancel = context.WithCancel(context.WithoutCancel(ctx))
		t.dials[addr] = d
		go func() {
			defer close(d.done)
			defer d.cancel()
			d.conn, d.err = dial(lasting, addr, t.like())
		}()
	}
	t.mu.Unlock()
	select {
	case <-d.done:
		return d.conn, d.err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (d *dialing) isOver() bool {
	select {
	case <-d.done:
		return d.err != nil || d.conn.Err() != nil
	default:
		return false
	}
}

// Close ends every connection and dial. A later call connects again.
func (t *Transport) Close() {
	t.mu.Lock()
	dials := t.dials
	t.dials = map[string]*dialing{}
	t.mu.Unlock()
	for _, d := range dials {
		d.cancel()
		if <-d.done; d.err == nil {
			d.conn.Close()
		}
	}
}

func dial(ctx context.Context, addr string, like *http.Transport) (Conn, error) {
	connecting, cancel := context.WithTimeout(ctx, connectTime)
	defer cancel()
	tcp, err := sock.Connect(connecting, addr)
	if err != nil {
		return nil, err
	}
	if err := ctx.Err(); err != nil {
		tcp.Abort()
		return nil, err
	}
	config := like.TLSClientConfig.Clone()
	config.NextProtos = append([]string{Protocol, "h2"}, config.NextProtos...)
	greeting, cancel := context.WithTimeout(ctx, like.TLSHandshakeTimeout)
	defer cancel()
	conn, err := sock.Handshake(greeting, tcp, config)
	if err != nil {
		return nil, err
	}
	if conn.ConnectionState().NegotiatedProtocol != Protocol {
		return overHTTP(ctx, addr, conn, like)
	}
	c := newClient(conn, like.HTTP2.SendPingTimeout+like.HTTP2.PingTimeout)
	stop := mtls.Recheck(ctx, conn, config)
	go func() {
		defer stop()
		c.receive()
	}()
	return c, nil
}

// overHTTP uses this one connection and no other, so that the next dial finds out whether the server has been upgraded.
func overHTTP(ctx context.Context, addr string, conn *tls.Conn, like *http.Transport) (Conn, error) {
	like.DialTLSContext = func(context.Context, string, string) (net.Conn, error) { return conn, nil }
	c, err := like.NewClientConn(ctx, "https", addr)
	if err != nil {
		conn.Close()
		return nil, err
	}
	return c, nil
}
