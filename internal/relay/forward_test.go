package relay

import (
	"crypto/tls"
	"net/http/httptest"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"larchmere.example/blindlot/internal/server/hop"
	"larchmere.example/blindlot/internal/server/hop/outcome"
	"larchmere.example/blindlot/internal/server/link"
	"larchmere.example/blindlot/internal/server/link/sock"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/testkit/mtlstest"
	"larchmere.example/blindlot/internal/wire/outer"
	"larchmere.example/blindlot/internal/wire/problem"
)

// refusedPhone is a phone's stream that expects a refusal.
type refusedPhone struct {
	link.Stream
	cause chan *problem.Error
}

func (p refusedPhone) Reset(_ *link.Batch, cause *problem.Error) { p.cause <- cause }

// refusingGateway returns a gateway that resets every stream.
func refusingGateway(t *testing.T) *gateway {
	party := mtlstest.New(t)
	listener, err := sock.Listen(t.Context(), "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	go sock.Serve(t.Context(), listener, link.ServerConfig(party.Identity(mtls.Gateway, "g").ServerConfig()), func(c *tls.Conn) {
		link.New(c, link.Options{Accept: func(s link.Stream) link.Receiver {
			s.Reset(nil, problem.New(problem.TooLarge, "refused unopened"))
			return nil
		}}).Run()
	})
	l := &lane{}
	l.fitness.Store(uint32(hop.Fit))
	if l.Link, err = link.Dial(t.Context(), listener.Addr().String(), party.Identity(mtls.Relay, "r").ClientConfig(mtls.Peer{Role: mtls.Gateway}), link.Options{}); err != nil {
		t.Fatal(err)
	}
	go l.Run()
	t.Cleanup(l.Close)
	g := &gateway{}
	g.lanes[1].Store(l)
	return g
}

func TestATokenIsNotCalledUnspentAfterASilentGatewayHadIt(t *testing.T) {
	r := &relay{outcomes: outcome.Register(prometheus.NewRegistry(), "relay")}
	r.gateways.Store(&gateways{all: []*gateway{refusingGateway(t)}, place: Place{Of: 1}})
	r.resent = r.outcomes.Of("resent")
	for first, unspent := range map[*problem.Error]bool{link.ErrUnread: false, errOverloaded: true} {
		phone := refusedPhone{cause: make(chan *problem.Error, 1)}
		f := r.accept(phone, outer.Chunked, 0).(*forward)
		f.first.forward, f.current, f.tries = f, &f.first, 1
		f.gateways = r.gateways.Load()
		f.first.Closed(nil, first)
		reply := httptest.NewRecorder()
		if hop.Refuse(reply, <-phone.cause); (reply.Header().Get(outer.TokenField) == outer.Unspent) != unspent {
			t.Errorf("after %v: %v %s", first, reply.Header(), reply.Body)
		}
	}
}
