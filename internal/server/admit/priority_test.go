package admit

import (
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"larchmere.example/blindlot/internal/testkit/known"
	"larchmere.example/blindlot/internal/wire/refusal"
)

func TestAFloodOfNewQuestionsKeepsOutNoResume(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig()
		for age := range 2 * lastsAfter {
			r.ask(200, 2*newTarget, 2*newTarget)
			for range 50 {
				paid, _, ok := r.Handshake(carrier, refusal.Begun, 2*newTarget)
				if _, admitted := r.Admit(carrier, refusal.Begun, paid); !ok || !admitted {
					t.Fatalf("after %d ticks: handshake %v, view %v", age, ok, admitted)
				}
			}
		}
		if !r.Swamped() {
			t.Error("that was no flood")
		}
	})
}

func TestLoopsThatFallBehindRefuseNewQuestionsBeforePhonesHedge(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lag = 2 * handshakeWait
		for p, want := range map[refusal.Priority]int{refusal.New: int(leastPerTick), refusal.Waiting: 20, refusal.Begun: 20, refusal.Unstated: 20} {
			r, passed := newRig(), 0
			for range 100 * time.Millisecond / tick {
				r.ask(0, 0, lag)
			}
			for range 20 {
				if _, wait, ok := r.Handshake(carrier, p, lag); ok {
					passed++
				} else if wait != briefWait {
					t.Fatalf("%q: a wait of %d s", p, wait)
				}
			}
			if passed != want {
				t.Errorf("%q: %d of 20 passed, want %d", p, passed, want)
			}
		}
	})
}

func TestFullNodesHoldBusyDevicesAtOnceAndNeverAQuestionThatHasItsSeat(t *testing.T) {
	r := newRig()
	r.Full = func() float64 { return 1 }
	for _, stage := range []struct {
		length time.Duration
		waits  [refusal.Begun + 1]int // 0 is for one that is admitted
	}{
		{tick, [...]int{refusal.Waiting: briefWait, refusal.Begun: 0}},
		{8 * time.Second, [...]int{refusal.Waiting: briefWait, refusal.Begun: 0}},
		{4 * time.Second, [...]int{refusal.MaxWait, refusal.MaxWait, refusal.MaxWait, refusal.MaxWait, 0}},
	} {
		r.run(int(stage.length/tick), 0, 0)
		for p, want := range stage.waits {
			if wait, ok := r.Admit(carrier, refusal.Priority(p), false); ok != (want == 0) || !ok && wait != want {
				t.Errorf("%v later, %q: admitted %v, with a wait of %d s", stage.length, refusal.Priority(p), ok, wait)
			}
		}
	}
}

// Holding busy devices keeps the share of full nodes under a half, however much they ask.
func TestBusyDevicesAreNotHeldForLongerThanOthersWaitAtTheirSeats(t *testing.T) {
	r := newRig()
	r.Full = func() float64 { return mostFull }
	r.run(int(12*time.Second/tick), 0, 0)
	if wait, ok := r.Admit(carrier, refusal.Waiting, false); ok || wait != refusal.MaxWait {
		t.Errorf("a busy device: admitted %v, with a wait of %d s", ok, wait)
	}
	if _, ok := r.Admit(carrier, refusal.New, false); !ok {
		t.Error("half of the fleet has room, and a phone is refused")
	}
}

func TestAWaitThatEveryTurnOfTheProcessHasIsNoReasonToRefuse(t *testing.T) {
	const turn = 60 * time.Millisecond
	for lag, refuses := range map[time.Duration]bool{2 * turn: false, 4 * turn: true} {
		r := newRig()
		r.Lag = after(0)
		r.run(2*calm, turn, 0)
		r.Lag = func() time.Duration { return lag }
		r.run(lagTicks, turn, 0)
		passed := 0
		for range 20 {
			if _, _, ok := r.Handshake(carrier, refusal.New, lag); ok {
				passed++
			}
		}
		if passed < 20 != refuses {
			t.Errorf("with a lag of %v, %d of 20 passed", lag, passed)
		}
	}
}

// flooded returns a Gate that new questions have long swamped. It needs a simulated clock.
func flooded() *rig {
	r := newRig()
	for range 2 * lastsAfter {
		r.ask(200, 2*newTarget, 2*newTarget)
	}
	return r
}

func TestALateResumeIsTakenWhileItsPhoneStillWaitsForIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := flooded()
		for waited, want := range map[time.Duration]bool{700 * time.Millisecond: true, 2 * time.Second: false} {
			if _, _, ok := r.Handshake(carrier, refusal.Begun, waited); ok != want {
				t.Errorf("after %v: admitted %v", waited, ok)
			}
		}
	})
}

func TestAFloodKeepsOutNoResumeOverTCP(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := flooded()
		for i := range 100 {
			r.ask(200, 0, 2*newTarget)
			if _, ok := r.Connection(after(2*newTarget+leavingTime), func() (netip.Addr, bool) { return carrier, true }); !ok {
				t.Fatalf("connection %d was reset", i)
			}
		}
	})
}

func TestAResumeOverTCPPassesWheneverAPlainHelloWould(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig()
		r.run(standing, 0, 2*time.Second)
		for i := range 1000 {
			_, plain := r.Connection(after(0), nil)
			if _, ok := r.Connection(after(0), func() (netip.Addr, bool) { return carrier, true }); !ok || !plain {
				t.Fatalf("resume %d passed: %t, and a plain hello: %t", i, ok, plain)
			}
		}
	})
}

// Browsers and earlier apps state no priority over TCP, so their resumes are refused as often as new questions.
func TestKnownIssueAFloodKeepsOutResumesThatStateNoPriority(t *testing.T) {
	refused := 0
	synctest.Test(t, func(*testing.T) {
		r := flooded()
		for range 100 {
			r.ask(200, 0, 2*newTarget)
			if _, ok := r.Connection(after(2*newTarget+leavingTime), nil); !ok {
				refused++
			}
		}
	})
	known.Issue(t, refused > 0, "%d of 100 connections were reset", refused)
}
