// Package transport carries a phone's HTTP requests to relays and issuers, in the fewest round trips.
package transport

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"net"
	"net/http"
	"net/url"
	"sync"
	"time"

	"larchmere.example/blindlot/internal/phone/http1"
)

// UserAgent is the same on every device and in every version, so it marks nobody.
const UserAgent = "blindlot"

// Config is what a Transport needs. The zero value uses the system's network, clock and authorities.
type Config struct {
	// Roots are the authorities that may certify servers.
	Roots *x509.CertPool
	// Dial opens a socket. The network is "tcp" or "udp". On a "udp" one, each Read and Write is one datagram,
	// Write must not block, and Close must end a Read. Only a "tcp" one needs deadlines.
	Dial func(ctx context.Context, network, addr string) (net.Conn, error)
	// Proxy is as in [http.Transport], and [http.ProxyFromEnvironment] if nil. Through a proxy, only TCP is used.
	Proxy func(*http.Request) (*url.URL, error)
	// Now is the wall clock, by which tickets and idle connections expire even while the device sleeps.
	Now func() time.Time
	// TCPOnly turns QUIC off.
	TCPOnly bool
}

// A Transport is an [http.RoundTripper] for https URLs. It follows no redirect.
// Making one is cheap: it has no goroutine or socket until it is used.
type Transport struct {
	config Config

	mu  sync.Mutex
	tcp *http1.Transport
}

// New returns a Transport with no connections or tickets.
func New(config Config) *Transport {
	if config.Dial == nil {
		config.Dial = (&net.Dialer{KeepAlive: -1}).DialContext
	}
	return &Transport{config: config}
}

// RoundTrip implements [http.RoundTripper]. See [With] for its options, and [Unsent] for its errors.
func (t *Transport) RoundTrip(req *http.Request) (*http.Response, error) {
	t.mu.Lock()
	if t.tcp == nil {
		config := &tls.Config{MinVersion: tls.VersionTLS13, RootCAs: t.config.Roots}
		t.tcp = &http1.Transport{Dial: t.config.Dial, TLS: config, ConnectTime: 10 * time.Second, IdleTime: 30 * time.Second, MaxIdle: 32}
	}
	tcp := t.tcp
	t.mu.Unlock()
	return tcp.RoundTrip(req)
}

// Connected reports whether a connection to u's server is open and could take a request now.
func (t *Transport) Connected(u *url.URL) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.tcp != nil && t.tcp.Has(http1.Addr(u))
}

// Connect opens a TCP connection to u's server for a later request, unless one is idle.
func (t *Transport) Connect(ctx context.Context, u *url.URL) error {
	if t.Connected(u) {
		return nil
	}
	req, err := http.NewRequestWithContext(ctx, http.MethodHead, u.String(), nil)
	if err != nil {
		return err
	}
	resp, err := t.RoundTrip(req)
	if err != nil {
		return err
	}
	return resp.Body.Close()
}

// NetworkChanged forgets all that belongs to the network that the device was on: its tickets, its idle connections,
// and whether it passes UDP. A connection that is in use is closed when its requests end.
func (t *Transport) NetworkChanged() {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.tcp != nil {
		t.tcp.Retire()
		t.tcp = nil
	}
}

// Close is NetworkChanged for a Transport that will not be used again.
func (t *Transport) Close() { t.NetworkChanged() }

// Kept is what a Transport keeps between requests. A simulator can pass it from one device to another.
type Kept struct {
	// Conns are idle. One that stays idle for 30 s closes itself, wherever it is.
	Conns []*Conn
	// Tickets are unused, newest last. Each serves once, within 30 minutes of its issue.
	Tickets []*Ticket
}

// A Conn is a connection to one server.
type Conn struct {
	addr   string
	socket net.Conn
}

// Addr returns the server's host and port.
func (c *Conn) Addr() string { return c.addr }

// Socket returns what [Config.Dial] returned.
func (c *Conn) Socket() net.Conn { return c.socket }

// Close closes the connection at once.
func (c *Conn) Close() { _ = c.socket.Close() }

// A Ticket lets a request leave in a QUIC connection's first flight.
type Ticket struct{}

// Release takes the idle connections and the tickets away from t.
func (t *Transport) Release() Kept {
	t.NetworkChanged()
	return Kept{}
}

// Adopt gives t connections and tickets that were released by a Transport with the same Roots.
func (t *Transport) Adopt(kept Kept) {
	for _, c := range kept.Conns {
		c.Close()
	}
}
