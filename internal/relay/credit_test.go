package relay

import (
	"math"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"larchmere.example/blindlot/internal/server/hop"
	"larchmere.example/blindlot/internal/server/hop/outcome"
	"larchmere.example/blindlot/internal/wire/outer"
	"larchmere.example/blindlot/internal/wire/problem"
)

// limitedGateway returns a gateway that has set a limit. A stream stays open as long as nothing is sent on it.
func limitedGateway(t *testing.T, limit hop.Limit) *gateway {
	g := refusingGateway(t)
	if err := g.takeFrame(nil, hop.FrameLimit, 0, limit.Append(nil)); err != nil {
		t.Fatal(err)
	}
	return g
}

// spend opens streams for questions until one is refused, or for 100.
func (gs *gateways) spend() (refusal *problem.Error) {
	for i := 0; i < 100 && refusal == nil; i++ {
		_, _, refusal = gs.open(&attempt{forward: new(forward)}, false, need{credit: true})
	}
	return refusal
}

func TestQuestionsSpendCreditAndResumesNeedNone(t *testing.T) {
	near, roomy, full := limitedGateway(t, 5), limitedGateway(t, 10), limitedGateway(t, leastCreditAway-1)
	near.local = true
	gs := &gateways{all: []*gateway{near, roomy, full}, local: 1, place: Place{Of: 1}}
	if refusal := gs.spend(); refusal != errNoCredit || near.streams() != 5 || roomy.credit() != leastCreditAway-1 || full.streams() != 0 {
		t.Fatalf("got %v, with %d, %d and %d streams open", refusal, near.streams(), roomy.streams(), full.streams())
	}

	r := &relay{outcomes: outcome.Register(prometheus.NewRegistry(), "relay")}
	r.gateways.Store(gs)
	phone := refusedPhone{cause: make(chan *problem.Error, 1)}
	for size, want := range map[int]problem.Code{leastQuestion: problem.Overloaded, leastResume: problem.TooLarge} { // The second is the gateway's word.
		r.accept(phone, outer.Chunked, int64(size)).Data(nil, make([]byte, size), true)
		if cause := <-phone.cause; cause.Code != want {
			t.Errorf("a request of %d bytes got %v", size, cause)
		}
	}
}

func TestAdmissionIsToldTheRateThatTheGatewaysTake(t *testing.T) {
	g := limitedGateway(t, 10)
	gs := &gateways{all: []*gateway{g}, place: Place{Of: 1}}
	_ = gs.spend()
	expect := func(when string, refused int64, want float64) {
		t.Helper()
		var got float64
		for range 10 * demandTicks {
			gs.demand.taken.Store(5) // 100 a second
			gs.demand.refused.Store(refused)
			got = gs.capacity()
		}
		if math.Abs(got-want) > 1 {
			t.Errorf("%s, the capacity is %v, and not %v", when, got, want)
		}
	}
	expect("while questions find no credit", 1, 100*drainShare)
	g.limit.Store(15)
	expect("with a third of the credit unused", 0, 150)
	g.limit.Store(uint32(hop.NoLimit))
	expect("with no limit", 0, 0)
}
