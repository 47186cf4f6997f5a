package lean

import (
	"bytes"
	"crypto/rand"
	"io"
	"net/http"
	"net/url"
	"slices"
	"sync/atomic"
	"testing"

	"larchmere.example/blindlot/drill/link"
	"larchmere.example/blindlot/drill/workload"
	"larchmere.example/blindlot/internal/phone/transport"
	"larchmere.example/blindlot/internal/testkit/fronttest"
	"larchmere.example/blindlot/internal/wire/handshake"
	"larchmere.example/blindlot/internal/wire/outer"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func newTransport(t *testing.T, shape workload.Link) *Transport {
	loop := must(link.Start(t.Context(), link.Coarse))
	tr := New(loop)
	tr.Use(loop.NewLink(shape))
	t.Cleanup(tr.HangUp)
	return tr
}

// onLoop runs f where a Transport may be touched.
func onLoop(tr *Transport, f func()) {
	done := make(chan struct{})
	tr.loop.Post(func() { f(); close(done) })
	<-done
}

// A reply is a Reader that keeps all that it is told.
type reply struct {
	exchange            *Exchange
	status              int
	overQUIC, wasPushed bool
	body                []byte
	err                 error
	begun, over         chan struct{}
}

func (*reply) Dialed() {}
func (*reply) Heard()  {}

func (r *reply) Head(head Head, pushed bool) {
	_, r.overQUIC = r.exchange.conn.(*quicConn)
	r.status, r.wasPushed = head.Status, pushed
	close(r.begun)
}

func (r *reply) Body(p []byte, end bool) {
	r.body = append(r.body, p...)
	if end {
		close(r.over)
	}
}

func (r *reply) Failed(err error, _ bool) {
	r.err = err
	close(r.over)
}

func start(tr *Transport, request Request) *reply {
	r := &reply{begun: make(chan struct{}), over: make(chan struct{})}
	onLoop(tr, func() { r.exchange = tr.Start(request, r) })
	return r
}

func post(relay *fronttest.Relay, size int, urgent bool) Request {
	body := make([]byte, size)
	rand.Read(body)
	return Request{Addr: relay.Addr, Path: outer.Path, Fields: "Content-Type: " + outer.Chunked.RequestType() + "\r\n", Body: body, Urgent: urgent}
}

func (r *reply) is(t *testing.T, want []byte) *reply {
	t.Helper()
	<-r.over
	if r.err != nil || r.status != http.StatusOK || !bytes.Equal(r.body, want) {
		t.Fatalf("got status %d, %d bytes and %v, want %d other bytes", r.status, len(r.body), r.err, len(want))
	}
	return r
}

func echo(t *testing.T, tr *Transport, request Request) *reply {
	t.Helper()
	return start(tr, request).is(t, request.Body)
}

// eventually repeats a try that a stall of this machine can spoil, since TCP then rightly takes over from QUIC.
func eventually(t *testing.T, what string, try func() bool) {
	t.Helper()
	for range 20 {
		if try() {
			return
		}
	}
	t.Fatal(what)
}

// This test fails when the shipped transport's rules change and these do not.
func TestEachRequestGoesTheWayThatTheShippedTransportSendsIt(t *testing.T) {
	party := fronttest.NewParty(t)
	relay := party.Start(t)
	relay.Echo(t)
	type step struct {
		size           int
		urgent, hangUp bool
	}
	for name, steps := range map[string][]step{
		"no ticket":               {{100, true, false}, {100, true, false}},
		"time to spare":           {{100, false, false}, {100, true, false}, {tcpFlight, true, false}},
		"a ticket":                {{100, false, true}, {100, true, false}},
		"large, with TCP at hand": {{100, false, false}, {tcpFlight + 1, true, false}, {100, true, false}, {100_000, false, false}},
	} {
		eventually(t, name+": the two differ", func() bool {
			var light, shipped []bool
			tr := newTransport(t, workload.Link{})
			theirs := transport.New(transport.Config{Roots: party.Roots, Proxy: func(*http.Request) (*url.URL, error) { return nil, nil }})
			defer theirs.Close()
			for _, s := range steps {
				request := post(relay, s.size, s.urgent)
				light = append(light, echo(t, tr, request).overQUIC)

				req := must(http.NewRequest(http.MethodPost, relay.URL(request.Path).String(), bytes.NewReader(request.Body)))
				req.Header = request.Header()
				var overTCP atomic.Bool
				resp := must(theirs.RoundTrip(transport.With(req, transport.Options{Urgent: s.urgent, Arrived: func(int) { overTCP.Store(true) }})))
				must(io.ReadAll(resp.Body))
				resp.Body.Close()
				shipped = append(shipped, !overTCP.Load())
				if s.hangUp {
					tr.HangUp()
					theirs.Adopt(transport.Kept{Tickets: theirs.Release().Tickets})
				}
			}
			return slices.Equal(light, shipped)
		})
	}
}

func TestATicketCarriesEarlyDataOnce(t *testing.T) {
	relay := fronttest.NewParty(t).Start(t)
	relay.Echo(t)
	eventually(t, "a ticket from TCP did not serve exactly once", func() bool {
		tr := newTransport(t, workload.Link{})
		echo(t, tr, post(relay, 100, false))
		var used []*ticket
		onLoop(tr, func() { used = slices.Clone(tr.tickets) })
		var early []bool
		for range 2 {
			tr.HangUp()
			onLoop(tr, func() { tr.tickets = slices.Clone(used) })
			echo(t, tr, post(relay, 5000, true))
			onLoop(tr, func() {
				if c := newest(tr, relay.Addr, func(*quicConn) bool { return true }); c != nil {
					early = append(early, c.session.earlyTaken)
				}
			})
		}
		return slices.Equal(early, []bool{true, false})
	})
}

func TestAViewIsPushedToAPhoneWithNoTicket(t *testing.T) {
	relay := fronttest.NewParty(t).Start(t)
	eventually(t, "no view was pushed", func() bool {
		request := Request{Addr: relay.Addr, Path: "/v1/view?size=0", Urgent: true, AcceptPush: true, ReplySize: fronttest.ViewSize}
		return start(newTransport(t, workload.Link{}), request).is(t, fronttest.View(0)).wasPushed
	})
}

// So many packets also make the relay raise its limits on the stream.
func TestALargeBodyCrossesALinkThatLosesPackets(t *testing.T) {
	relay := fronttest.NewParty(t).Start(t)
	relay.Echo(t)
	for _, urgent := range []bool{false, true} {
		eventually(t, "the body never went the right way", func() bool {
			request := post(relay, 2*handshake.Window, urgent)
			r := start(newTransport(t, workload.Link{RTTMs: 8, Loss: 0.02}), request)
			<-r.over // the relay drops a phone that this machine has stalled for 2 s
			return r.err == nil && r.is(t, request.Body).overQUIC == urgent
		})
	}
}

func TestTCPTakesOverFromQUIC(t *testing.T) {
	for name, adjust := range map[string]func(*fronttest.Relay){
		"silent":  func(r *fronttest.Relay) { r.TCPOnly = true },
		"refused": func(r *fronttest.Relay) { r.MaxSessions = -1 },
	} {
		relay := fronttest.NewParty(t).Start(t, adjust)
		relay.Echo(t)
		if echo(t, newTransport(t, workload.Link{}), post(relay, 3000, true)).overQUIC {
			t.Errorf("%s: the answer came over QUIC", name)
		}
	}
}

// The shipped transport closes only idle connections for a hedge.
func TestAHedgeLeavesTheFirstRequestItsTCPConnection(t *testing.T) {
	party := fronttest.NewParty(t)
	tcpOnly := func(r *fronttest.Relay) { r.TCPOnly = true }
	first, second := post(party.Start(t, tcpOnly), 100, true), post(party.Start(t, tcpOnly), 100, true)
	second.Fresh = true
	tr := newTransport(t, workload.Link{})
	onLoop(tr, func() {
		x := tr.Start(first, new(reply))
		quic := x.conn.(*quicConn)
		quic.standBy()
		hedge := tr.Start(second, new(reply))
		if quic.standby.conn.closed {
			t.Error("the connection that stands by was closed")
		}
		x.Cancel()
		hedge.Cancel()
	})
}

func TestCancellingTellsTheRelay(t *testing.T) {
	relay := fronttest.NewParty(t).Start(t)
	for _, urgent := range []bool{false, true} {
		tr := newTransport(t, workload.Link{})
		r := start(tr, post(relay, 100, urgent))
		gateway := <-relay.Exchanges
		gateway.Send(nil, []byte("a"), false)
		<-r.begun
		onLoop(tr, r.exchange.Cancel)
		<-gateway.Gone
	}
}

func TestADeadRelayFailsTheRequest(t *testing.T) {
	relay := fronttest.NewParty(t).Start(t)
	relay.Stop()
	for _, urgent := range []bool{false, true} {
		r := start(newTransport(t, workload.Link{}), post(relay, 100, urgent))
		<-r.over
		if r.err == nil {
			t.Errorf("urgent %v: there was no error", urgent)
		}
	}
}

// FuzzResponse checks that where a response is cut makes no difference.
func FuzzResponse(f *testing.F) {
	f.Add([]byte("HTTP/1.1 102 Processing\r\n\r\nHTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\nab"), 30)
	f.Add([]byte("HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n1\r\na\r\n0\r\nA: b\r\n\r\n"), 46)
	read := func(pieces ...[]byte) (r response, content []byte, err error) {
		for _, p := range pieces {
			for len(p) > 0 && r.state != atEnd && err == nil {
				var body []byte
				_, body, p, err = r.next(p)
				content = append(content, body...)
			}
		}
		return r, content, err
	}
	f.Fuzz(func(t *testing.T, data []byte, cut int) {
		cut = min(max(cut, 0), len(data))
		whole, want, wantErr := read(data)
		pieces, got, err := read(data[:cut], data[cut:])
		if len(data) < maxHead && (!bytes.Equal(got, want) || (err == nil) != (wantErr == nil) || err == nil && whole.state != pieces.state) {
			t.Errorf("cut at %d it reads %q and %v, and whole %q and %v", cut, got, err, want, wantErr)
		}
	})
}

// FuzzServerBytes gives a new connection of each kind any bytes, and one over QUIC any handshake. Neither may panic.
func FuzzServerBytes(f *testing.F) {
	f.Add([]byte{handshakeRecord, 3, 3, 0, 4, serverHello, 0, 0, 0})
	f.Add([]byte{finished, 0, 0, 0})
	loop := must(link.Start(f.Context(), link.Coarse))
	f.Fuzz(func(_ *testing.T, data []byte) {
		tr := New(loop)
		tr.Use(loop.NewLink(workload.Link{}))
		feed := func(urgent bool) {
			x := tr.Start(Request{Addr: "no port", Body: []byte("a"), Urgent: urgent}, &reply{begun: make(chan struct{}), over: make(chan struct{})})
			switch c := x.conn.(type) {
			case *tcpConn:
				c.greeted = true
				c.session.hello(greeting{group: c.group})
				c.Receive(slices.Clone(data))
			case *quicConn:
				c.Receive(slices.Clone(data), 0)
				(&quicTLS{connection: c.base()}).HandleData(0, data)
			}
			x.Cancel()
		}
		onLoop(tr, func() { feed(true); feed(false) })
	})
}
