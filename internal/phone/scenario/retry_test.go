package scenario

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"larchmere.example/blindlot"
	"larchmere.example/blindlot/internal/phone/device"
	"larchmere.example/blindlot/internal/phone/draw"
	"larchmere.example/blindlot/internal/testkit/fabrictest"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/view/prover"
	"larchmere.example/blindlot/internal/wire/problem"
	"larchmere.example/blindlot/internal/wire/timing"
	"larchmere.example/blindlot/internal/wire/token"
)

// Each fault is not the seat's. It strikes a question that is already prepared, and must cost no redraw.
func TestFaultsOfThePathCostNoRedraw(t *testing.T) {
	atRelay := func(do func(*http.Request) (*http.Response, error)) func(*phone, *fabrictest.Fabric) {
		return func(p *phone, f *fabrictest.Fabric) {
			relay := p.relay()
			f.Intercept = func(req *http.Request) (*http.Response, error) {
				if req.URL.Host == relay {
					return do(req)
				}
				return nil, nil
			}
		}
	}
	atGateway := func(code problem.Code) func(*phone, *fabrictest.Fabric) {
		return func(p *phone, f *fabrictest.Fabric) {
			relay := p.relay()
			f.Gateway = func(r fabrictest.Request) error {
				if r.Relay == relay {
					return code
				}
				return nil
			}
		}
	}
	for name, tc := range map[string]struct {
		strike   func(*phone, *fabrictest.Fabric)
		limit    time.Duration
		attempts int
	}{
		"relay killed": {atRelay(func(*http.Request) (*http.Response, error) { return nil, errors.New("reset") }), 0, 1},
		"relay killed after a heartbeat": {atRelay(func(req *http.Request) (*http.Response, error) {
			fabrictest.Heartbeat(req)
			return nil, errors.New("reset")
		}), 0, 1},
		"relay paused": {atRelay(hang), 6 * time.Millisecond, 1},
		"relay paused after a heartbeat": {atRelay(func(req *http.Request) (*http.Response, error) {
			fabrictest.Heartbeat(req)
			return hang(req)
		}), 301 * time.Millisecond, 1},
		"relay without a gateway": {atRelay(func(*http.Request) (*http.Response, error) {
			return fabrictest.Problem(problem.Unavailable), nil
		}), 0, 1},
		"zone cut off from the ledger": {atGateway(problem.LedgerUnavailable), 0, 1},
		"zone cut off from the seat":   {atGateway(problem.SeatUnavailable), 0, 1},
		"new key":                      {func(_ *phone, f *fabrictest.Fabric) { f.Rekey() }, gatewayHold, 2},
		"all ledger replicas down": {func(_ *phone, f *fabrictest.Fabric) {
			back := time.Now().Add(9 * time.Second)
			f.Gateway = func(r fabrictest.Request) error {
				if r.Sealed && time.Now().Before(back) {
					return problem.LedgerUnavailable
				}
				return nil
			}
		}, 13 * time.Second, 1},
		"no signal for a while": {func(_ *phone, f *fabrictest.Fabric) {
			back := time.Now().Add(15 * time.Second)
			f.Intercept = func(*http.Request) (*http.Response, error) {
				if time.Now().Before(back) {
					return nil, errors.New("no route")
				}
				return nil, nil
			}
		}, 21 * time.Second, 1},
		"slow inference": {func(_ *phone, f *fabrictest.Fabric) {
			f.Engine = func(ctx context.Context, q *fabrictest.Question, write fabrictest.Writer) error {
				time.Sleep(25 * time.Second)
				return fabrictest.Echo(ctx, q, write)
			}
		}, 25 * time.Second, 1},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
				p.answer("before")
				p.prepare()
				time.Sleep(time.Second)
				tc.strike(p, f)
				within(t, tc.limit+gatewayHold, func() {
					if a := p.answer("during"); a.Attempts != tc.attempts {
						t.Errorf("made %d attempts, want %d", a.Attempts, tc.attempts)
					}
				})
				p.wantRedraws(0)
				if f.Spent() != 2 {
					t.Errorf("two answers spent %d tokens", f.Spent())
				}
			})
		})
	}
}

func TestSlowLinkIsNotSilence(t *testing.T) {
	simulate(t, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		p.prepare()
		// 400 KB take 8 s to go up, and everything else queues behind them.
		free := time.Now().Add(8 * time.Second)
		f.Intercept = func(req *http.Request) (*http.Response, error) {
			time.Sleep(time.Until(free))
			return nil, nil
		}
		if a := p.answer(strings.Repeat("q", 400_000)); a.Attempts != 1 {
			t.Fatalf("made %d attempts", a.Attempts)
		}
	})
}

func TestStaleRelayIsLeftAndStaleLogIsBorne(t *testing.T) {
	simulate(t, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		p.answer("before")
		frozen, old, logDown := p.relay(), f.Log.View(f.Log.Size(), 1, time.Now()), false
		f.SetSeats(manifest.Out, 1, 2, 3)
		f.Views = func(relay string, size uint64) ([]byte, int) {
			switch {
			case logDown:
				return prover.Marshal(f.Log.View(size, 1, time.Now().Add(-time.Minute))), 60
			case relay == frozen:
				return prover.Marshal(old), 6
			default:
				return nil, 0
			}
		}
		p.emptyBudget() // so that it does not draw ahead
		for _, logDown = range []bool{false, true} {
			time.Sleep(6 * time.Second)
			within(t, 0, func() {
				if a := p.answer("during"); a.LiveSeats != 17 || p.relay() == frozen {
					t.Fatalf("drew from %d seats, through %s", a.LiveSeats, p.relay())
				}
			})
		}
	})
}

func TestFaultsOfTheSeatCostOneRedraw(t *testing.T) {
	refuse := func(code problem.Code) func(*fabrictest.Fabric, uint32) {
		return func(f *fabrictest.Fabric, seat uint32) {
			f.Gateway = func(r fabrictest.Request) error {
				if r.Seat == seat {
					return code
				}
				return nil
			}
		}
	}
	for name, tc := range map[string]struct {
		strike func(*fabrictest.Fabric, uint32)
		limit  time.Duration
	}{
		"dead": {refuse(problem.SeatUnavailable), 0},
		"busy": {refuse(problem.Busy), 0},
		"silent, then taken out": {func(f *fabrictest.Fabric, seat uint32) {
			f.SetSeats(manifest.Out, seat)
			f.Gateway = func(r fabrictest.Request) error {
				if r.Seat == seat {
					time.Sleep(40 * time.Second)
					return problem.SeatUnavailable
				}
				return nil
			}
		}, timing.ReaderWait}, // The silent gateway may have spent the token, so the node may hold an answer.
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
				p.prepare()
				tc.strike(f, p.state().Draws.Held.Seat)
				within(t, tc.limit, func() {
					if a := p.answer("q"); a.Attempts != 2 || a.Draws != 2 {
						t.Errorf("%+v", a.Details)
					}
				})
				p.wantRedraws(1)
			})
		})
	}
}

func TestAQuestionThatBreaksEnginesCostsLittle(t *testing.T) {
	for name, tc := range map[string]struct {
		status, tokens int
	}{"the node says so": {http.StatusInternalServerError, 2}, "it only cuts the answer": {0, 4}} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
				p.opts.MaxAttempts = 0
				p.restart()
				f.Engine = func(_ context.Context, q *fabrictest.Question, _ fabrictest.Writer) error {
					if q.Reply.Status = tc.status; tc.status == 0 {
						return errors.New("cut")
					}
					return nil
				}
				if p.fail("q", blindlot.Unavailable); f.Spent() != tc.tokens {
					t.Errorf("spent %d tokens", f.Spent())
				}
			})
		})
	}
}

func TestTheLastRedrawLeavesASeatWhoseEngineFails(t *testing.T) {
	simulate(t, func(_ *testing.T, p *phone, f *fabrictest.Fabric) {
		p.opts.MaxAttempts = 0
		p.restart()
		p.change(func(st *device.State) { st.Draws.Budget = draw.Unit })
		p.prepare()
		sick := p.state().Draws.Held.Seat
		f.Engine = func(ctx context.Context, q *fabrictest.Question, write fabrictest.Writer) error {
			if q.Seat != sick {
				return fabrictest.Echo(ctx, q, write)
			}
			q.Reply.Status = http.StatusInternalServerError
			return nil
		}
		p.answer("q")
		p.wantRedraws(1)
	})
}

func TestAQuestionThatBreaksEveryEngineLeavesARedrawHoweverOftenItIsAsked(t *testing.T) {
	simulate(t, func(_ *testing.T, p *phone, f *fabrictest.Fabric) {
		p.opts.MaxAttempts = 0
		p.restart()
		f.Engine = func(_ context.Context, q *fabrictest.Question, _ fabrictest.Writer) error {
			q.Reply.Status = http.StatusInternalServerError
			return nil
		}
		for range 6 {
			p.fail("q", blindlot.Unavailable)
		}
		p.wantRedraws(3)
	})
}

func TestEmptyBudgetKeepsTryingItsSeat(t *testing.T) {
	simulate(t, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		p.emptyBudget()
		p.prepare()
		seat, back := p.state().Draws.Held.Seat, time.Now().Add(20*time.Second)
		f.SetSeats(manifest.Out, seat)
		f.Gateway = func(r fabrictest.Request) error {
			if r.Seat != seat {
				t.Errorf("asked for seat %d", r.Seat)
			}
			if time.Now().Before(back) {
				return problem.SeatUnavailable
			}
			return nil
		}
		time.AfterFunc(time.Until(back), func() { f.SetSeats(manifest.Live, seat) })
		if a := p.answer("q"); a.Attempts != 1 {
			t.Errorf("%+v", a.Details)
		}
	})
}

func TestTokens(t *testing.T) {
	t.Run("a wallet from a backup fails no question", func(t *testing.T) {
		simulate(t, func(_ *testing.T, p *phone, _ *fabrictest.Fabric) {
			p.answer("first")
			backup := p.state().Wallet
			for i := range backup.Tokens {
				p.answer(fmt.Sprint(i))
			}
			p.Close()
			device.Update(context.Background(), p.opts.Storage, func(st *device.State) error { st.Wallet = backup; return nil })
			p.opts.MaxAttempts = 0
			p.restart()
			for range 3 * len(backup.Tokens) {
				p.answer("restored")
				time.Sleep(time.Second)
			}
			p.wantRedraws(0)
		})
	})
	t.Run("one that left serves no other question", func(t *testing.T) {
		simulate(t, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
			f.Gateway = func(r fabrictest.Request) error {
				if r.Sealed {
					return problem.LedgerUnavailable
				}
				return nil
			}
			p.fail("q", blindlot.Unavailable)
			f.Gateway = nil
			p.answer("q")
			if len(p.seals) != 2 || p.seals[0].TokenDigest == p.seals[1].TokenDigest {
				t.Fatal("want one unspent token for the first call, and another for the second")
			}
		})
	})
	for name, tc := range map[string]struct {
		issuer func(req *http.Request, first bool) (*http.Response, error)
		want   blindlot.Code
	}{
		"one issuer is paused": {func(req *http.Request, first bool) (*http.Response, error) {
			if first {
				return hang(req)
			}
			return nil, nil
		}, ""},
		"quota is used up": {func(*http.Request, bool) (*http.Response, error) {
			return fabrictest.Problem(problem.QuotaExceeded), nil
		}, blindlot.QuotaExceeded},
		"account is barred": {func(*http.Request, bool) (*http.Response, error) {
			return fabrictest.Problem(problem.Forbidden), nil
		}, blindlot.Barred},
		"account is refused": {func(req *http.Request, _ bool) (*http.Response, error) {
			req.Header.Del("Authorization")
			return nil, nil
		}, blindlot.Unauthorized},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
				first := make(chan bool, 1)
				first <- true
				close(first)
				f.Intercept = func(req *http.Request) (*http.Response, error) {
					if req.URL.Path == token.RequestPath {
						return tc.issuer(req, <-first)
					}
					return nil, nil
				}
				for i := range 12 { // more than would raise the alarm
					within(t, time.Second, func() {
						if _, err := p.ask(fmt.Sprint(i)); blindlot.CodeOf(err) != tc.want {
							t.Fatalf("question %d: %v", i, err)
						}
					})
				}
			})
		})
	}
}

func TestLiveSeatsIsTheCountAtTheLastDraw(t *testing.T) {
	simulate(t, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		want := func(question string, live int) {
			t.Helper()
			if err := p.Refresh(t.Context()); err != nil {
				t.Fatal(err)
			}
			if a := p.answer(question); a.LiveSeats != live || a.Checkpoint.Size != f.Log.Size() {
				t.Errorf("%s: drawn from %d seats, want %d; sealed under size %d of %d", question, a.LiveSeats, live, a.Checkpoint.Size, f.Log.Size())
			}
		}
		p.prepare()
		f.SetSeats(manifest.Draining, p.state().Draws.Held.Seat)
		want("prepared before its seat drained", 20)
		want("drawn now", 19)
		p.prepare()
		f.SetSeats(manifest.Out, p.state().Draws.Held.Seat)
		want("moved", 18)
	})
}

// A seat whose host is starved drops out of the gateways' reach again and again, each time for half a second.
func TestASlowSeatLeavesADeviceRedrawsForADeadOne(t *testing.T) {
	simulate(t, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		p.answer("first")
		for i := range 10 {
			var slow atomic.Pointer[fabrictest.Request]
			back := time.Now().Add(500 * time.Millisecond)
			f.Gateway = func(r fabrictest.Request) error {
				if slow.CompareAndSwap(nil, &r); r.Seat == slow.Load().Seat && time.Now().Before(back) {
					return problem.SeatUnavailable
				}
				return nil
			}
			within(t, time.Second, func() { p.answer(fmt.Sprint("question ", i)) })
			time.Sleep(time.Second)
		}
		p.wantRedraws(2)
	})
}
