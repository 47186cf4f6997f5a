package scenario

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"larchmere.example/blindlot"
	"larchmere.example/blindlot/internal/phone/client"
	"larchmere.example/blindlot/internal/phone/device"
	"larchmere.example/blindlot/internal/phone/draw"
	"larchmere.example/blindlot/internal/testkit/fabrictest"
	"larchmere.example/blindlot/internal/testkit/known"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/wire/problem"
	"larchmere.example/blindlot/internal/wire/token"
)

func TestAChatPaysToLeaveDeadIssuersOnlyForOthersThatWork(t *testing.T) {
	for _, name := range []string{"silent", "refusing"} {
		t.Run(name, func(t *testing.T) {
			simulateRegions(t, euAndUS, nil, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
				turn := func(words string) (*blindlot.Answer, error) {
					return p.Ask(blindlot.WithChat(t.Context(), "a chat"), []byte(words))
				}
				var usIsBack atomic.Bool
				turn("first")
				p.intercept(func(req *http.Request) (*http.Response, error) {
					if req.URL.Path != token.RequestPath || usIsBack.Load() && slices.Contains(f.Machines(1), req.URL.Host) {
						return nil, nil
					}
					return regionFailures[name](req)
				})
				p.change(func(st *device.State) { st.Wallet.Tokens = nil })
				for range 4 {
					if _, err := turn("second"); blindlot.CodeOf(err) != blindlot.Unavailable {
						t.Fatal(err)
					}
					time.Sleep(time.Minute)
				}
				p.wantRedraws(0)

				usIsBack.Store(true)
				if a, err := turn("second"); err != nil || a.Pool != "us" {
					t.Fatalf("got %+v, %v", a, err)
				}
				p.wantRedraws(1)
				p.wantTokensAtHome()
			})
		})
	}
}

func TestRelaysThatOutliveTheirGatewaysLureNoPhoneBack(t *testing.T) {
	simulateRegions(t, euAndUS, nil, func(_ *testing.T, p *phone, _ *fabrictest.Fabric) {
		p.answerIn("eu", "before")
		p.failRegion(0, regionFailures["only views work"])
		for n := range 12 {
			p.answerIn("us", fmt.Sprint(n))
			time.Sleep(20 * time.Second)
		}
		p.wantRedraws(1)
	})
}

func TestABrokenProbeDoesNotMakeAPhoneOffline(t *testing.T) {
	simulateRegions(t, euAndUS, nil, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		var broken atomic.Bool
		p.intercept(func(req *http.Request) (*http.Response, error) {
			switch {
			case slices.Contains(f.Machines(0), req.URL.Host):
				return hang(req)
			case !broken.Swap(true):
				return refuseConnection(req) // as after a sleep
			}
			return nil, nil
		})
		// The call ends before its next request has gone silent.
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		if _, err := p.Ask(ctx, []byte("q")); !broken.Load() || blindlot.CodeOf(err) == blindlot.Offline {
			t.Error(broken.Load(), err)
		}
	})
}

func TestOneBrokenRequestDoesNotHideASilentSignIn(t *testing.T) {
	simulate(t, func(t *testing.T, p *phone, _ *fabrictest.Fabric) {
		p.opts.AccountToken = func(ctx context.Context) (string, error) {
			<-ctx.Done()
			return "", ctx.Err()
		}
		p.restart()
		var broken atomic.Bool
		p.intercept(func(req *http.Request) (*http.Response, error) {
			if req.Method == http.MethodPost && !broken.Swap(true) {
				return refuseConnection(req)
			}
			return nil, nil
		})
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		if _, err := p.Ask(ctx, []byte("q")); blindlot.CodeOf(err) != blindlot.Unavailable || !strings.Contains(err.Error(), "AccountToken") {
			t.Error(err)
		}
	})
}

// askWhileEverySeatIsBlamed has the first region's nodes die, and its gateways blame each seat until the pool closes.
func askWhileEverySeatIsBlamed(p *phone, f *fabrictest.Fabric) {
	p.answerIn("eu", "before")
	p.rewire(func() {
		f.Gateway = func(r fabrictest.Request) error {
			if int(r.Seat) < euAndUS[0].Seats {
				return problem.SeatUnavailable
			}
			return nil
		}
	})
	time.AfterFunc(15*time.Second, func() { f.SetSeats(manifest.Out, seatsFrom(0, 10)...) })
	p.answerIn("us", "during")
	p.answerIn("us", "a new chat")
}

func TestAQuestionThatMeetsOnlyDeadSeatsKeepsARedrawForAnotherRegion(t *testing.T) {
	for redraws := 2; redraws <= 4; redraws++ {
		t.Run(fmt.Sprint(redraws), func(t *testing.T) {
			simulateRegions(t, euAndUS, nil, func(_ *testing.T, p *phone, f *fabrictest.Fabric) {
				p.change(func(st *device.State) { st.Draws.Budget = redraws * draw.Unit })
				askWhileEverySeatIsBlamed(p, f)
				p.wantRedraws(min(redraws, 3))
			})
		})
	}
}

// Until it has paid for a second seat, the phone sees just what it sees when one node has died.
func TestKnownIssueAQuestionSpendsRedrawsInADeadPoolWhoseGatewaysBlameEachSeat(t *testing.T) {
	simulateRegions(t, euAndUS, nil, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		askWhileEverySeatIsBlamed(p, f)
		known.Issue(t, p.count(client.Paid) > 1, "it paid %d times", p.count(client.Paid))
	})
}

// A probe ends the first region's loss while the question, which has taken a token of the second, waits for its view.
func TestAnotherRegionsTokenLuresNoQuestionToDeadIssuers(t *testing.T) {
	simulateRegions(t, euAndUS, nil, func(_ *testing.T, p *phone, f *fabrictest.Fabric) {
		p.answerIn("eu", "before")
		time.Sleep(5 * time.Minute)
		p.intercept(func(req *http.Request) (*http.Response, error) {
			if slices.Contains(f.Machines(1), req.URL.Host) {
				time.Sleep(150 * time.Millisecond)
			} else if req.URL.Path == token.RequestPath {
				return refuseConnection(req)
			}
			return nil, nil
		})
		p.change(func(st *device.State) { st.Wallet.Tokens = nil })
		p.emptyBudget()
		for n := range 12 {
			p.answerIn("us", fmt.Sprint(n))
			time.Sleep(12 * time.Second)
		}
	})
}

func TestNoQuestionWaitsAgainAtDeadIssuers(t *testing.T) {
	var waits []time.Duration
	simulateRegions(t, euAndUS, nil, func(_ *testing.T, p *phone, f *fabrictest.Fabric) {
		p.answerIn("eu", "before")
		time.Sleep(5 * time.Minute)
		p.intercept(func(req *http.Request) (*http.Response, error) {
			if slices.Contains(f.Machines(1), req.URL.Host) {
				time.Sleep(150 * time.Millisecond)
			} else if req.URL.Path == token.RequestPath {
				<-req.Context().Done()
				return nil, req.Context().Err()
			}
			return nil, nil
		})
		p.change(func(st *device.State) { st.Wallet.Tokens = nil })
		p.answerIn("us", "finds them dead")
		for n := range 12 {
			time.Sleep(12 * time.Second)
			began := time.Now()
			p.answerIn("us", fmt.Sprint(n))
			waits = append(waits, time.Since(began))
		}
		p.intercept(func(*http.Request) (*http.Response, error) { return nil, nil })
		for n := range 10 {
			time.Sleep(12 * time.Second)
			p.answer(fmt.Sprint("while it returns ", n))
		}
		p.answerIn("eu", "after")
	})
	if slices.Max(waits) > slices.Min(waits)+time.Second {
		t.Errorf("once the device had moved, its questions took %v", waits)
	}
}
