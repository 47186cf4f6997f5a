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
	"larchmere.example/blindlot/internal/testkit/known"
	"larchmere.example/blindlot/internal/wire/refusal"
)

// A rig is a relay's Gate, whose ticks and measures the test gives.
type rig struct {
	*Gate
	further, lag, turn time.Duration
	gateways           float64
}

func newRig() *rig {
	r := new(rig)
	r.Gate = New(serve.NewEnv("test"), func() time.Duration { return r.further })
	r.Path = func() (time.Duration, float64) { return r.lag, r.gateways }
	r.shares.hash = func(source netip.Addr) uint64 { return uint64(crc32.ChecksumIEEE(source.AsSlice())) } // the same in every run
	return r
}

// simulate gives test a rig on a simulated clock.
func simulate(t *testing.T, test func(*testing.T, *rig)) {
	synctest.Test(t, func(t *testing.T) { test(t, newRig()) })
}

// run steps the ticks of some time, in which nothing is asked.
func (r *rig) run(length, turn, further time.Duration) {
	r.further = further
	for range length / Tick {
		r.step(Reading{Turn: turn})
	}
}

// verdicts are what became of some questions, with the longest wait that any was told.
type verdicts struct{ admitted, noHandshake, wait int }

// ask plays one tick, in which questions come on new QUIC connections to loops with the given lag.
func (r *rig) ask(questions int, p refusal.Priority, lag time.Duration) (v verdicts) {
	for range questions {
		time.Sleep(Tick / time.Duration(questions))
		paid, wait, ok := r.Handshake(carrier, p, lag)
		if !ok {
			v.noHandshake++
		} else if wait, ok = r.Admit(carrier, p, paid); ok {
			v.admitted, wait = v.admitted+1, 0
		}
		v.wait = max(v.wait, wait)
	}
	r.lag = lag
	r.step(Reading{Turn: r.turn})
	return v
}

// An incurableLag is over the shortest that a relay aims at.
const floodLag, incurableLag = 200 * time.Millisecond, 8 * time.Millisecond

// flood has new questions swamp the relay until its book has closed.
func (r *rig) flood() {
	for range 2 * longestBurst / Tick {
		r.ask(200, refusal.New, floodLag)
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

func after(d time.Duration) func() time.Duration { return func() time.Duration { return d } }

func stating(p refusal.Priority) func() (netip.Addr, refusal.Priority) {
	return func() (netip.Addr, refusal.Priority) { return carrier, p }
}

func TestEachKindOfLoadLowersTheRateUntilItEnds(t *testing.T) {
	for name, overload := range map[string]func(*rig) Reading{
		"busy processors":    func(*rig) Reading { return Reading{Busy: 1} },
		"slow turns":         func(*rig) Reading { return Reading{Turn: time.Second} },
		"lagging loops":      func(r *rig) Reading { r.lag = floodLag; return Reading{} },
		"busy gateways":      func(r *rig) Reading { r.gateways = 2; return Reading{} },
		"a queue further on": func(r *rig) Reading { r.further = time.Second; return Reading{} },
	} {
		simulate(t, func(t *testing.T, r *rig) {
			for range 8 {
				r.step(overload(r))
			}
			if refused := r.crowd(t); refused == 0 || refused == 200 {
				t.Errorf("with %s, %d were refused", name, refused)
			}
			r.lag, r.gateways = 0, 0
			if r.run(3*time.Second, 0, 0); r.crowd(t) > 0 {
				t.Errorf("3 s after %s, requests are refused", name)
			}
		})
	}
}

func TestAPauseOrAShortQueueIsNoReasonToRefuse(t *testing.T) {
	for name, play := range map[string]func(*rig){
		"a pause":       func(r *rig) { r.run(Tick, time.Minute, time.Minute) },
		"a short queue": func(r *rig) { r.run(time.Minute, longestTurn/2, longestTurn/2) },
		"a short lag":   func(r *rig) { r.lag = longestTurn * 3 / 4; r.run(time.Minute, 0, 0) },
		"an issuer that signs on all its processors": func(r *rig) {
			r.Path = nil
			for range 100 {
				r.step(Reading{Busy: 1})
			}
		},
	} {
		r := newRig()
		if play(r); r.crowd(t) > 0 {
			t.Errorf("after %s, requests are refused", name)
		}
	}
}

func TestALoadThatIsNotOfItsMakingLeavesALightOneAlone(t *testing.T) {
	simulate(t, func(t *testing.T, r *rig) {
		for range time.Minute / Tick {
			if v := r.ask(1, refusal.New, floodLag); v.admitted != 1 {
				t.Fatalf("%+v", v)
			}
		}
	})
}

func TestTheRateReturnsSoonAfterALongStall(t *testing.T) {
	simulate(t, func(t *testing.T, r *rig) {
		r.flood()
		for range 2 * time.Second / Tick {
			r.ask(50, refusal.New, 0)
		}
		if v := r.ask(50, refusal.New, 0); v.admitted != 50 {
			t.Errorf("2 s later: %+v", v)
		}
	})
}

func TestRefusalsBookPlacesForTenSecondsAndAreThenFinal(t *testing.T) {
	simulate(t, func(t *testing.T, r *rig) {
		var waits []int
		for len(waits) < int(2*longestBurst/Tick) {
			if v := r.ask(5, refusal.New, floodLag); v.noHandshake > 0 {
				waits = append(waits, v.wait)
			}
		}
		for i, wait := range waits {
			if final := time.Duration(i)*Tick >= longestBurst; final != (wait == refusal.MaxWait) || i == 0 && wait > 0 {
				t.Fatalf("in tick %d of the refusals, a wait of %d s", i, wait)
			}
		}
		if v := r.ask(50, refusal.Waiting, floodLag); v.admitted == 0 || v.wait > shortWait {
			t.Errorf("those that had their places: %+v", v)
		}
	})
}

func TestCopiesGiveWayFirstThenSpareCallsThenNewQuestions(t *testing.T) {
	order := []refusal.Priority{refusal.Early, refusal.Spare, refusal.New, refusal.Waiting}
	simulate(t, func(t *testing.T, r *rig) {
		r.run(time.Second, 0, 2*longestTurn)
		for i, p := range order {
			passed := 0
			for ok := true; ok; passed++ {
				_, _, ok = r.Handshake(carrier, p, 0)
			}
			if passed < 2 {
				t.Errorf("%q finds no room once %q have had theirs", p, order[:i])
			}
		}
		if _, _, ok := r.Handshake(carrier, refusal.Begun, 0); !ok {
			t.Error("begun work is refused")
		}
	})
}

// Refetches in a rollout can be most of a relay's work.
func TestSpareCallsAndCopiesNeverCloseTheBook(t *testing.T) {
	for _, p := range []refusal.Priority{refusal.Spare, refusal.Early} {
		simulate(t, func(t *testing.T, r *rig) {
			for range time.Minute / Tick {
				if _, ok := r.Admit(carrier, refusal.New, false); !ok || r.book.closed() {
					t.Fatalf("beside %q, a question is refused or would be for good", p)
				}
				r.ask(100, p, floodLag)
			}
		})
	}
}

func TestAQuestionThatWasLetInIsNotJudgedAgain(t *testing.T) {
	simulate(t, func(t *testing.T, r *rig) {
		r.flood()
		for range 100 {
			if v := r.ask(200, refusal.New, floodLag); v.admitted == 0 || v.admitted+v.noHandshake != 200 {
				t.Fatalf("%+v", v)
			}
			if _, ok := r.Step(carrier); !ok || !r.Continue() {
				t.Fatal("a later step is refused")
			}
		}
	})
}

// A refused handshake may be that of a resume, so it can cost an answer, as the word to give up does.
func TestStallsAndShortBurstsCostNoAnswer(t *testing.T) {
	const usual = 40
	for name, c := range map[string]struct {
		questions   int
		lag, length time.Duration // in every 20 s
	}{
		"a host that steals time":        {usual, 300 * time.Millisecond, 4 * time.Second},
		"a short burst":                  {10 * usual, floodLag, 4 * time.Second},
		"a burst that is nearly lasting": {10 * usual, floodLag, 8 * time.Second},
	} {
		simulate(t, func(t *testing.T, r *rig) {
			for at := time.Duration(0); at < 2*time.Minute; at += Tick {
				questions, lag := usual, time.Duration(0)
				if at%(20*time.Second) >= 20*time.Second-c.length {
					questions, lag = c.questions, c.lag
				}
				if v := r.ask(questions, refusal.Unstated, lag); v.wait > shortWait || v.noHandshake > 0 || !r.Continue() {
					t.Fatalf("%s, at %v: %+v", name, at, v)
				}
			}
		})
	}
}

// Neighbours on its cores give this relay a lag that it would not have alone, however few it admits.
func TestALagThatRefusingCannotCureCostsLittleOfTheRate(t *testing.T) {
	simulate(t, func(t *testing.T, r *rig) {
		const capacity = 50 // in a tick
		var queue, admitted int
		for at := time.Duration(0); at < time.Minute; at += Tick {
			v := r.ask(4*capacity, refusal.New, incurableLag+time.Duration(queue)*Tick/capacity)
			if queue = max(queue+v.admitted-capacity, 0); at >= 20*time.Second {
				admitted += v.admitted
			}
		}
		if share := float64(admitted) / float64(capacity*40*time.Second/Tick); share < 0.8 {
			t.Errorf("it admitted %.2f of its capacity", share)
		}
	})
}

func TestAFloodOfNewQuestionsKeepsOutNoResume(t *testing.T) {
	simulate(t, func(t *testing.T, r *rig) {
		for age := range 2 * longestBurst / Tick {
			r.ask(200, refusal.New, floodLag)
			for range 50 {
				paid, _, ok := r.Handshake(carrier, refusal.Begun, floodLag)
				if _, admitted := r.Admit(carrier, refusal.Begun, paid); !ok || !admitted {
					t.Fatalf("after %d ticks: handshake %v, view %v", age, ok, admitted)
				}
			}
			if _, ok := r.Connection(after(floodLag), stating(refusal.Begun)); !ok {
				t.Fatalf("after %d ticks, a resume over TCP is reset", age)
			}
		}
		if !r.book.closed() {
			t.Error("that was no flood")
		}
	})
}

func TestALateResumeIsTakenWhileItsPhoneStillWaitsForIt(t *testing.T) {
	simulate(t, func(t *testing.T, r *rig) {
		if _, ok := r.Connection(after(time.Minute), stating(refusal.Unstated)); !ok {
			t.Fatal("a server that was only paused must take what has waited")
		}
		r.flood()
		for waited, want := range map[time.Duration]bool{700 * time.Millisecond: true, 2 * time.Second: false} {
			if _, _, ok := r.Handshake(carrier, refusal.Begun, waited); ok != want {
				t.Errorf("after %v: admitted %v", waited, ok)
			}
		}
	})
}

// A handshake lets a caller hear how long to wait, or resume.
func TestARelayWhoseGatewaysAreFullMakesEveryHandshakeThatStatesNoPriority(t *testing.T) {
	simulate(t, func(t *testing.T, r *rig) {
		r.gateways = 2
		for range 2 * longestBurst / Tick {
			if v := r.ask(100, refusal.Unstated, 0); v.noHandshake > 0 {
				t.Fatalf("%+v", v)
			}
		}
		if v := r.ask(100, refusal.Unstated, 0); v.wait != refusal.MaxWait {
			t.Errorf("%+v", v)
		}
	})
}

// Browsers and earlier apps state no priority over TCP, so their resumes are refused as often as new questions.
func TestKnownIssueAFloodKeepsOutResumesThatStateNoPriority(t *testing.T) {
	refused := 0
	simulate(t, func(_ *testing.T, r *rig) {
		r.flood()
		for range 100 {
			if _, ok := r.Connection(after(floodLag+leavingTime), stating(refusal.Unstated)); !ok {
				refused++
			}
		}
	})
	known.Issue(t, refused > 0, "%d of 100 connections were reset", refused)
}

func TestAPhoneThatHearsFromALaggingLoopCostsNoHandshakeOverTCP(t *testing.T) {
	simulate(t, func(t *testing.T, r *rig) {
		const lag, trip = 80 * time.Millisecond, 60 * time.Millisecond
		r.lag = lag
		r.run(4*Tick, 0, 0)
		came := time.Now()
		stays := func() time.Duration { return time.Since(came) }
		leaves := func() time.Duration {
			if stays() > lag+trip {
				return -1
			}
			return stays()
		}
		if _, ok := r.Connection(leaves, stating(refusal.Unstated)); ok {
			t.Fatal("a handshake is made for a phone that is about to leave")
		}
		came = time.Now()
		if _, ok := r.Connection(stays, stating(refusal.Unstated)); !ok || stays() > lag+leavingTime {
			t.Errorf("a phone with only TCP: admitted %v, after %v", ok, stays())
		}
		r.lag = 0
		r.run(3*time.Second, 0, 0)
		came = time.Now()
		if _, ok := r.Connection(stays, stating(refusal.Unstated)); !ok || stays() > 0 {
			t.Errorf("once the loops have caught up: admitted %v, after %v", ok, stays())
		}
	})
}

func TestAStormOfTCPConnectionsGetsFewHandshakesFromItsFirstSecond(t *testing.T) {
	simulate(t, func(t *testing.T, r *rig) {
		r.lag = time.Second
		r.run(4*Tick, 0, 0)
		made := 0
		for began := time.Now(); time.Since(began) < time.Second; time.Sleep(time.Millisecond) {
			if _, ok := r.Connection(after(staleAfter), stating(refusal.Unstated)); ok {
				made++
			}
		}
		if made < leastRate || made > 3*leastRate {
			t.Errorf("%d handshakes in a second", made)
		}
	})
}

func TestLoopsThatAreFarBehindLeaveNewTCPConnectionsToTheKernel(t *testing.T) {
	simulate(t, func(t *testing.T, r *rig) {
		accept := func() time.Duration {
			began := time.Now()
			for range 100 {
				r.Connection(after(-1), stating(refusal.Unstated))
			}
			return time.Since(began)
		}
		r.lag = 2 * time.Second
		if r.run(2*Tick, 0, 0); accept() < time.Second {
			t.Error("over 100 connections a second are accepted")
		}
		r.lag = 0
		if r.run(time.Second, 0, 0); accept() > 0 {
			t.Error("the loops have caught up, and connections still wait")
		}
	})
}
