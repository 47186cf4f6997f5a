package gateway

import (
	"encoding/binary"
	"sync/atomic"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/base/machine"
	"larchmere.example/blindlot/internal/server/link"
	"larchmere.example/blindlot/internal/server/link/sock"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/testkit/simnet"
	"larchmere.example/blindlot/internal/testkit/world"
	"larchmere.example/blindlot/internal/wire/bhttp"
	"larchmere.example/blindlot/internal/wire/envelope/layout"
	"larchmere.example/blindlot/internal/wire/nodestate"
	"larchmere.example/blindlot/internal/wire/problem"
	"larchmere.example/blindlot/internal/wire/timing"
)

// sleeper returns a phone whose answer has finished without it, and is kept for two minutes.
func (w *bed) sleeper(question string) *phone {
	w.engine = thinks(time.Second)
	p := w.phone(question)
	p.request.Head.Header = bhttp.Fields{layout.Linger(timing.MaxLinger)}
	p.pay(world.Mint())
	c := p.ask()
	time.Sleep(500 * time.Millisecond)
	p.read(c)
	c.hangUp()
	time.Sleep(2 * time.Second)
	return p
}

func TestFormerNodesAreDialledAgainUntilTheyHoldNothing(t *testing.T) {
	for fault, strike := range map[string]func(*bed){
		"a cut of 30 s": func(w *bed) {
			w.changeWay(0, func(p *simnet.Path) { p.Cut = true })
			time.Sleep(30 * time.Second)
			w.changeWay(0, func(p *simnet.Path) { p.Cut = false })
		},
		"a new gateway": func(w *bed) {
			w.gateway.Crash()
			w.gateway.Start()
			time.Sleep(time.Second)
			w.relay = w.dial(mtls.Relay, mtls.Gateway, w.gateway.Addr())
		},
	} {
		for seat, next := range map[string]func(*bed){
			"beside the next node": (*bed).startNext,
			"with no next node":    func(w *bed) { w.Node(0).Lend() },
		} {
			t.Run(fault+"/"+seat, func(t *testing.T) {
				simulateUntapped(t, func(w *bed) {
					first := w.sleeper("first")
					w.vacate()
					w.startNext()
					second, late := w.sleeper("second"), w.sleeper("late")
					w.vacate()
					next(w)
					strike(w)
					time.Sleep(3 * time.Second)
					w.expectResumed(first, "first")
					w.expectResumed(second, "second")
					w.expectInferences(3)

					if time.Sleep(timing.MaxLinger); w.Node(0).Health().Left {
						w.startNext()
					}
					late.refused(late.ask(), problem.NotHeld)
				})
			})
		}
	}
}

func TestANodeTunnelsOnlyGatewaysAndOnlyToItsSeatsFormerNodes(t *testing.T) {
	simulateUntapped(t, func(w *bed) {
		w.sleeper("so that the node stays")
		w.vacate()
		former := w.Node(0).Health().Port
		w.startNext()
		passed := func(role mtls.Role, port nodestate.Port) bool {
			config := w.Identity(role, "test").ClientConfig(mtls.Peer{Role: mtls.Node})
			config.NextProtos = []string{nodestate.TunnelProtocol}
			c := must(sock.Dial(machine.With(w.t.Context(), w.machine), w.Node(0).Addr(), config))
			defer c.Close()
			return binary.Write(c, binary.BigEndian, port) == nil && binary.Read(c, binary.BigEndian, new(byte)) == nil
		}
		const seats = 9 // a port at which something else listens
		if !passed(mtls.Gateway, former) || passed(mtls.Gateway, seats) || passed(mtls.Relay, former) {
			t.Error("the node passed the wrong connections on")
		}
	})
}

func TestASeatThatVacatesOnEveryLinkHasFewLinksAndNoSayInTheLag(t *testing.T) {
	new(bed).play(t, world.Config{Seats: 4}, func(w *bed) {
		var links atomic.Int32
		defer w.impersonate(link.Options{}, func(l *link.Link) {
			links.Add(1)
			defer links.Add(-1)
			l.Notify(nil, nodestate.State{Vacated: true}.Append(nil))
			_ = l.Run()
		})()
		time.Sleep(30 * time.Second)
		w.setDistance(0, 400*time.Millisecond)
		for range 60 {
			w.expectReach(500*time.Millisecond, 0)
			if lag := w.gateway.Gauge("blindlot_gateway_lag_seconds"); lag > 0 || links.Load() == 0 || links.Load() > nodestate.MaxFormers+2 {
				w.t.Fatalf("the gateway has %d links to the seat, and a lag of %v s", links.Load(), lag)
			}
		}
	})
}
