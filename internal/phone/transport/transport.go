// Package transport carries a phone's HTTP requests to relays and issuers, in the fewest round trips.
//
// A request to a Blindlot relay goes over QUIC, and any other over TLS on TCP. With a ticket from an earlier connection,
// QUIC carries an urgent request in the first flight. A TCP connection is dialled beside each new QUIC one, and takes
// over if that stays silent, so a network that blocks UDP costs little. It also takes over an upload that crawls.
//
// The package chooses no server, and repeats no request. If one has left on a connection that proves useless, it fails as [Replaced].
// It keeps tickets in memory, uses each once, and forgets them when the network changes.
package transport

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"larchmere.example/blindlot/internal/wire/handshake"
	"larchmere.example/blindlot/internal/wire/joint/viewask"
	"larchmere.example/blindlot/internal/wire/refusal"
	"larchmere.example/blindlot/internal/wire/timing"
)

// UserAgent is the same on every device and in every version, so it marks nobody.
const UserAgent = "blindlot"

// connectTime bounds a connection's handshakes.
const connectTime = 10 * time.Second

// Config is what a Transport needs. The zero value uses the system's network, clock and authorities.
type Config struct {
	// Roots are the authorities that may certify servers.
	Roots *x509.CertPool
	// Dial opens a socket. The network is "tcp" or "udp". On a "udp" one, each Read and Write is one datagram, and
	// Write must not block. Close must end a Read or Write. No deadlines are set.
	Dial func(ctx context.Context, network, addr string) (net.Conn, error)
	// Proxy is as in [http.Transport], and [http.ProxyFromEnvironment] if nil. Through a proxy, only TCP is used.
	Proxy func(*http.Request) (*url.URL, error)
	// Now is the wall clock, by which tickets and idle connections expire even while the device sleeps.
	Now func() time.Time
}

// A Transport is an [http.RoundTripper] for https URLs. It follows no redirect.
// Making one is cheap: it has no goroutine or socket until it is used.
type Transport struct {
	config Config
	udp    atomic.Int32 // udpUntried, udpWorks or udpFails
	trips  atomic.Pointer[Trips]

	mu      sync.Mutex
	conns   []*Conn   // in use, idle or being opened; oldest first
	tickets []*Ticket // oldest first
	network int       // how often the network has changed
	closed  bool
}

const hasUDP = runtime.GOOS != "js" // As a constant, it lets the linker leave QUIC out of the WebAssembly.

// DefaultDial is the default of Config.Dial. A front may wrap it, from an init function.
var DefaultDial = (&net.Dialer{Timeout: connectTime, KeepAlive: -1}).DialContext

// New returns a Transport with no connections or tickets.
func New(config Config) *Transport {
	if config.Dial == nil {
		config.Dial = DefaultDial
	}
	if config.Proxy == nil {
		config.Proxy = http.ProxyFromEnvironment
	}
	if config.Now == nil {
		config.Now = time.Now
	}
	t := &Transport{config: config}
	t.trips.Store(new(Trips))
	return t
}

// NewStandard returns net/http's transport with the same TLS settings as a Transport's, for an app that must change
// how it dials. It has no QUIC, so a question with no connection takes two round trips more.
func NewStandard(roots *x509.CertPool) *http.Transport {
	protocols := new(http.Protocols)
	protocols.SetHTTP1(true)
	return &http.Transport{
		Proxy:               http.ProxyFromEnvironment,
		ProxyConnectHeader:  http.Header{"User-Agent": {UserAgent}},
		DialContext:         DefaultDial,
		TLSClientConfig:     tlsConfig(roots),
		TLSHandshakeTimeout: connectTime,
		Protocols:           protocols,
		DisableCompression:  true,
		WriteBufferSize:     recordSize,
		MaxIdleConnsPerHost: maxIdle / 2,
		IdleConnTimeout:     timing.PhoneIdleTCP,
	}
}

// tlsConfig leaves out the post-quantum key exchange. TLS only wraps Oblivious HTTP here, and the inner layer is the
// one that must last for decades.
func tlsConfig(roots *x509.CertPool) *tls.Config {
	return &tls.Config{
		MinVersion:                  tls.VersionTLS13,
		CurvePreferences:            []tls.CurveID{tls.X25519, tls.CurveP256},
		RootCAs:                     roots,
		NextProtos:                  []string{handshake.Protocol},
		DynamicRecordSizingDisabled: true,
	}
}

// cheapestCurve is for a server that is known to be a Blindlot relay. crypto/tls would otherwise choose X25519, which costs a relay more.
var cheapestCurve = []tls.CurveID{tls.CurveP256}

// now drops the monotonic reading, which stands still while a phone sleeps.
func (t *Transport) now() time.Time { return t.config.Now().Round(0) }

// A target is a server, and the way to it.
type target struct {
	host  string
	addr  string
	proxy *url.URL // nil for none
	// relay says that the request is one that only a Blindlot relay understands.
	relay bool
	// priority is that of the request for which a connection is opened.
	priority refusal.Priority
}

func (t *Transport) targetOf(req *http.Request) (target, error) {
	if req.URL.Scheme != "https" {
		return target{}, fmt.Errorf("%s is not an https URL", req.URL.Redacted())
	}
	proxy, err := t.config.Proxy(req)
	return target{host: req.URL.Hostname(), addr: addrOf(req.URL), proxy: proxy, relay: req.Header.Get(viewask.Field) != ""}, err
}

func addrOf(u *url.URL) string { return net.JoinHostPort(u.Hostname(), cmp.Or(u.Port(), "443")) }

// RoundTrip implements [http.RoundTripper] for requests that state their length. See [With] for its options, and [Unsent] for its errors.
func (t *Transport) RoundTrip(req *http.Request) (*http.Response, error) {
	r := newRequest(req)
	resp, err := t.carry(r)
	if err == nil {
		return resp, nil
	}
	if cause := context.Cause(r.ctx); cause != nil {
		err = cause
	}
	if !r.left.Load() {
		err = unsent{err}
		if r.Body != nil {
			_ = r.Body.Close() // no exchange has taken it over
		}
	}
	return nil, err
}

// carry sends r on the best connection.
func (t *Transport) carry(r *request) (*http.Response, error) {
	to, err := t.targetOf(r.Request)
	if err != nil {
		return nil, err
	}
	if err := r.ctx.Err(); err != nil {
		return nil, err
	}
	if r.ContentLength <= 0 && r.Body != nil && r.Body != http.NoBody {
		return nil, errNoLength
	}
	to.priority = r.options.Priority
	route := t.choose(to, r)
	resp, err := t.follow(route, to, r)
	if _, silent := errors.AsType[unanswered](err); silent && route.kept && r.ctx.Err() == nil {
		t.retire(func(c *Conn) bool { return c.addr == to.addr }) // The server may have closed them all.
		return nil, Replaced{error: err}
	}
	return resp, err
}

func (t *Transport) follow(route route, to target, r *request) (*http.Response, error) {
	c := route.conn
	r.handshakes.Store(!route.kept)
	if hasUDP && c.quic != nil {
		defer c.leave()
		return t.overQUIC(route, to, r)
	}
	if !route.kept {
		if err := t.openTCP(r.ctx, c, to, nil, r.dialed); err != nil {
			return nil, err
		}
		r.heartbeat()
	}
	return c.overTCP(r)
}

// Connect opens a TCP connection to u's server for a later request, unless one is idle.
func (t *Transport) Connect(ctx context.Context, u *url.URL) error {
	to, err := t.targetOf(&http.Request{URL: u})
	if err != nil {
		return err
	}
	t.mu.Lock()
	if t.idleTCP(to.addr) != nil {
		t.mu.Unlock()
		return nil
	}
	c := t.add(to.addr, new(tcpConn), nil)
	t.mu.Unlock()
	defer c.leave()
	return t.openTCP(ctx, c, to, nil, func() {})
}
