package admit

import (
	"hash/crc32"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"larchmere.example/blindlot/internal/server/serve"
	"larchmere.example/blindlot/internal/wire/refusal"
)

// A rig is a Gate whose ticks and delays the test gives.
type rig struct {
	*Gate
	further time.Duration
}

func newRig() *rig {
	r := new(rig)
	r.Gate = New(serve.NewEnv("test"), func() time.Duration { return r.further })
	r.shares.hash = func(source netip.Addr) uint64 { return uint64(crc32.ChecksumIEEE(source.AsSlice())) } // the same in every run
	return r
}

func (r *rig) run(ticks int, own, further time.Duration) {
	r.further = further
	for range ticks {
		r.step(own)
	}
}

// crowd sends requests at once, and counts the standard refusals.
func (r *rig) crowd(t *testing.T) (refused int) {
	t.Helper()
	handler := r.Handler(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	for range 200 {
		w := httptest.NewRecorder()
		handler.ServeHTTP(w, httptest.NewRequest(http.MethodGet, "/", nil))
		_, isRefusal := refusal.Wait(w.Result())
		switch {
		case isRefusal:
			refused++
		case w.Code != http.StatusOK:
			t.Fatalf("status %d is neither an answer nor a refusal", w.Code)
		}
	}
	return refused
}

func TestAGateRefusesRequestsWhileAQueueStands(t *testing.T) {
	r := newRig()
	r.run(standing, 0, time.Second)
	if refused := r.crowd(t); refused == 0 || refused == 200 {
		t.Errorf("with a queue, %d were refused", refused)
	}
	for range 200 {
		if paid, ok := r.Connection(after(0), nil); paid || !ok {
			t.Fatal("a server with CPU to spare must make the handshake, so that it can say how long to wait")
		}
	}
	r.run(2*calm, 0, 0)
	if refused := r.crowd(t); refused > 0 {
		t.Errorf("with the queue gone, %d were refused", refused)
	}
}

func TestAServerShortOfCPUMakesNoMoreHandshakesThanThereIsRoomFor(t *testing.T) {
	r := newRig()
	r.run(standing, time.Second, 0)
	if paid, ok := r.Connection(after(0), nil); paid || !ok {
		t.Fatal("while refusals are few, each must get its handshake, so that it can be told how long to wait")
	}
	for ticks := range time.Duration(3 * calm) {
		if r.Swamped() && ticks*tick < 2*time.Second {
			t.Fatal("connections are reset in a burst that questions could wait out")
		}
		r.crowd(t)
		r.run(1, time.Second, 0)
	}
	r.fresh.valve.skip = 0
	r.fresh.valve.stride = 0 // so that any arrival may have credit
	r.fresh.valve.flow = 0   // so it earns no more
	admitted := 0
	r.fresh.valve.credit = 3
	for range 20 {
		paid, ok := r.Connection(after(0), nil)
		if !ok {
			continue
		}
		admitted++
		if _, ok := r.Admit(carrier, refusal.Unstated, paid); !ok {
			t.Error("a connection was let in, and its first request refused")
		}
	}
	if admitted != 3 {
		t.Errorf("with room for 3, %d of 20 were let in", admitted)
	}
	r.run(2*window, time.Second, 0)
	if !r.Swamped() {
		t.Error("a gap between bursts of refusals would let every connection in")
	}
	r.run(2*calm, time.Second, 0)
	if r.Swamped() {
		t.Error("connections are still reset, long after the last refusal")
	}
}

func after(d time.Duration) func() time.Duration { return func() time.Duration { return d } }

func TestAServerThatCannotAcceptInTimeMakesNoHandshakeUntilItCan(t *testing.T) {
	r := newRig()
	if _, ok := r.Connection(after(time.Minute), nil); !ok {
		t.Fatal("a server that was only paused must take what has waited")
	}
	r.run(standing, time.Second, 0)
	// Resets are quick, so nothing else in the process waits meanwhile.
	for range 3 * calm {
		for range 100 {
			if _, ok := r.Connection(after(time.Second), nil); ok {
				t.Fatal("a handshake is made while the listener's queue stands")
			}
		}
		r.run(1, 0, 0)
	}
	if !r.Swamped() || r.fresh.valve.rate > leastRate {
		t.Errorf("the queue would fill again at once: swamped %v, at %.0f a second", r.Swamped(), r.fresh.valve.rate)
	}
	if !r.Continue() || r.begun.engaged.Load() {
		t.Error("work that has begun is held")
	}
	r.run(2*calm, 0, 0)
	if _, ok := r.Connection(after(0), nil); !ok {
		t.Error("with the queue gone, a connection is reset")
	}
}

func TestAShortQueueIsNoReasonToRefuse(t *testing.T) {
	r := newRig()
	r.run(2*draining, 0, newTarget/2)
	if refused := r.crowd(t); refused > 0 {
		t.Errorf("%d were refused", refused)
	}
}

// handshakes offers many at once, and returns how many were admitted and the wait that the others were told.
func (r *rig) handshakes() (admitted, wait int) {
	for range 200 {
		if _, asked, ok := r.Handshake(carrier, refusal.Unstated, 0); ok {
			admitted++
		} else {
			wait = asked
		}
	}
	return admitted, wait
}

func TestOnlyAStandingShortageOfCPURefusesQUIC(t *testing.T) {
	for name, play := range map[string]func(*rig){
		"a pause":            func(r *rig) { r.run(2, time.Second, 0) },
		"a queue further on": func(r *rig) { r.run(2*draining, 0, time.Second) },
		"a short queue":      func(r *rig) { r.run(2*draining, starvedDelay, 0) },
		"a busy neighbour": func(r *rig) {
			for range 100 {
				r.run(standing, time.Millisecond, 0)
				r.run(standing-1, 2*newTarget, 0)
			}
		},
	} {
		r := newRig()
		play(r)
		if _, wait := r.handshakes(); wait > 0 {
			t.Errorf("after %s a handshake is refused", name)
		}
	}
}

// verdicts are what became of the questions of one tick, with the longest wait that any was told.
type verdicts struct{ admitted, noHandshake, wait int }

// ask plays one tick, in which questions come on new QUIC connections to loops with the given lag. It needs a simulated clock.
func (r *rig) ask(questions int, waited, lag time.Duration) (v verdicts) {
	for range questions {
		time.Sleep(tick / time.Duration(questions))
		paid, wait, ok := r.Handshake(carrier, refusal.Unstated, waited)
		if !ok {
			v.noHandshake++
		} else if wait, ok = r.Admit(carrier, refusal.Unstated, paid); ok {
			v.admitted++
		}
		v.wait = max(v.wait, wait)
	}
	r.Lag = func() time.Duration { return lag }
	r.run(1, 0, 0)
	return v
}

func TestLoopsThatGoOnLaggingRefuseHandshakesAndThenTellPhonesToGiveUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig()
		for range standing {
			r.ask(0, 0, 2*newTarget)
		}
		for age := range 2 * lastsAfter {
			want := briefWait
			if age >= lastsAfter {
				want = refusal.MaxWait
			}
			if v := r.ask(200, 0, 2*newTarget); v.admitted == 0 || v.wait != want || (v.noHandshake > 0) != (age >= floodsAfter) {
				t.Fatalf("after %d ticks: %+v", age, v)
			}
		}
		for range calm/2 + 1 {
			r.ask(0, 0, 0)
		}
		if _, wait := r.handshakes(); wait > 0 {
			t.Error("the loops keep up, and handshakes are still refused")
		}
	})
}

// A refused handshake may be that of a resume, so it can cost an answer, as the word to give up does.
func TestStallsAndShortBurstsCostNoAnswer(t *testing.T) {
	const usual = 40
	for name, c := range map[string]struct {
		questions   int
		lag, length time.Duration // in every 20 s
		floods      bool
	}{
		"a machine that is always late":  {usual, newTarget * 3 / 4, 20 * time.Second, false},
		"a host that steals time":        {usual, 3 * newTarget, 4 * time.Second, false},
		"a short burst":                  {10 * usual, 2 * newTarget, 4 * time.Second, false},
		"a burst that is nearly lasting": {10 * usual, 2 * newTarget, 8 * time.Second, true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				r := newRig()
				for at := time.Duration(0); at < 2*time.Minute; at += tick {
					questions, lag := usual, time.Duration(0)
					if at%(20*time.Second) >= 20*time.Second-c.length {
						questions, lag = c.questions, c.lag
					}
					if v := r.ask(questions, lag, lag); v.wait > briefWait || v.noHandshake > 0 && !c.floods || !r.Continue() {
						t.Fatalf("at %v: %+v", at, v)
					}
				}
			})
		})
	}
}

func TestAPhoneThatHearsFromALaggingLoopCostsNoHandshakeOverTCP(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lag, trip = 80 * time.Millisecond, 60 * time.Millisecond
		r := newRig()
		r.ask(0, 0, lag)
		came := time.Now()
		stays := func() time.Duration { return time.Since(came) }
		leaves := func() time.Duration {
			if stays() > lag+trip {
				return -1
			}
			return stays()
		}
		for range 100 {
			if _, ok := r.Connection(leaves, nil); ok {
				t.Fatal("a handshake is made for a phone that is about to leave")
			}
		}
		if _, ok := r.Connection(stays, nil); !ok || stays() > lag+leavingTime {
			t.Errorf("a phone with only TCP, behind those: admitted %v, after %v", ok, stays())
		}
		for range window {
			r.ask(0, 0, 0)
		}
		came = time.Now()
		if _, ok := r.Connection(stays, nil); !ok || stays() > 0 {
			t.Errorf("once the loops have caught up: admitted %v, after %v", ok, stays())
		}
	})
}

func TestLoopsThatAreFarBehindLeaveNewTCPConnectionsToTheKernel(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig()
		accept := func() time.Duration {
			began := time.Now()
			for range 100 {
				r.Connection(after(-1), nil)
			}
			return time.Since(began)
		}
		if r.ask(0, 0, 2*time.Second); accept() < time.Second {
			t.Error("over 100 connections a second are accepted")
		}
		for range 2 * time.Second / tick {
			r.ask(0, 0, 0)
		}
		if took := accept(); took > 0 {
			t.Errorf("2 s after the loops caught up, 100 connections take %v", took)
		}
	})
}
