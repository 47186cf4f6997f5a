package relay

import (
	"context"
	"crypto/tls"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"larchmere.example/blindlot/internal/server/hop"
	"larchmere.example/blindlot/internal/server/hop/outcome"
	"larchmere.example/blindlot/internal/server/link"
	"larchmere.example/blindlot/internal/server/link/sock"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/server/serve"
	"larchmere.example/blindlot/internal/testkit/mtlstest"
	"larchmere.example/blindlot/internal/wire/outer"
	"larchmere.example/blindlot/internal/wire/problem"
)

type deafReceiver struct{ link.Receiver }

func (deafReceiver) Data(*link.Batch, []byte, bool)     {}
func (deafReceiver) Closed(*link.Batch, *problem.Error) {}

// A testGateway passes on each stream that it accepts, and tells when a link ends.
type testGateway struct {
	serve.Endpoint
	streams chan link.Stream
	closed  chan struct{}
}

func startGateway(t *testing.T, party *mtlstest.Party, name string) testGateway {
	l, err := sock.Listen(t.Context(), "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	g := testGateway{serve.Endpoint{Name: name, Addr: l.Addr().String()}, make(chan link.Stream, 1), make(chan struct{}, 100)}
	go sock.Serve(t.Context(), l, link.ServerConfig(party.Identity(mtls.Gateway, name).ServerConfig()), func(c *tls.Conn) {
		l := link.New(c, link.Options{Accept: func(s link.Stream) link.Receiver {
			g.streams <- s
			return deafReceiver{}
		}})
		l.Notify(nil, []byte{byte(hop.Fit)})
		l.Run()
		g.closed <- struct{}{}
	})
	return g
}

type answeredPhone struct {
	refusedPhone
	answer chan string
}

func (p answeredPhone) Send(_ *link.Batch, data []byte, _ bool) (congested bool) {
	p.answer <- string(data)
	return false
}

func TestAChangedListOfGatewaysBreaksNoAnswer(t *testing.T) {
	party, env := mtlstest.New(t), serve.NewEnv("relay")
	removed, added := startGateway(t, party, "removed"), startGateway(t, party, "added")
	cfg := Config{Gateways: []serve.Endpoint{removed.Endpoint}}
	r := &relay{outcomes: outcome.Register(prometheus.NewRegistry(), "relay")}
	r.forwarded = r.outcomes.Of("forwarded")
	first := newGateways(cfg)
	r.gateways.Store(first)
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	go r.keepGateways(ctx, cfg, party.Identity(mtls.Relay, "relay"), env)
	phone := answeredPhone{refusedPhone{cause: make(chan *problem.Error, 2)}, make(chan string, 4)}
	ask := func(g testGateway) link.Stream {
		r.gateways.Load().await(ctx, time.Minute)
		r.accept(phone, outer.Chunked, leastQuestion).Data(nil, []byte("question"), true)
		return <-g.streams
	}
	send := func(s link.Stream, text string, last bool) {
		s.Send(nil, []byte(text), last)
		select {
		case got := <-phone.answer:
			if got != text {
				t.Fatalf("got %q, want %q", got, text)
			}
		case cause := <-phone.cause:
			t.Fatal(cause)
		}
	}
	open := ask(removed)
	send(open, "begun", false)

	env.Reconfigure(Config{Gateways: []serve.Endpoint{added.Endpoint}})
	for r.gateways.Load() == first {
		time.Sleep(time.Millisecond)
	}
	send(ask(added), "new", true)
	time.Sleep(1500 * time.Millisecond) // long enough for unused links to be closed
	send(open, "ended", true)
	<-removed.closed
}
