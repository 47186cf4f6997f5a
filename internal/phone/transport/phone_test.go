package transport

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"net/http"
	"net/url"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/testkit/fronttest"
	"larchmere.example/blindlot/internal/testkit/simhost"
	"larchmere.example/blindlot/internal/wire/outer"
)

func TestMain(m *testing.M) { simhost.Main(m) }

// A phone is a Transport on a network that the test controls. Round trips are shown by what arrives while the
// network lets nothing else through, and never by timing.
type phone struct {
	*Transport
	t       *testing.T
	network func(ctx context.Context, network, addr string) (net.Conn, error)

	tcpHangs   atomic.Bool // no TCP dial ends
	udpBlocked atomic.Bool // every datagram is lost
	deaf       atomic.Bool // every datagram from the relay is lost
	oneFlight  atomic.Bool // every datagram that the phone sends after its first flight is lost
	tcpDials   atomic.Int64
	udpDials   atomic.Int64
	slept      atomic.Int64 // added to the clock

	mu   sync.Mutex
	sent [][]byte // datagrams
}

func newPhone(t *testing.T, party *fronttest.Party) *phone {
	p := &phone{t: t, network: simhost.Dialer(t)}
	p.Transport = New(Config{Roots: party.Roots, Dial: p.dial, Now: func() time.Time { return time.Now().Add(time.Duration(p.slept.Load())) }})
	t.Cleanup(p.Close)
	return p
}

// standard returns net/http's transport, on the test's network.
func standard(t *testing.T, party *fronttest.Party) *http.Transport {
	via := NewStandard(party.Roots)
	via.DialContext = simhost.Dialer(t)
	return via
}

func (p *phone) dial(ctx context.Context, network, addr string) (net.Conn, error) {
	if network == "tcp" {
		p.tcpDials.Add(1)
		if p.tcpHangs.Load() {
			<-ctx.Done()
		}
		return p.network(ctx, network, addr)
	}
	p.udpDials.Add(1)
	socket, err := p.network(ctx, network, addr)
	return &lossy{Conn: socket, phone: p}, err
}

type lossy struct {
	net.Conn
	phone *phone
	heard atomic.Bool
}

func (l *lossy) Read(b []byte) (int, error) {
	for {
		n, err := l.Conn.Read(b)
		if l.phone.oneFlight.Load() && !l.heard.Load() {
			time.Sleep(100 * time.Millisecond) // the link's delay
		}
		if err != nil || !l.phone.deaf.Load() {
			l.heard.Store(true)
			return n, err
		}
	}
}

func (l *lossy) Write(b []byte) (int, error) {
	p := l.phone
	if p.udpBlocked.Load() || p.oneFlight.Load() && l.heard.Load() && !isFirstFlight(b, p.sentSoFar()) {
		return len(b), nil
	}
	if p.oneFlight.Load() {
		time.Sleep(5 * time.Millisecond) // as on a slow link, the relay has dealt with each datagram before the next comes
	}
	p.mu.Lock()
	p.sent = append(p.sent, bytes.Clone(b))
	p.mu.Unlock()
	return l.Conn.Write(b)
}

// isFirstFlight reports whether a datagram still names the connection as the phone did before it heard from the relay.
func isFirstFlight(datagram []byte, sent [][]byte) bool {
	const idAt = 5 // in a long header: the length, and then the destination's ID
	return bytes.HasPrefix(datagram[idAt:], sent[0][idAt:idAt+1+int(sent[0][idAt])])
}

func (p *phone) sentSoFar() [][]byte {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.sent
}

func (p *phone) tickets() int {
	p.Transport.mu.Lock()
	defer p.Transport.mu.Unlock()
	return len(p.Transport.tickets)
}

// hangUp waits until the phone has that many tickets, and closes its connections.
func (p *phone) hangUp(tickets int) {
	p.t.Helper()
	eventually(p.t, func() bool { return p.tickets() == tickets })
	kept := p.Release()
	for _, c := range kept.Conns {
		c.Close()
	}
	p.Adopt(Kept{Tickets: kept.Tickets})
}

// getTicket leaves the phone with one more ticket, from TCP, and no connection.
func (p *phone) getTicket(r *fronttest.Relay) {
	p.t.Helper()
	had := p.tickets()
	if err := p.Connect(p.t.Context(), r.URL("")); err != nil {
		p.t.Fatal(err)
	}
	p.hangUp(had + 1)
}

func eventually(t *testing.T, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !holds(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("it never came about")
		}
	}
}

func get(ctx context.Context, u *url.URL, o Options) *http.Request {
	req, _ := http.NewRequestWithContext(ctx, http.MethodGet, u.String(), nil)
	return With(req, o)
}

func post(ctx context.Context, u *url.URL, body io.Reader, o Options) *http.Request {
	req, _ := http.NewRequestWithContext(ctx, http.MethodPost, u.String(), body)
	req.Header.Set("Content-Type", outer.Chunked.RequestType())
	return With(req, o)
}

type result struct {
	*http.Response
	body []byte
	err  error
}

func (p *phone) try(req *http.Request) (r result) {
	if r.Response, r.err = p.RoundTrip(req); r.err == nil {
		defer r.Body.Close()
		r.body, r.err = io.ReadAll(r.Body)
	}
	return r
}

// ask sends an urgent question, and as a call does, sends it once more if TCP has replaced its connection.
func (p *phone) ask(r *fronttest.Relay, question []byte) result {
	got := p.try(post(p.t.Context(), r.URL(outer.Path), bytes.NewReader(question), urgent))
	if replaced, _ := errors.AsType[Replaced](got.err); replaced.ByTCP {
		return p.try(post(p.t.Context(), r.URL(outer.Path), bytes.NewReader(question), Options{}))
	}
	return got
}

func (p *phone) start(req *http.Request) <-chan result {
	done := make(chan result, 1)
	go func() { done <- p.try(req) }()
	return done
}

func (r result) want(t *testing.T, body []byte) {
	t.Helper()
	if r.err != nil {
		t.Fatal(r.err)
	}
	if r.StatusCode != http.StatusOK || !bytes.Equal(r.body, body) {
		t.Fatalf("got status %d and %d bytes, %.120q; want %d bytes", r.StatusCode, len(r.body), r.body, len(body))
	}
}

func random(n int) []byte {
	b := make([]byte, n)
	rand.Read(b)
	return b
}

// sized states the length of a body that arrives in pieces.
func sized(req *http.Request, length int) *http.Request {
	req.ContentLength = int64(length)
	return req
}

var urgent = Options{Urgent: true}
