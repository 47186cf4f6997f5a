package scenario

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"larchmere.example/blindlot"
	"larchmere.example/blindlot/internal/base/sleep"
	"larchmere.example/blindlot/internal/testkit/fabrictest"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/view/prover"
)

const staleRelay = "relay0.invalid"

// revokeUnseen revokes the release, whose nodes run on. staleRelay keeps the view from before, and gives that time as its Date.
// others is the fate of each request to another relay.
func revokeUnseen(p *phone, f *fabrictest.Fabric, others func(*http.Request) error) {
	p.opts.Transport = connectedTo{f, staleRelay}
	p.restart()
	p.answer("before")
	then := time.Now()
	old, revoked := f.Log.View(f.Log.Size(), 1, then), f.Release.Measurement()
	next := f.NewRelease("fixed")
	m := f.Log.Manifest()
	m.Releases = []attest.Measurement{next.Measurement()}
	f.Approve(m)
	f.Log.Append(next, m)
	forge(f, func(q *attest.Quote) { q.Measurement, q.Checkpoint = revoked, old.Checkpoint })
	f.Views = func(relay string, _ uint64) ([]byte, int) {
		if relay == staleRelay {
			return prover.Marshal(old), 0
		}
		return nil, 0
	}
	f.Intercept = func(req *http.Request) (*http.Response, error) {
		if req.URL.Host != staleRelay {
			return nil, others(req)
		}
		resp, err := f.Serve(req)
		if err == nil {
			resp.Header.Set("Date", then.UTC().Format(http.TimeFormat))
		}
		return resp, err
	}
	time.Sleep(35 * time.Second)
}

func TestOnlyAnotherServersViewIsASecondOpinion(t *testing.T) {
	for name, c := range map[string]struct {
		others  func(*http.Request) error
		unheard bool
	}{
		"far":      {func(req *http.Request) error { return sleep.For(req.Context(), 400*time.Millisecond) }, false},
		"very far": {func(req *http.Request) error { return sleep.For(req.Context(), 3*time.Second) }, false},
		"silent":   {func(req *http.Request) error { return sleep.For(req.Context(), time.Hour) }, true},
		"dead":     {func(*http.Request) error { return syscall.ECONNREFUSED }, true},
	} {
		t.Run(name, func(t *testing.T) {
			simulateDefault(t, 20, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
				revokeUnseen(p, f, c.others)
				_ = p.Refresh(t.Context()) // It must teach the phone nothing about its clock.
				_, err := p.ask("after")
				if err == nil || len(p.seals) != 1 {
					t.Fatal("it sealed to a release that was revoked 35 s ago")
				}
				if c.unheard && blindlot.CodeOf(err) != blindlot.StaleLog {
					t.Errorf("got %v, want %s", err, blindlot.StaleLog)
				}
			})
		})
	}
}

// Two relays that agree are enough, and so is one with a gateway's word. Questions flow while the log is down and any relay is left.
func TestQuestionsFlowWithTheLogAndRelaysDown(t *testing.T) {
	dead := func(*http.Request) (*http.Response, error) { return nil, syscall.ECONNREFUSED }
	for name, c := range map[string]struct {
		relays []string
		down   func(*http.Request) (*http.Response, error)
		limit  time.Duration
	}{
		"one dead":   {[]string{staleRelay}, dead, 0},
		"one silent": {[]string{staleRelay}, hang, 3 * time.Second},
		"two dead":   {[]string{staleRelay, "relay1.invalid"}, dead, time.Second},
		"two silent": {[]string{staleRelay, "relay1.invalid"}, hang, 4 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			simulateDefault(t, 20, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
				p.answer("before")
				old := f.Log.View(f.Log.Size(), 1, time.Now())
				forge(f, func(q *attest.Quote) { q.Checkpoint = old.Checkpoint })
				showView(f, old)
				f.Intercept = func(req *http.Request) (*http.Response, error) {
					if slices.Contains(c.relays, req.URL.Host) {
						return c.down(req)
					}
					return nil, nil
				}
				for range 8 {
					time.Sleep(time.Minute)
					p.fillWallet()
					f.NoLedger = true
					within(t, c.limit, func() { p.answer("while the log is down") })
				}
				p.wantRedraws(0)
			})
		})
	}
}

func TestOneRelayCannotHideARevocationFromAWrongClock(t *testing.T) {
	for name, c := range map[string]struct{ before, after, hidden time.Duration }{
		"slow":                            {-110 * time.Second, -110 * time.Second, 0},
		"once fast":                       {8 * time.Minute, 0, 30 * time.Second},
		"once fast, by as much as it hid": {8 * time.Minute, 0, 8*time.Minute - 15*time.Second},
	} {
		for _, restarts := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", restarts: ", restarts), func(t *testing.T) {
				simulateDefault(t, 20, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
					var offset atomic.Int64
					offset.Store(int64(c.before))
					p.opts.Now = func() time.Time { return time.Now().Add(time.Duration(offset.Load())) }
					revokeUnseen(p, f, func(*http.Request) error { return nil })
					offset.Store(int64(c.after))
					time.Sleep(c.hidden + time.Second)
					if restarts {
						p.restart()
					}
					if _, err := p.ask("after"); err == nil || len(p.seals) != 1 {
						t.Fatal("it sealed to a revoked release")
					}
				})
			})
		}
	}
}

func TestARestartDoesNotClearAViewThatASlowClockDoubted(t *testing.T) {
	simulateDefault(t, 20, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		p.opts.Now = func() time.Time { return time.Now().Add(-110 * time.Second) }
		revokeUnseen(p, f, func(*http.Request) error { return syscall.ECONNREFUSED })
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if p.Refresh(ctx) == nil {
			t.Fatal("the old view was not doubted")
		}
		p.restart()
		if _, err := p.ask("after"); err == nil || len(p.seals) != 1 {
			t.Fatal("it sealed to a revoked release")
		}
	})
}

func TestAClockThatWasSlowIsBelievedAgainOnceItIsRight(t *testing.T) {
	simulateDefault(t, 20, func(t *testing.T, p *phone, _ *fabrictest.Fabric) {
		p.opts.Now = func() time.Time { return time.Now().Add(-110 * time.Second) }
		p.restart()
		p.answer("slow")
		p.opts.Now = nil
		for i := range 2 {
			p.restart()
			p.paths()
			if err := p.Refresh(t.Context()); err != nil {
				t.Fatal(err)
			}
			if asked := p.paths(); i > 0 && len(asked) != 1 {
				t.Errorf("it still asks %v", asked)
			}
		}
	})
}

func TestCallsThatDoubtOneViewAllGoOnOnceItIsSettled(t *testing.T) {
	simulateDefault(t, 20, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		f.NoLedger = true
		p.opts.Now = func() time.Time { return time.Now().Add(90 * time.Second) }
		p.opts.Transport = connectedTo{f, staleRelay}
		const trip = time.Millisecond
		f.Intercept = func(req *http.Request) (*http.Response, error) {
			if strings.HasPrefix(req.URL.Host, "relay") && req.URL.Host != staleRelay {
				return hang(req)
			}
			return nil, sleep.For(req.Context(), trip)
		}
		for round := range 10 {
			p.fillWallet()
			p.restart()
			var asking sync.WaitGroup
			for i := range 4 {
				asking.Go(func() {
					time.Sleep(time.Duration(i*round) * 7 * trip)
					ctx, cancel := context.WithTimeout(t.Context(), 6*time.Second)
					defer cancel()
					if _, err := p.Ask(ctx, fmt.Append(nil, "question ", round, i)); err != nil {
						t.Errorf("round %d, call %d: %v", round, i, err)
					}
				})
			}
			asking.Wait()
			time.Sleep(2 * time.Hour)
		}
	})
}

func TestWhatServersAgreedAboutTheClockOutlivesARestart(t *testing.T) {
	simulateDefault(t, 20, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		fast := p.opts
		fast.Now = func() time.Time { return time.Now().Add(3 * time.Minute) }
		fast.Transport = connectedTo{f, staleRelay}
		ask := func(question string) error {
			defer p.settle()
			_, err := newClient(t, f, fast).Ask(t.Context(), []byte(question))
			return err
		}
		if err := ask("through all relays"); err != nil {
			t.Fatal(err)
		}
		time.Sleep(5 * time.Minute)
		p.settle()
		f.Intercept = func(req *http.Request) (*http.Response, error) {
			if strings.HasPrefix(req.URL.Host, "relay") && req.URL.Host != staleRelay {
				return nil, syscall.ECONNREFUSED
			}
			return nil, nil
		}
		if err := ask("through the last"); err != nil {
			t.Fatal(err)
		}

		// Once the clock is right and a view has shown that, the three minutes excuse no old view.
		time.Sleep(20 * time.Minute)
		p.settle()
		revokeUnseen(p, f, func(*http.Request) error { return syscall.ECONNREFUSED })
		p.restart()
		p.fail("after", blindlot.StaleLog)
	})
}

// One relay repeats the last view from before a seat was taken out, while that is still too young to be doubted.
func TestNothingIsSealedUnderOneRelaysViewAfterThirtySeconds(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		t.Run(fmt.Sprint("the app restarts: ", restarts), func(t *testing.T) {
			simulate(t, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
				p.answer("before")
				p.prepare()
				p.Refresh(t.Context()) // which keeps the draw
				seat, old := p.state().Draws.Held.Seat, prover.Marshal(f.Log.View(f.Log.Size(), 1, time.Now()))
				f.SetSeats(manifest.Out, seat)
				var shown atomic.Bool
				p.rewire(func() {
					f.Views = func(string, uint64) ([]byte, int) {
						if shown.Swap(true) {
							return nil, 0
						}
						return old, 0
					}
				})
				time.Sleep(24 * time.Second)
				p.Refresh(t.Context())
				if time.Sleep(8 * time.Second); restarts {
					p.restart()
				}
				if p.answer("after"); p.seals[1].Seat == seat {
					t.Error("a question was sealed to a seat 32 s after it was taken out")
				}
			})
		})
	}
}
