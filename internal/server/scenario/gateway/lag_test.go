package gateway

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/phone/seal"
	"larchmere.example/blindlot/internal/server/hop"
	"larchmere.example/blindlot/internal/testkit/known"
	"larchmere.example/blindlot/internal/testkit/simnet"
	"larchmere.example/blindlot/internal/testkit/world"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/wire/bhttp"
	"larchmere.example/blindlot/internal/wire/exchange"
	"larchmere.example/blindlot/internal/wire/problem"
)

// askSteadily asks seats at random, 40 times a second for that long.
func (w *bed) askSteadily(length time.Duration) []*call {
	return w.askWhen(length, func() bool { return true })
}

const askGap = 25 * time.Millisecond

// askWhen is askSteadily for a relay that leaves out the questions which it may not send.
func (w *bed) askWhen(length time.Duration, may func() bool) (calls []*call) {
	draws, verified := rand.New(rand.NewPCG(1, 2)), w.Verified(time.Now())
	w.hasty = true
	for range length / askGap {
		number, now := attest.Seat(draws.IntN(len(w.Nodes()))), time.Now()
		if !may() {
			time.Sleep(askGap)
			continue
		}
		q, request := seal.NewQuestion(number), seal.Request{Head: &bhttp.Request{Method: "POST", Path: "/v1/ask"}, Body: []byte("q")}
		must(q.Seal(must(verified.Admit(number, w.Node(number).Bundle(), now)), world.Mint(), request, now))
		m := q.Ask(false)
		calls = append(calls, w.post(m.Bytes(), m))
		time.Sleep(askGap)
	}
	return calls
}

// The gateway's own network passes only half of the packets that its load needs, so every node seems late.
func TestAGatewayBehindALongQueueBlamesNoSeatAndAddsNoPackets(t *testing.T) {
	new(bed).play(t, world.Config{Seats: 40, Node: `{"slots": 100}`}, func(w *bed) {
		w.engine = repeats(15)
		var packets, inDatagrams atomic.Int64
		w.Net.Watch(func(p simnet.Packet) {
			if p.From == w.gateway.Name || p.To == w.gateway.Name {
				packets.Add(1)
			}
			inDatagrams.Add(chunksIn(p))
		})
		time.Sleep(8 * time.Second) // The gateway times the way to each node.
		calls := w.askSteadily(2 * time.Second)
		packets.Store(0)
		calls = append(calls, w.askSteadily(time.Second)...)
		needed := int(packets.Swap(0))

		const seconds = 8
		w.Net.LimitPackets(w.gateway.Name, needed/2)
		calls = append(calls, w.askSteadily(seconds*time.Second)...)
		if got := int(packets.Load()) / seconds; got > needed {
			t.Errorf("it had %d packets a second behind the queue, and %d before", got, needed)
		}
		w.Net.LimitPackets(w.gateway.Name, 2*needed)
		time.Sleep(6 * time.Second)
		outcomes := map[string]int{}
		for _, c := range calls {
			switch chunks := c.opened(); {
			case len(chunks) > 0 && chunks[len(chunks)-1].Last:
				outcomes["whole"]++
			case c.over() && len(chunks) == 0 && errors.Is(c.refusal(), problem.Overloaded):
				outcomes["overloaded"]++
			case c.over() && len(chunks) == 0 && errors.Is(c.refusal(), problem.LedgerUnavailable): // Its votes wait in the same queue.
			default:
				outcomes["failed"]++
			}
		}
		// In the first 0.4 s of so sudden a queue, a node can by chance look dead.
		if t.Log(outcomes); outcomes["failed"] > len(calls)/40 || outcomes["overloaded"] == 0 || outcomes["whole"] < len(calls)/3 {
			t.Errorf("the questions ended as %v", outcomes)
		}

		inDatagrams.Store(0)
		after := w.askSteadily(time.Second)
		time.Sleep(2 * time.Second)
		for _, c := range after {
			if err := c.refusal(); err != nil {
				t.Fatalf("with the queue gone, a question got %v", err)
			}
		}
		if got := int(inDatagrams.Load()); got < 10*len(after) { // Each has about 11.
			t.Errorf("with the queue gone, only %d chunks of %d answers came in datagrams", got, len(after))
		}
	})
}

func TestAGatewayReportsItsOwnQueueAsLoadAndNoDistance(t *testing.T) {
	new(bed).play(t, world.Config{Seats: 12, Node: `{"slots": 100}`}, func(w *bed) {
		w.engine = echo
		heaviest := func() (load float64) {
			for range 20 {
				w.askSteadily(100 * time.Millisecond)
				load = max(load, hop.Load((*w.relay.notice.Load())[3]).Value())
			}
			return load
		}
		for seat := range attest.Seat(12) {
			w.setDistance(seat, 150*time.Millisecond)
		}
		if load := heaviest(); load > 0 || w.gateway.Gauge("blindlot_gateway_lag_seconds") == 0 {
			t.Errorf("far from its nodes, it has a load of %v, or no lag", load)
		}
		w.Net.LimitPackets(w.gateway.Name, 200)
		if load := heaviest(); load < 1 {
			t.Errorf("behind a queue, it has a load of %v", load)
		}
	})
}

func TestASlowZoneIsNotTakenForTheGatewaysOwnQueue(t *testing.T) {
	new(bed).play(t, world.Config{Seats: 12, Node: `{"slots": 100}`}, func(w *bed) {
		w.engine = echo
		for seat := range attest.Seat(4) {
			w.setDistance(seat, 400*time.Millisecond)
		}
		for _, c := range w.askSteadily(3 * time.Second) {
			if errors.Is(c.refusal(), problem.Overloaded) {
				t.Fatal("the gateway said that it is overloaded")
			}
		}
	})
}

func TestADeadMajorityIsFoundAsSoonAsOneDeadNode(t *testing.T) {
	new(bed).play(t, world.Config{Seats: 12, Node: `{"slots": 100}`}, func(w *bed) {
		w.engine = repeats(15)
		time.Sleep(8 * time.Second) // The watch starts with more patience.
		w.askSteadily(time.Second)
		for seat := range attest.Seat(8) {
			w.changeWay(seat, func(p *simnet.Path) { p.Cut = true })
		}
		for _, c := range w.askSteadily(time.Second) {
			if errors.Is(c.refusal(), problem.Overloaded) || c.arrivals()[0].Sub(c.sentAt) > 401*time.Millisecond {
				t.Fatalf("a question got %v after %v", c.refusal(), c.arrivals()[0].Sub(c.sentAt))
			}
		}
	})
}

func TestAGatewayThatIsFarFromMostNodesRefusesNoQuestion(t *testing.T) {
	new(bed).play(t, world.Config{Seats: 12, Node: `{"slots": 100}`}, func(w *bed) {
		w.engine = echo
		for seat := range attest.Seat(8) {
			w.setDistance(seat, 150*time.Millisecond)
		}
		overloaded := func(c *call) bool { return errors.Is(c.refusal(), problem.Overloaded) }
		if slices.ContainsFunc(w.askSteadily(8*time.Second), overloaded) {
			t.Error("the gateway said that it is overloaded")
		}

		lengthen := func(by time.Duration) {
			for seat := range attest.Seat(12) {
				w.changeWay(seat, func(p *simnet.Path) { p.Delay += by })
			}
		}
		lengthen(110 * time.Millisecond)
		if slices.ContainsFunc(w.askSteadily(4*time.Second), overloaded) {
			t.Error("with every round trip 220 ms longer, the gateway said that it is overloaded")
		}

		lengthen(140 * time.Millisecond)
		if !slices.ContainsFunc(w.askSteadily(4*time.Second), overloaded) {
			t.Error("with round trips beyond the fixed bound, no question was refused")
		}
		lengthen(-250 * time.Millisecond)
		w.askSteadily(3 * time.Second)
		if slices.ContainsFunc(w.askSteadily(time.Second), overloaded) {
			t.Error("with the first routes back, the gateway said that it is overloaded")
		}

		w.Net.LimitPackets(w.gateway.Name, 150)
		if !slices.ContainsFunc(w.askSteadily(4*time.Second), overloaded) {
			t.Error("with a queue on top of the distance, no question was refused")
		}
	})
}

// A phone pays to leave a seat only once a request for its bundle has blamed it.
func TestRoutesThatGrowAtOnceHaveNoSeatBlamed(t *testing.T) {
	for _, seats := range []int{4, 24} {
		t.Run(fmt.Sprint(seats), func(t *testing.T) {
			new(bed).play(t, world.Config{Seats: seats, Node: `{"slots": 100}`}, func(w *bed) {
				w.engine = repeats(5)
				time.Sleep(20 * time.Second) // The watch starts with more patience.
				w.askSteadily(time.Second)
				for seat := range attest.Seat(seats) {
					w.setDistance(seat, 200*time.Millisecond)
				}
				var bundles []*call
				for range 30 {
					w.askSteadily(50 * time.Millisecond)
					for seat := range attest.Seat(seats) {
						bundles = append(bundles, w.post(exchange.BundleRequest(seat), nil))
					}
				}
				time.Sleep(3 * time.Second)
				blames := slices.DeleteFunc(bundles, func(c *call) bool { return !errors.Is(c.refusal(), problem.SeatUnavailable) })
				if len(blames) > 0 {
					t.Errorf("live seats were blamed %d times", len(blames))
				}
			})
		})
	}
}

func TestKnownIssueARouteOfOver600msIsTakenForAQueue(t *testing.T) {
	new(bed).play(t, world.Config{Seats: 8, Node: `{"slots": 100}`}, func(w *bed) {
		w.engine = echo
		for seat := range attest.Seat(8) {
			w.setDistance(seat, 450*time.Millisecond)
		}
		overloaded := func(c *call) bool { return errors.Is(c.refusal(), problem.Overloaded) }
		known.Issue(w.t, slices.ContainsFunc(w.askSteadily(6*time.Second), overloaded), "an idle gateway said that it is overloaded")
	})
}

// chunksIn counts a datagram's chunks. It may hold a pair, or chunks of several answers.
func chunksIn(p simnet.Packet) int64 {
	const chunkSize = 287
	if !p.Datagram {
		return 0
	}
	return int64(p.Size / chunkSize)
}
