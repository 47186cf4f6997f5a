package relay

import (
	"context"
	"crypto/tls"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/server/hop"
	"larchmere.example/blindlot/internal/server/link"
	"larchmere.example/blindlot/internal/server/link/sock"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/server/serve"
	"larchmere.example/blindlot/internal/testkit/mtlstest"
	"larchmere.example/blindlot/internal/wire/problem"
)

// An ending is a link.Receiver that takes the cause of its stream's end.
type ending chan *problem.Error

func (ending) Data(*link.Batch, []byte, bool)               {}
func (ending) Drained(*link.Batch)                          {}
func (e ending) Closed(_ *link.Batch, cause *problem.Error) { e <- cause }

// listen serves a gateway's links, and returns its endpoint and a relay's identity.
func listen(t *testing.T, run func(*tls.Conn)) (serve.Endpoint, *mtls.Identity) {
	party := mtlstest.New(t)
	listener, err := sock.Listen(t.Context(), "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	go sock.Serve(t.Context(), listener, link.ServerConfig(party.Identity(mtls.Gateway, "g").ServerConfig()), run)
	return serve.Endpoint{Name: "g", Addr: listener.Addr().String()}, party.Identity(mtls.Relay, "r")
}

func TestARelayThatIsCutOffEndsTheWaitsAtAStalledGateway(t *testing.T) {
	endpoint, id := listen(t, func(c *tls.Conn) {
		link.New(c, link.Options{Accept: func(link.Stream) link.Receiver { return make(ending, 1) }}).Run()
	})
	conn, err := link.Dial(t.Context(), endpoint.Addr, id.ClientConfig(mtls.Peer{Role: mtls.Gateway}), link.Options{})
	if err != nil {
		t.Fatal(err)
	}
	go conn.Run()
	defer conn.Close()
	near, far, l := &gateway{local: true}, refusingGateway(t), &lane{Link: conn}
	gs := &gateways{all: []*gateway{near, far}, local: 1}
	ended := make(ending, 1)
	l.Open(ended).Send(nil, []byte("question"), true)

	gs.noteFitness(l, hop.Stalled)
	select {
	case cause := <-ended:
		t.Fatalf("a slow ledger ended a question with %v", cause)
	case <-time.After(5 * cutOffPoll):
	}
	far.lanes[1].Store(nil)
	select {
	case <-ended:
	case <-time.After(time.Minute):
		t.Fatal("the question still waits")
	}
}

func TestAGatewayWhoseBusiestLaneDiedOfSilenceStaysUnusable(t *testing.T) {
	endpoint, id := listen(t, func(c *tls.Conn) { context.AfterFunc(t.Context(), func() { c.Close() }) })
	g := refusingGateway(t)
	idle := g.lanes[1].Swap(nil)
	g.Endpoint = endpoint
	g.lanes[2].Store(idle)
	gs := &gateways{all: []*gateway{g}, place: Place{Of: 1}}
	hasty := link.Patience{Tick: time.Millisecond, Idle: time.Millisecond, Suspect: time.Millisecond, Abandon: time.Millisecond, Dead: 2 * time.Millisecond}
	gs.run(t.Context(), g, 1, id, link.Watch(t.Context(), hasty))
	if g.standing(idle) != unusable {
		t.Error("an idle lane, which has yet to find the gateway silent, would be used")
	}
}
