package gateway

import (
	"testing"
	"time"

	"larchmere.example/blindlot/internal/server/hop"
	"larchmere.example/blindlot/internal/testkit/world"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/wire/timing/servertiming"
)

// expectReach lets some time pass, and checks what the gateway has last told its relay.
func (w *bed) expectReach(after time.Duration, want hop.Reach) {
	w.t.Helper()
	time.Sleep(after)
	if got := hop.Reach((*w.relay.notice.Load())[2]); got != want {
		w.t.Errorf("the gateway's reach is %b, want %b", got, want)
	}
}

func TestAGatewayMustReachHalfOfTheListedSeats(t *testing.T) {
	new(bed).play(t, world.Config{Seats: 6}, func(w *bed) {
		expectReady := func(when string, want bool) {
			if time.Sleep(2 * time.Second); w.gateway.Ready() != want {
				t.Errorf("with %s listed seats in reach, ready is %v", when, !want)
			}
		}
		w.SetSeats(manifest.Out, 4, 5)
		w.Node(2).Crash()
		w.Node(3).Crash()
		expectReady("2 of 4", true)
		w.Node(1).Crash()
		expectReady("1 of 4", false)
		w.SetSeats(manifest.Out, 0, 1, 2)
		expectReady("0 of 1", false)
		w.SetSeats(manifest.Out, 3)
		expectReady("0 of 0", true)
	})
}

func TestAGatewayIsANewcomerWhileANodeThatItNeverMetMayHoldAnswers(t *testing.T) {
	simulateUntapped(t, func(w *bed) {
		w.expectReach(0, hop.Newcomer)
		w.expectReach(servertiming.LateReaderWait-2*time.Second, hop.Newcomer) // The story began within a second of the start.
		w.expectReach(2*time.Second, 0)
		w.setSilent(0, true)
		w.expectReach(time.Minute, hop.FewNodes|hop.Newcomer)
		w.setSilent(0, false)
		w.expectReach(servertiming.LateReaderWait-time.Second, hop.Newcomer)
		w.expectReach(time.Second+100*time.Millisecond, 0)
	})
}

// Every link is closed when its TLS authority is retired. The controller evicts a seat that two gateways' reports lack.
func TestAGatewayDialsAtOnceWhenALinkThatHasLastedEnds(t *testing.T) {
	simulateUntapped(t, func(w *bed) {
		connected := func(after time.Duration) float64 {
			time.Sleep(after)
			return w.gateway.Gauge("blindlot_gateway_seats_connected")
		}
		for range 3 {
			time.Sleep(time.Minute)
			w.Net.Reset(w.gateway.Name, w.Node(0).Front())
			if cut, soon := connected(10*time.Millisecond), connected(70*time.Millisecond); soon != cut+1 {
				t.Errorf("%v seats were connected after the cut, and %v soon after", cut, soon)
			}
		}
	})
}

// Two log replicas that restart together stay stale while there is no quorum of witnesses.
func TestAGatewayStaysReadyWhileTheLogWaitsForWitnesses(t *testing.T) {
	simulateUntapped(t, func(w *bed) {
		w.engine = echo
		readyAfter := func(d time.Duration) bool {
			time.Sleep(d)
			if c := w.phone("hello").ask(); c.refusal() != nil || !c.over() {
				w.t.Fatalf("the question failed: %v", c.refusal())
			}
			return w.gateway.Ready()
		}
		w.SetLogStale(true)
		early, late := readyAfter(50*time.Second), readyAfter(15*time.Second)
		if w.SetLogStale(false); !early || !readyAfter(10*time.Second) {
			w.t.Fatal("the gateway is unready within the first minute, or once the log is confirmed")
		}
		if !late {
			w.t.Error("after 65 s the gateway answers, and is unready")
		}
	})
}
