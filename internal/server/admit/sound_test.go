package admit

import (
	"testing"
	"time"

	"larchmere.example/blindlot/internal/wire/refusal"
)

// The relays of this file can carry all that they are offered. Their waits are their machines' doing.

// offer plays some time of questions, and sums up the verdicts.
func (r *rig) offer(length time.Duration, perTick int, p refusal.Priority, lag time.Duration) (all verdicts) {
	for range length / Tick {
		v := r.ask(perTick, p, lag)
		all = verdicts{all.admitted + v.admitted, all.noHandshake + v.noHandshake, max(all.wait, v.wait)}
	}
	return all
}

func TestAWaitThatEveryTurnOfTheProcessHasIsNoReasonToRefuse(t *testing.T) {
	const turn = 60 * time.Millisecond
	for lag, refuses := range map[time.Duration]bool{turn: false, 2 * turn: false, 4 * turn: true} {
		simulate(t, func(t *testing.T, r *rig) {
			r.turn = turn
			r.offer(4*time.Second, 40, refusal.New, 0)
			if v := r.offer(20*time.Second, 40, refusal.New, lag); v.noHandshake > 0 != refuses {
				t.Errorf("with a lag of %v: %+v", lag, v)
			}
		})
	}
}

func TestAMachineThatIsAlwaysLateRefusesNobody(t *testing.T) {
	for _, p := range []refusal.Priority{refusal.Unstated, refusal.New} {
		simulate(t, func(t *testing.T, r *rig) {
			r.turn = longestTurn * 3 / 4
			if v := r.offer(time.Minute, 40, p, r.turn); v.admitted != 40*int(time.Minute/Tick) {
				t.Errorf("%q: %+v", p, v)
			}
		})
	}
}

// A relay that stalls before it has had any work knows nothing of its capacity, and starts from the least rate.
func TestTheRateReturnsOnAMachineThatIsNeverPrompt(t *testing.T) {
	for name, late := range map[string]func(*rig){
		"slow turns":         func(r *rig) { r.turn = longestTurn * 6 / 10 },
		"busy gateways":      func(r *rig) { r.gateways = 0.625 },
		"a queue further on": func(r *rig) { r.further = longestTurn * 6 / 10 },
	} {
		simulate(t, func(t *testing.T, r *rig) {
			r.run(time.Second, time.Second, 0)
			late(r)
			r.offer(10*time.Second, 20, refusal.New, 0)
			if v := r.offer(time.Second, 20, refusal.New, 0); v.noHandshake > 0 {
				t.Errorf("10 s after a stall, with %s: %+v", name, v)
			}
		})
	}
}

// Most questions are refused for as long as the rate is low, so the relay still takes itself to be in a deep overload.
func TestAShortLagDoesNotKeepTheRateWhereAStallLeftIt(t *testing.T) {
	for _, stall := range []time.Duration{3 * time.Second, 20 * time.Second} {
		simulate(t, func(t *testing.T, r *rig) {
			r.offer(5*time.Second, 50, refusal.New, 0)
			r.offer(stall, 50, refusal.New, time.Second)
			r.offer(10*time.Second, 50, refusal.New, incurableLag)
			if v := r.offer(time.Second, 50, refusal.New, incurableLag); v.noHandshake > 0 {
				t.Errorf("10 s after a stall of %v: %+v", stall, v)
			}
		})
	}
}

func TestHiccupsThatLeaveNoBacklogFailNoQuestion(t *testing.T) {
	simulate(t, func(t *testing.T, r *rig) {
		for i := range 40 {
			r.offer(1500*time.Millisecond, 40, refusal.New, 0)
			r.offer(3*Tick, 0, refusal.New, floodLag)
			if v := r.offer(Tick, 160, refusal.New, 0); v.wait > shortWait {
				t.Fatalf("after hiccup %d: %+v", i, v)
			}
		}
	})
}

// Each measure shows a pause in a tick of its own, and every open answer then resumes.
func TestResumesAfterAPauseAreNotRefused(t *testing.T) {
	simulate(t, func(t *testing.T, r *rig) {
		const pause = 5 * time.Second
		r.offer(time.Second, 40, refusal.New, 0)
		r.run(Tick, 0, pause)
		r.run(Tick, pause, 0)
		r.ask(0, refusal.Begun, pause)
		if v := r.offer(time.Second, 100, refusal.Begun, 0); v.noHandshake > 0 {
			t.Errorf("%+v", v)
		}
	})
}

func TestARelayWhoseGatewaysAreFullHoldsNoTCPConnection(t *testing.T) {
	simulate(t, func(t *testing.T, r *rig) {
		r.run(time.Second, 0, 3*longestTurn)
		began := time.Now()
		if _, ok := r.Connection(after(0), stating(refusal.Unstated)); !ok || time.Since(began) > 0 {
			t.Errorf("admitted %v, after %v", ok, time.Since(began))
		}
	})
}

func TestALateMachineIsSparedEarlyCopiesAndSecondDials(t *testing.T) {
	simulate(t, func(t *testing.T, r *rig) {
		r.turn = longestTurn * 6 / 10
		r.offer(5*time.Second, 40, refusal.New, r.turn)
		if _, _, ok := r.Handshake(carrier, refusal.Early, r.turn); ok {
			t.Error("an early copy is let in")
		}
		came := time.Now()
		if _, ok := r.Connection(after(0), stating(refusal.Unstated)); !ok || time.Since(came) < r.turn {
			t.Errorf("a TCP connection: admitted %v, after %v", ok, time.Since(came))
		}
	})
}

func TestAStallOnALateMachineFailsNoQuestion(t *testing.T) {
	simulate(t, func(t *testing.T, r *rig) {
		r.turn = longestTurn * 6 / 10
		r.offer(5*time.Second, 40, refusal.New, r.turn)
		r.offer(2*time.Second, 40, refusal.New, floodLag)
		if v := r.offer(10*time.Second, 40, refusal.New, r.turn); v.wait == refusal.MaxWait {
			t.Errorf("after the stall: %+v", v)
		}
		if v := r.offer(10*time.Second, 40, refusal.New, r.turn); v.noHandshake > 0 {
			t.Errorf("10 s later: %+v", v)
		}
	})
}

// Here the lateness is no excuse: the other roles on the relay's cores are busy with what it admits.
func TestAnOverloadOfSharedCoresStillGetsAShortLag(t *testing.T) {
	simulate(t, func(t *testing.T, r *rig) {
		const capacity = 50 // in a tick
		var queue int
		var sum time.Duration
		for at := time.Duration(0); at < 10*time.Second; at += Tick {
			r.turn = time.Duration(queue) * Tick / capacity
			v := r.ask(capacity*3/2, refusal.New, r.turn)
			if queue = max(queue+v.admitted-capacity, 0); at >= 5*time.Second {
				sum += r.turn
			}
		}
		if mean := sum / (5 * time.Second / Tick); mean > 50*time.Millisecond {
			t.Errorf("the mean lag is %v", mean)
		}
	})
}
