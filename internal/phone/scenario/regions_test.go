package scenario

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"larchmere.example/blindlot"
	"larchmere.example/blindlot/internal/phone/device"
	"larchmere.example/blindlot/internal/phone/wallet"
	"larchmere.example/blindlot/internal/testkit/fabrictest"
	"larchmere.example/blindlot/internal/testkit/world"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/view/prover"
	"larchmere.example/blindlot/internal/wire/problem"
)

var euAndUS = []world.Region{{Name: "eu", Seats: 10}, {Name: "us", Seats: 10}}

// simulateRegions gives a test a new phone whose app allows some of two regions, or any.
func simulateRegions(t *testing.T, regions []world.Region, allowed []string, test func(*testing.T, *phone, *fabrictest.Fabric)) {
	simulateFabric(t, func(t *testing.T) *fabrictest.Fabric {
		f := fabrictest.New(t, 0, regions...)
		f.Allowed = allowed
		return f
	}, test)
}

// rewire changes the fabric's hooks, which a refill in the background may read at any time.
func (p *phone) rewire(change func()) {
	p.settle()
	p.mu.Lock()
	defer p.mu.Unlock()
	change()
}

func (p *phone) intercept(hook transportFunc) { p.rewire(func() { p.fabric.Intercept = hook }) }

// failRegion has every request to a region's relays and issuers end in one way.
func (p *phone) failRegion(region int, fail transportFunc) {
	hosts := p.fabric.Machines(region)
	p.intercept(func(req *http.Request) (*http.Response, error) {
		if slices.Contains(hosts, req.URL.Host) {
			return fail(req)
		}
		return nil, nil
	})
}

func refuseConnection(*http.Request) (*http.Response, error) {
	return nil, &net.OpError{Op: "dial", Err: syscall.ECONNREFUSED}
}

var regionFailures = map[string]transportFunc{
	"silent":   hang,
	"refusing": refuseConnection,
	"only views work": func(req *http.Request) (*http.Response, error) {
		if req.Method == http.MethodGet {
			return nil, nil
		}
		return fabrictest.Problem(problem.Unavailable), nil
	},
}

func (p *phone) answerIn(region, question string) *blindlot.Answer {
	p.t.Helper()
	a := p.answer(question)
	if a.Pool != region {
		p.t.Fatalf("%q was answered in %s, not in %s", question, a.Pool, region)
	}
	return a
}

func (p *phone) wantOnlyIn(region int) {
	p.t.Helper()
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, req := range p.requests {
		if !slices.Contains(p.fabric.Machines(region), req.URL.Host) {
			p.t.Fatalf("the phone sent %s %s", req.Method, req.URL)
		}
	}
}

// wantTokensAtHome checks that each token left only for its own region, of the two of euAndUS.
func (p *phone) wantTokensAtHome() {
	p.t.Helper()
	for _, s := range p.seals {
		if home := wallet.HomeOf(device.Token{Bytes: s.Token}); home != p.fabric.Home(int(s.Seat)/euAndUS[0].Seats) {
			p.t.Errorf("seat %d was sent a token for %q", s.Seat, home)
		}
	}
}

func TestAnAppCarriesOnInItsSecondRegionAndReturns(t *testing.T) {
	for name, fail := range regionFailures {
		t.Run(name, func(t *testing.T) {
			simulateRegions(t, euAndUS, []string{"us", "eu"}, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
				p.answerIn("us", "before")
				p.wantOnlyIn(1)
				p.failRegion(1, fail)
				for n := range 6 {
					p.answerIn("eu", fmt.Sprint(n))
					p.restart()
					time.Sleep(time.Duration(n) * time.Second)
				}
				p.wantRedraws(1)

				p.intercept(nil)
				time.Sleep(time.Minute)
				p.answer("this one probes")
				p.answerIn("us", "after")
				p.wantRedraws(1)
				p.wantTokensAtHome()
			})
		})
	}
}

func TestALongOutageOfARegionCostsANewDeviceNoRedraw(t *testing.T) {
	for _, name := range []string{"silent", "refusing"} {
		t.Run(name, func(t *testing.T) {
			simulateRegions(t, euAndUS, nil, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
				p.failRegion(0, regionFailures[name])
				if err := p.Refill(t.Context()); err != nil {
					t.Fatal(err)
				}
				for n, gap := range []time.Duration{0, time.Second, time.Minute, 11 * time.Minute, 59 * time.Minute, 2 * time.Minute, 3 * time.Hour, time.Second} {
					time.Sleep(gap)
					within(t, 5*time.Second, func() { p.answerIn("us", fmt.Sprint(n)) })
				}
				p.wantRedraws(0)
			})
		})
	}
}

func TestAnOpenChatPaysOnceToLeaveALostRegionAndThenStays(t *testing.T) {
	simulateRegions(t, euAndUS, nil, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		turn := func(words string) blindlot.Details {
			defer p.settle()
			a, err := p.Ask(blindlot.WithChat(t.Context(), "a chat"), []byte(words))
			if err != nil {
				t.Fatal(err)
			}
			return a.Details
		}
		first := turn("one")
		p.failRegion(0, hang)
		second := turn("two")
		p.intercept(nil)
		time.Sleep(time.Minute)
		turn("three")
		p.paths()
		if fourth := turn("four"); first.Pool != "eu" || second.Pool != "us" || fourth.Seat != second.Seat {
			t.Errorf("the chat went to %+v, %+v and %+v", first, second, fourth)
		}
		p.wantOnlyIn(1)
		p.answerIn("eu", "a new chat")
		p.wantRedraws(1)
		p.wantTokensAtHome()
	})
}

func TestAPhonesOwnLossOfSignalLosesNoRegion(t *testing.T) {
	for _, name := range []string{"silent", "refusing"} {
		t.Run(name, func(t *testing.T) {
			simulateRegions(t, euAndUS, nil, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
				var back atomic.Int64
				f.Intercept = func(req *http.Request) (*http.Response, error) {
					if time.Now().UnixNano() < back.Load() {
						return regionFailures[name](req)
					}
					return nil, nil
				}
				for n := range 12 {
					back.Store(time.Now().Add(time.Duration(n*n) * 90 * time.Millisecond).UnixNano())
					p.answerIn("eu", fmt.Sprint(n))
					time.Sleep(time.Duration(n%2) * 10 * time.Second)
				}
				p.wantRedraws(0)
			})
		})
	}
}

func TestANewDeviceLeavesARegionWhoseIssuersAreDown(t *testing.T) {
	simulateRegions(t, euAndUS, nil, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		p.failRegion(0, func(req *http.Request) (*http.Response, error) {
			if strings.HasPrefix(req.URL.Host, "issuer") {
				return refuseConnection(req)
			}
			return nil, nil
		})
		p.answerIn("us", "one")
		p.answerIn("us", "two")
		p.wantTokensAtHome()
	})
}

// The relays of a region that is cut off from the log go on showing their last view.
func TestAnAppLeavesARegionWhoseViewsHaveExpired(t *testing.T) {
	simulateRegions(t, euAndUS, nil, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		p.answerIn("eu", "before")
		cut := time.Now()
		stale := func(relay string, size uint64) ([]byte, int) {
			if !slices.Contains(f.Machines(0), relay) {
				return nil, 0
			}
			return prover.Marshal(f.Log.View(size, 1, cut)), int(time.Since(cut).Seconds())
		}
		p.rewire(func() { f.Views = stale })
		time.Sleep(11 * time.Minute)
		for n := range 6 {
			p.answerIn("us", fmt.Sprint(n))
			time.Sleep(time.Minute)
		}
		p.wantRedraws(1)
	})
}

func TestTokensOfARegionThatWasLeftAreKept(t *testing.T) {
	simulateRegions(t, euAndUS, nil, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		p.answerIn("eu", "before")
		held := func() int { return wallet.Usable(&p.state().Wallet, f.Log.Manifest(), f.Home(0)) }
		before := held()
		p.failRegion(0, refuseConnection)
		if p.answerIn("us", "after"); held() != before {
			t.Errorf("%d of %d are left", held(), before)
		}
	})
}

func TestAnAppMayNameOnlyTheTrustRootsRegions(t *testing.T) {
	simulateRegions(t, euAndUS, nil, func(t *testing.T, _ *phone, f *fabrictest.Fabric) {
		for _, f.Allowed = range [][]string{{}, {""}, {"EU"}, {"eu", "asia"}} {
			if _, err := blindlot.ParseConfig(f.Config()); !errors.Is(err, blindlot.InvalidConfig) || !strings.Contains(err.Error(), "eu, us") {
				t.Errorf("%q: %v", f.Allowed, err)
			}
		}
	})
}

// A call with no deadline soon gives up on refused connections, which usually mean that the phone is offline.
func TestAQuestionOnASlowLinkOutlastsItsRegionsRefusals(t *testing.T) {
	simulateRegions(t, euAndUS, nil, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		p.answerIn("eu", "before")
		p.intercept(func(req *http.Request) (*http.Response, error) {
			const trip = 500 * time.Millisecond
			if slices.Contains(f.Machines(0), req.URL.Host) {
				return refuseConnection(req)
			}
			time.Sleep(3 * trip)
			return nil, nil
		})
		p.restart()
		if a, err := p.Ask(t.Context(), []byte("after")); err != nil || a.Pool != "us" {
			t.Errorf("got %+v, %v", a, err)
		}
	})
}

// The controller takes 5 to 15 s to close a pool whose nodes have died. Gateways blame none of its seats meanwhile,
// as world.TestASmallDeadPoolCostsNoRedraw shows.
func TestAQuestionPaysOnceToLeaveADeadPoolBeforeThatCloses(t *testing.T) {
	simulateRegions(t, euAndUS, nil, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		p.answerIn("eu", "before")
		p.rewire(func() {
			f.Gateway = func(r fabrictest.Request) error {
				switch {
				case int(r.Seat) >= euAndUS[0].Seats:
					return nil
				case r.Sealed:
					return problem.SeatUnavailable
				}
				return problem.Unavailable
			}
		})
		time.AfterFunc(15*time.Second, func() { f.SetSeats(manifest.Out, seatsFrom(0, 10)...) })
		p.answerIn("us", "during")
		p.answerIn("us", "a new chat")
		p.wantRedraws(1)
	})
}

func TestAChatOnASlowLinkLeavesAClosedPoolForAnotherRegion(t *testing.T) {
	simulateRegions(t, euAndUS, nil, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		const trip = 1700 * time.Millisecond
		p.intercept(func(req *http.Request) (*http.Response, error) {
			if req.Method == http.MethodGet && slices.Contains(f.Machines(1), req.URL.Host) {
				time.Sleep(2 * trip) // for a new connection
			}
			time.Sleep(trip)
			return nil, nil
		})
		ctx, cancel := context.WithTimeout(blindlot.WithChat(t.Context(), "a chat"), 2*time.Minute)
		defer cancel()
		for _, region := range []string{"eu", "us"} {
			if a, err := p.Ask(ctx, []byte(region)); err != nil || a.Pool != region {
				t.Fatalf("got %+v, %v", a, err)
			}
			f.SetSeats(manifest.Out, seatsFrom(0, 10)...)
			time.Sleep(30 * time.Second)
		}
	})
}
