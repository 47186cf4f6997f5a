package scenario

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"larchmere.example/blindlot"
	"larchmere.example/blindlot/internal/base/sleep"
	"larchmere.example/blindlot/internal/phone/client"
	"larchmere.example/blindlot/internal/phone/draw"
	"larchmere.example/blindlot/internal/testkit/fabrictest"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/wire/outer"
	"larchmere.example/blindlot/internal/wire/problem"
	"larchmere.example/blindlot/internal/wire/refusal"
	"larchmere.example/blindlot/internal/wire/token"
)

func overloaded(seconds int) *http.Response {
	resp := fabrictest.Problem(problem.Overloaded)
	resp.Header.Set("Retry-After", strconv.Itoa(seconds))
	resp.Header.Set(outer.TokenField, outer.Unspent)
	return resp
}

// refuse makes the servers turn away the requests that chosen picks.
func refuse(f *fabrictest.Fabric, seconds int, chosen func(*http.Request) bool) {
	f.Intercept = func(req *http.Request) (*http.Response, error) {
		if chosen(req) {
			return overloaded(seconds), nil
		}
		return nil, nil
	}
}

// longWait is a Retry-After, in seconds, that outlasts a question.
const longWait = 31

func anyRequest(*http.Request) bool { return true }

func TestLastingOverloadFailsAtOnceAndRaisesNoAlarm(t *testing.T) {
	simulate(t, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		refuse(f, longWait, anyRequest)
		for i := range 3 * draw.AlarmRun {
			within(t, 0, func() { p.fail(fmt.Sprint("question ", i), blindlot.Busy) })
			if n := len(p.paths()); n > 2 {
				t.Fatalf("question %d made %d requests", i, n)
			}
			time.Sleep(10 * time.Second)
		}
		if len(p.draws) > 0 || p.state().Draws.Alarm.Raised() {
			t.Fatalf("%d draws, and the alarm is %+v", len(p.draws), p.state().Draws.Alarm)
		}
		f.Intercept = nil
		within(t, 0, func() { p.answer("after") })
	})
}

func TestBriefOverloadIsWaitedOut(t *testing.T) {
	simulate(t, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		end := time.Now().Add(5 * time.Second)
		refuse(f, 4, func(*http.Request) bool { return time.Now().Before(end) })
		var asking sync.WaitGroup
		for i := range 20 {
			asking.Go(func() {
				if a, err := p.ask(fmt.Sprint("question ", i)); err != nil || a.Attempts != 1 {
					t.Errorf("question %d: %+v, %v", i, a, err)
				}
			})
		}
		time.Sleep(time.Until(end) - 1)
		if n := len(p.paths()); n > 5 {
			t.Errorf("20 questions made %d requests of overloaded relays", n)
		}
		asking.Wait()
	})
}

func TestOneRelayCannotKeepAPhoneAway(t *testing.T) {
	simulate(t, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		p.answer("first")
		liar := p.relay()
		refuse(f, 1<<30, func(req *http.Request) bool { return req.URL.Host == liar })
		time.Sleep(time.Minute)
		within(t, 0, func() { p.answer("second") })
	})
}

func TestOneRelayCannotReviveAnOldOverload(t *testing.T) {
	simulate(t, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		p.answer("first")
		liar := p.relay()
		p.opts.Transport = connectedTo{f, liar}
		p.restart()
		refuse(f, longWait, anyRequest)
		if err := p.Refresh(t.Context()); !errors.Is(err, blindlot.Busy) {
			t.Fatal(err)
		}
		refuse(f, 1<<30, func(req *http.Request) bool { return req.URL.Host == liar })
		time.Sleep(time.Minute)
		if err := p.Refresh(t.Context()); err != nil {
			t.Fatal(err)
		}
	})
}

func TestOneRelayCannotFailARefresh(t *testing.T) {
	simulate(t, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		p.answer("first")
		full := p.relay()
		refuse(f, 4, func(req *http.Request) bool { return req.URL.Host == full })
		if err := p.Refresh(t.Context()); err != nil {
			t.Fatal(err)
		}
	})
}

// Servers that have seen the seat get nothing by blaming their load.
func TestOverloadAfterTheDrawIsAFailureLikeAnyOther(t *testing.T) {
	simulate(t, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		p.answer("first")
		refuse(f, longWait, func(req *http.Request) bool { return req.Method == http.MethodPost })
		began := time.Now()
		p.fail("again and again", blindlot.Busy)
		if took := time.Since(began); took < 25*time.Second {
			t.Errorf("the servers ended a question after %v", took)
		}
		p.fail("again and again", blindlot.Busy)
		if n := p.freeDraws() + p.count(client.Paid); n != 2 {
			t.Errorf("two questions made %d draws", n)
		}
		for i := 2; i < draw.AlarmRun; i++ {
			p.fail(fmt.Sprint("question ", i), blindlot.Busy)
		}
		if err := p.fail("the last straw", blindlot.SteeringSuspected); !errors.Is(err, blindlot.Busy) {
			t.Errorf("the error has lost the servers' reason: %v", err)
		}

		refuse(f, longWait, anyRequest)
		time.Sleep(time.Minute)
		p.fail("refused before its draw", blindlot.SteeringSuspected)
	})
}

func TestAnOutageIsNotAskedOfEveryRelay(t *testing.T) {
	simulate(t, func(t *testing.T, _ *phone, f *fabrictest.Fabric) {
		for i := range 60 {
			f.Root.Relays = append(f.Root.Relays, fmt.Sprintf("https://more%d.invalid", i))
		}
		p := newPhone(t, f, blindlot.MemoryStorage())
		p.answer("first")
		p.paths()
		end := time.Now().Add(5 * time.Second)
		f.Intercept = func(req *http.Request) (*http.Response, error) {
			if req.Method == http.MethodPost && time.Now().Before(end) {
				return fabrictest.Problem(problem.Unavailable), nil
			}
			return nil, nil
		}
		p.answer("second")
		if n := len(p.paths()); n > 45 {
			t.Errorf("one question made %d requests", n)
		}
	})
}

func TestADevicePacesTheRetriesOfAllItsQuestions(t *testing.T) {
	simulate(t, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		const questions = 150
		p.answer("first")
		p.emptyBudget()
		var bundles atomic.Int64
		end := time.Now().Add(15 * time.Second)
		f.Gateway = func(fabrictest.Request) error {
			if time.Now().Before(end) {
				bundles.Add(1)
				return problem.SeatUnavailable
			}
			return nil
		}
		var asking sync.WaitGroup
		for i := range questions {
			asking.Go(func() {
				if _, err := p.ask(fmt.Sprint("question ", i)); err != nil {
					t.Errorf("question %d: %v", i, err)
				}
			})
		}
		asking.Wait()
		// Each has a try and two retries of its own. The device has 32 more at once, and 4 a second.
		if n := bundles.Load(); n > 3*questions+32+4*15+20 {
			t.Errorf("%d questions made %d requests that failed", questions, n)
		}
	})
}

func TestAShardThatIsDownGetsAnotherToken(t *testing.T) {
	for shards, wantTokens := range map[int]int{1: 1, 2: 2} {
		t.Run(fmt.Sprint(shards, " shards"), func(t *testing.T) {
			simulate(t, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
				f.AddShard()
				f.Log.Update(func(m *manifest.Manifest) { m.Ledger[0].Shards = []uint16{0, 1}[:shards] })
				var refused atomic.Bool
				f.Gateway = func(r fabrictest.Request) error {
					if r.Sealed && !refused.Swap(true) {
						return problem.LedgerUnavailable
					}
					return nil
				}
				p.answer("question")
				tokens := map[[32]byte]bool{p.seals[0].TokenDigest: true, p.seals[len(p.seals)-1].TokenDigest: true}
				if len(tokens) != wantTokens {
					t.Errorf("two messages had %d tokens, want %d", len(tokens), wantTokens)
				}
			})
		})
	}
}

// A refusal that no attempt met is not about the token. Heeding it would let a gateway drain a wallet unnoticed.
func TestATokenThatWasNeverSentIsNotGivenUp(t *testing.T) {
	simulate(t, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		f.AddShard()
		f.Log.Update(func(m *manifest.Manifest) { m.Ledger[0].Shards = []uint16{0, 1} })
		p.answer("first")
		before := len(p.state().Wallet.Tokens)
		f.Gateway = func(fabrictest.Request) error { return problem.LedgerUnavailable }
		p.fail("second", blindlot.Unavailable)
		if after := len(p.state().Wallet.Tokens); len(p.seals) != 1 || after != before {
			t.Errorf("after %d more attempts, %d of %d tokens are left", len(p.seals)-1, after, before)
		}
	})
}

func TestARefillThatCanWaitGivesWay(t *testing.T) {
	simulate(t, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		refuse(f, longWait, anyRequest)
		p.fail("question", blindlot.Busy)
		f.Intercept = nil
		time.Sleep(4 * time.Second)
		if err := p.Refill(t.Context()); !errors.Is(err, blindlot.Busy) {
			t.Fatalf("just after overload: %v", err)
		}
		time.Sleep(time.Minute)
		if err := p.Refill(t.Context()); err != nil {
			t.Fatal(err)
		}
	})
}

// A device that asks for many users must not wait longer for admission than each would on a phone of their own.
func TestARefusalDoesNotSpeakForLaterQuestions(t *testing.T) {
	simulate(t, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		refuse(f, longWait, anyRequest)
		p.fail("first", blindlot.Busy)
		p.paths()
		p.fail("at the same moment", blindlot.Busy)
		time.Sleep(time.Second / 4)
		p.fail("a little later", blindlot.Busy)
		if n := len(p.paths()); n != 1 {
			t.Errorf("they made %d requests, want one for the later", n)
		}
		f.Intercept = nil
		time.Sleep(time.Second / 4)
		within(t, 0, func() { p.answer("once there is room") })
	})
}

func TestEachDrawIsAdmittedWhileRelaysAreStrained(t *testing.T) {
	simulate(t, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		var refused atomic.Bool
		refuse(f, 1, func(*http.Request) bool { return !refused.Swap(true) })
		p.answer("first")
		refuse(f, longWait, anyRequest)
		p.prepare()
		p.fail("second", blindlot.Busy)
		time.Sleep(25 * time.Second)
		p.restart()
		p.fail("not drawn ahead, though the client is new", blindlot.Busy)
		if len(p.draws) != 1 || p.state().Draws.Held != nil {
			t.Fatal("the phone drew from the manifest that it had")
		}
	})
}

func TestAPhonesOwnRefillWaitsOutOverload(t *testing.T) {
	simulate(t, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		var refused atomic.Bool
		p.answer("first")
		refuse(f, 1, func(*http.Request) bool { return !refused.Swap(true) })
		for len(p.state().Wallet.Tokens) > 1 {
			p.answer(fmt.Sprint(len(p.seals)))
		}
		p.paths()
		time.Sleep(25 * time.Second)
		if slices.Contains(p.paths(), token.RequestPath) {
			t.Fatal("it went to the issuer during the overload")
		}
		time.Sleep(5 * time.Minute)
		if n := len(p.state().Wallet.Tokens); n <= 1 {
			t.Fatalf("the wallet has %d tokens after the overload", n)
		}
	})
}

// Any server in front of a relay may say it, with no problem document.
func TestRetryAfterIsObeyedWhoeverSendsIt(t *testing.T) {
	for name, tc := range map[string]struct {
		status int
		value  func() string
		only   string
	}{
		"429":           {http.StatusTooManyRequests, func() string { return "20" }, ""},
		"503":           {http.StatusServiceUnavailable, func() string { return "20" }, ""},
		"a date":        {http.StatusServiceUnavailable, func() string { return time.Now().Add(20 * time.Second).UTC().Format(http.TimeFormat) }, ""},
		"of a question": {http.StatusTooManyRequests, func() string { return "20" }, outer.Path},
		"of an issuer":  {http.StatusTooManyRequests, func() string { return "20" }, token.RequestPath},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
				var refusals atomic.Int32
				back := time.Now().Add(19 * time.Second)
				f.Intercept = func(req *http.Request) (*http.Response, error) {
					if time.Now().After(back) || tc.only != "" && req.URL.Path != tc.only {
						return nil, nil
					}
					refusals.Add(1)
					resp := fabrictest.Reply(tc.status, "text/html", []byte("<h1>Slow down"))
					resp.Header.Set("Retry-After", tc.value())
					return resp, nil
				}
				p.answer("q")
				if n := refusals.Load(); n != 2 {
					t.Errorf("%d requests were refused", n)
				}
			})
		})
	}
}

// Relays that have no room may drop what they cannot even refuse.
func TestSilenceAfterARefusalIsNotTakenForALossOfSignal(t *testing.T) {
	for name, c := range map[string]struct {
		then transportFunc
		want blindlot.Code
	}{
		"connections time out": {func(*http.Request) (*http.Response, error) { return nil, os.ErrDeadlineExceeded }, blindlot.Busy},
		"nothing comes back":   {hang, blindlot.Busy},
		"the signal is lost":   {func(*http.Request) (*http.Response, error) { return nil, errNoRoute }, blindlot.Offline},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
				var refused atomic.Bool
				f.Intercept = func(req *http.Request) (*http.Response, error) {
					if !refused.Swap(true) {
						return overloaded(1), nil
					}
					return c.then(req)
				}
				if p.fail("question", c.want); len(p.draws) > 0 {
					t.Errorf("it made %d draws", len(p.draws))
				}
			})
		})
	}
}

func TestAFleetThatIsTooFullToRefuseIsNotTakenForALossOfSignal(t *testing.T) {
	failWith := func(err error) transportFunc {
		return func(*http.Request) (*http.Response, error) { return nil, err }
	}
	for name, c := range map[string]struct {
		network transportFunc
		want    blindlot.Code
	}{
		"nothing comes back":     {hang, blindlot.Unavailable},
		"connections time out":   {failWith(&net.OpError{Op: "dial", Err: syscall.ETIMEDOUT}), blindlot.Unavailable},
		"connections are closed": {failWith(io.EOF), blindlot.Unavailable},
		"requests are reset":     {failWith(&net.OpError{Op: "read", Err: syscall.ECONNRESET}), blindlot.Unavailable},
		"there is no route":      {failWith(errNoRoute), blindlot.Offline},
		"no name can be found":   {failWith(&net.DNSError{IsTimeout: true}), blindlot.Offline},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
				p.answer("before")
				f.Intercept = c.network
				for i := range 2 * draw.AlarmRun { // None of them raises the steering alarm.
					p.fail(fmt.Sprint(i), c.want)
				}
			})
		})
	}
}

func TestAQuestionThatRunsOutOfTimeInAQueueAfterARefusalEndsInBusy(t *testing.T) {
	for refusals, want := range []blindlot.Code{blindlot.Unavailable, blindlot.Busy} {
		t.Run(string(want), func(t *testing.T) {
			simulate(t, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
				var messages atomic.Int32
				f.Gateway = func(r fabrictest.Request) error {
					if r.Sealed && int(messages.Add(1)) <= refusals {
						return problem.Busy
					}
					return nil
				}
				f.Engine = func(ctx context.Context, _ *fabrictest.Question, _ fabrictest.Writer) error {
					return sleep.For(ctx, time.Hour)
				}
				p.fail("question", want)
			})
		})
	}
}

func TestAFullRelayThatRefusesAnEarlyCopyGetsNoMoreOfThem(t *testing.T) {
	simulate(t, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		preparedOverLink(p, f)
		var early, others atomic.Int32
		overLink(f, func(req *http.Request) (*http.Response, error) {
			if req.Header.Get(refusal.PriorityField) == refusal.Early.String() {
				early.Add(1)
				return overloaded(longWait), nil
			}
			others.Add(1)
			return nil, sleep.For(req.Context(), 3*linkTrip)
		})
		p.answer("prepared")
		if early.Load() != 1 || others.Load() != 1 {
			t.Errorf("it sent %d early copies and %d other requests", early.Load(), others.Load())
		}
		p.NetworkChanged() // It forgets the slow trips, which would also have kept it from copying.
		overLink(f, func(req *http.Request) (*http.Response, error) {
			if req.Header.Get(refusal.PriorityField) == refusal.Early.String() {
				early.Add(1)
			}
			return nil, sleep.For(req.Context(), 3*linkTrip)
		})
		if p.answer("the next"); early.Load() != 1 || !p.state().Overloaded.IsZero() {
			t.Errorf("it sent %d early copies, and met overload at %v", early.Load(), p.state().Overloaded)
		}
	})
}
