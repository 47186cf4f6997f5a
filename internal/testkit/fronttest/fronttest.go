// Package fronttest runs a relay's front with nothing behind it, for tests of what lies between phone and relay.
package fronttest

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/relay/front"
	"larchmere.example/blindlot/internal/relay/tickets"
	"larchmere.example/blindlot/internal/server/link"
	"larchmere.example/blindlot/internal/testkit/mtlstest"
	"larchmere.example/blindlot/internal/testkit/simhost"
	"larchmere.example/blindlot/internal/wire/outer"
	"larchmere.example/blindlot/internal/wire/problem"
	"larchmere.example/blindlot/internal/wire/refusal"
)

// ViewSize is the size of each view, which is that of a large fleet's.
const ViewSize = 5000

// View returns the view for a phone with that tree size.
func View(size uint64) []byte { return fmt.Appendf(nil, "%-*d", ViewSize, size) }

// A Party has relays that share a certificate and ticket keys.
type Party struct {
	Roots *x509.CertPool
	Keys  *tickets.Keys
	cert  tls.Certificate
}

// NewParty returns a party for 127.0.0.1, whose certificate chain is as long as a public one.
func NewParty(t testing.TB) *Party {
	authority := mtlstest.New(t)
	certPEM, keyPEM, err := authority.IssuePublic([]string{"127.0.0.1"}, time.Hour)
	if err != nil {
		t.Fatal(err)
	}
	p := &Party{Roots: x509.NewCertPool(), Keys: tickets.New(time.Now)}
	if p.cert, err = tls.X509KeyPair(append(certPEM, bytes.Repeat(authority.CertPEM, 9)...), keyPEM); err != nil {
		t.Fatal(err)
	}
	p.Roots.AppendCertsFromPEM(authority.CertPEM)
	p.Keys.Rotate()
	return p
}

// A Relay is a front whose gateway, log and gate are the test's.
type Relay struct {
	*front.Server
	Addr string
	// Exchanges gets each encapsulated request once it is whole, unless Server.OHTTP has been replaced.
	Exchanges chan *Exchange
	// Withdrawal is the tree size up to which no view stands.
	Withdrawal atomic.Uint64
	// Busy refuses new work, and Starved new QUIC connections.
	Busy, Starved atomic.Bool
	// OverShare has requests that ask for no view refused.
	OverShare atomic.Bool
	// Hello is the priority of the last QUIC connection.
	Hello atomic.Pointer[refusal.Priority]
	// BegunOverTCP is the source of the last TCP connection that stated refusal.Begun.
	BegunOverTCP atomic.Pointer[netip.Addr]
	// Source is that of the last request for a view.
	Source atomic.Pointer[netip.Addr]
	// Stop stops the relay, and waits for it.
	Stop func()

	dial func(ctx context.Context, network, addr string) (net.Conn, error)
}

// Start runs a relay until the test ends, on its machine if package simhost has given it one. Each of adjust may change it first.
func (p *Party) Start(t testing.TB, adjust ...func(*Relay)) *Relay {
	r := &Relay{Addr: mtlstest.FreeAddr(t), Exchanges: make(chan *Exchange, 64), dial: simhost.Dialer(t)}
	r.Server = &front.Server{OHTTP: r.accept, Other: http.HandlerFunc(serveView), Views: r, Gate: r}
	r.SetHost(r.Addr)
	for _, f := range adjust {
		f(r)
	}
	config := &tls.Config{Certificates: []tls.Certificate{p.cert}, MinVersion: tls.VersionTLS13}
	p.Keys.Configure(config)
	ctx, stop := context.WithCancel(context.WithoutCancel(simhost.Context(t)))
	done := make(chan struct{})
	go func() {
		defer close(done)
		if err := r.Serve(ctx, r.Addr, config); err != nil {
			t.Error(err)
		}
	}()
	r.Stop = func() {
		stop()
		<-done
	}
	t.Cleanup(r.Stop)
	for !t.Failed() && r.handshake(ctx, p.Roots) != nil {
		time.Sleep(time.Millisecond)
	}
	return r
}

func (r *Relay) handshake(ctx context.Context, roots *x509.CertPool) error {
	socket, err := r.Socket("tcp")
	if err != nil {
		return err
	}
	conn := tls.Client(socket, &tls.Config{ServerName: r.URL("").Hostname(), RootCAs: roots, MinVersion: tls.VersionTLS13})
	defer conn.Close()
	return conn.HandshakeContext(ctx)
}

// URL returns the address of a path at r.
func (r *Relay) URL(path string) *url.URL {
	u, _ := url.Parse("https://" + r.Addr + path) // the test wrote it
	return u
}

// Socket dials r.
func (r *Relay) Socket(network string) (net.Conn, error) {
	return r.dial(context.Background(), network, r.Addr)
}

func serveView(w http.ResponseWriter, req *http.Request) {
	size, _ := strconv.ParseUint(req.URL.Query().Get("size"), 10, 64) // none is 0
	_, _ = w.Write(View(size))
}

// View implements front.Views.
func (*Relay) View(size uint64, _ uint32) ([]byte, error) { return View(size), nil }

// HeldView implements front.Views.
func (*Relay) HeldView(size uint64, _ uint32) ([]byte, error) { return View(size), nil }

// ServeHeldView implements front.Views.
func (*Relay) ServeHeldView(w http.ResponseWriter, req *http.Request) bool {
	serveView(w, req)
	return true
}

// Age implements front.Views.
func (*Relay) Age() time.Duration { return 2 * time.Second }

// Stands implements front.Views.
func (r *Relay) Stands(size uint64) bool { return size > r.Withdrawal.Load() }

// Connection implements front.Gate.
func (r *Relay) Connection(_ func() time.Duration, hello func() (netip.Addr, refusal.Priority)) (paid, ok bool) {
	if source, p := hello(); p == refusal.Begun {
		r.BegunOverTCP.Store(&source)
	}
	return false, true
}

// Handshake implements front.Gate.
func (r *Relay) Handshake(_ netip.Addr, p refusal.Priority, _ time.Duration) (paid bool, wait int, ok bool) {
	r.Hello.Store(&p)
	return false, 7, !r.Starved.Load()
}

// Admit implements front.Gate.
func (r *Relay) Admit(source netip.Addr, _ refusal.Priority, _ bool) (wait int, ok bool) {
	r.Source.Store(&source)
	return 7, !r.Busy.Load()
}

// Read implements front.Gate.
func (r *Relay) Read(source netip.Addr, p refusal.Priority, paid bool) (wait int, ok bool) {
	return r.Admit(source, p, paid)
}

// Step implements front.Gate.
func (r *Relay) Step(netip.Addr) (wait int, ok bool) { return 7, !r.OverShare.Load() }

// An Exchange is a request as the gateway would get it.
type Exchange struct {
	// Stream takes the response.
	link.Stream
	Body []byte
	// Gone is closed if the relay gives up on the phone.
	Gone chan struct{}

	relay *Relay
	gone  atomic.Bool
}

func (r *Relay) accept(phone link.Stream, _ outer.Mode, _ int64) link.Receiver {
	return &Exchange{Stream: phone, Gone: make(chan struct{}), relay: r}
}

// Data implements link.Receiver.
func (e *Exchange) Data(_ *link.Batch, p []byte, last bool) {
	e.Body = append(e.Body, p...)
	if last {
		e.relay.Exchanges <- e
	}
}

// Drained implements link.Receiver.
func (*Exchange) Drained(*link.Batch) {}

// Closed implements link.Receiver.
func (e *Exchange) Closed(*link.Batch, *problem.Error) {
	if !e.gone.Swap(true) {
		close(e.Gone)
	}
}

// Echo answers every request with its own body, until the test ends.
func (r *Relay) Echo(t testing.TB) {
	go func() {
		for {
			select {
			case e := <-r.Exchanges:
				e.Send(nil, e.Body[:len(e.Body)/2], false)
				e.Send(nil, e.Body[len(e.Body)/2:], true)
			case <-t.Context().Done():
				return
			}
		}
	}()
}
