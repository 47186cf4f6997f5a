package blindlot_test

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"larchmere.example/blindlot/internal/base/sleep"
	"larchmere.example/blindlot/internal/testkit/fabrictest"
	"larchmere.example/blindlot/internal/wire/exchange"
	"larchmere.example/blindlot/internal/wire/problem"
	"larchmere.example/blindlot/internal/wire/token"
)

const linkTrip = 60 * time.Millisecond

// overLink makes each request take one trip, unless trouble, which is asked first, answers it.
func overLink(f *fabrictest.Fabric, trouble transportFunc) {
	f.Intercept = func(req *http.Request) (*http.Response, error) {
		if trouble != nil {
			if resp, err := trouble(req); resp != nil || err != nil {
				return resp, err
			}
		}
		return nil, sleep.For(req.Context(), linkTrip)
	}
}

// preparedOverLink leaves the phone with a measured path and a prepared draw, and returns its relay.
func preparedOverLink(p *phone, f *fabrictest.Fabric) string {
	overLink(f, nil)
	p.answer("before")
	p.Prepare()
	time.Sleep(2 * time.Second)
	synctest.Wait()
	p.paths()
	return p.relay()
}

func TestASilentServerCostsAFewRoundTrips(t *testing.T) {
	for name, tc := range map[string]struct {
		question string
		idle     time.Duration
		trips    time.Duration
	}{
		"prepared":       {"text", 0, 4},
		"prepared photo": {strings.Repeat("photo", 100_000), 0, 8},
		"unprepared":     {"text", time.Minute, 6},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
				paused := preparedOverLink(p, f)
				time.Sleep(tc.idle)
				overLink(f, func(req *http.Request) (*http.Response, error) {
					if req.URL.Host != paused {
						return nil, nil
					}
					if req.Body != nil {
						io.CopyN(io.Discard, req.Body, 200_000) // what its kernel takes
					}
					return hang(req)
				})
				within(t, tc.trips*linkTrip+6*time.Millisecond, func() {
					if a := p.answer(tc.question); a.Attempts != 1 || f.Spent() != 2 {
						t.Errorf("made %d attempts, and two answers spent %d tokens", a.Attempts, f.Spent())
					}
				})
				p.wantRedraws(0)
				within(t, 2*linkTrip, func() { p.answer("the next keeps away from that relay") })
			})
		})
	}
}

// Whichever delivery the ledger accepts, the question is answered once, for one token.
func TestAWrongDoubtCostsNoToken(t *testing.T) {
	for name, tc := range map[string]struct{ before, after, spare, engine time.Duration }{
		"the request is late":               {before: 400 * time.Millisecond},
		"the request is late, engine slow":  {before: 400 * time.Millisecond, engine: 900 * time.Millisecond},
		"the receipt is late":               {after: 600 * time.Millisecond},
		"both are late, and the first wins": {before: 400 * time.Millisecond, spare: 500 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
				late := preparedOverLink(p, f)
				var (
					mu     sync.Mutex
					bodies [][]byte
				)
				f.Engine = func(ctx context.Context, q *fabrictest.Question, write fabrictest.Writer) error {
					time.Sleep(tc.engine)
					return fabrictest.Echo(ctx, q, write)
				}
				overLink(f, func(req *http.Request) (*http.Response, error) {
					copied, _ := req.GetBody()
					body, _ := io.ReadAll(copied)
					mu.Lock()
					bodies = append(bodies, body)
					mu.Unlock()
					if req.URL.Host != late {
						return nil, sleep.For(req.Context(), tc.spare)
					}
					if err := sleep.For(req.Context(), tc.before); err != nil {
						return nil, err
					}
					resp, err := f.Serve(req)
					time.Sleep(tc.after)
					fabrictest.Receipt(req)
					return resp, err
				})
				if a := p.answer("during"); a.Attempts != 1 || f.Spent() != 2 {
					t.Errorf("made %d attempts, and two answers spent %d tokens", a.Attempts, f.Spent())
				}
				if len(bodies) != 2 || !bytes.Equal(bodies[0], bodies[1]) {
					t.Errorf("sent %d requests, want the same bytes twice", len(bodies))
				}
			})
		})
	}
}

func TestASlowModelIsNotDoubted(t *testing.T) {
	simulate(t, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		preparedOverLink(p, f)
		f.Engine = func(ctx context.Context, q *fabrictest.Question, write fabrictest.Writer) error {
			time.Sleep(time.Second)
			return fabrictest.Echo(ctx, q, write)
		}
		p.answer("during")
		if paths := p.paths(); len(paths) != 1 {
			t.Errorf("requested %v", paths)
		}
	})
}

func TestALinkThatTurnsSlowIsDoubtedOnce(t *testing.T) {
	simulate(t, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		preparedOverLink(p, f)
		overLink(f, func(req *http.Request) (*http.Response, error) { return nil, sleep.For(req.Context(), 4*linkTrip) })
		p.answer("first")
		if paths := p.paths(); len(paths) != 2 {
			t.Errorf("the first question requested %v", paths)
		}
		p.Prepare()
		time.Sleep(2 * time.Second)
		p.paths()
		p.answer("second")
		if paths := p.paths(); len(paths) != 1 {
			t.Errorf("the second question requested %v", paths)
		}
	})
}

func TestARefusalByTheSecondRelayEndsTheWaitForASilentOne(t *testing.T) {
	simulate(t, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		paused := preparedOverLink(p, f)
		overLink(f, func(req *http.Request) (*http.Response, error) {
			if req.URL.Host == paused {
				return hang(req)
			}
			return nil, nil
		})
		var once sync.Once
		f.Gateway = func(fabrictest.Request) (err error) {
			once.Do(func() { err = problem.Busy })
			return err
		}
		within(t, 7*linkTrip, func() { p.answer("during") })
		if p.seals[1].TokenDigest == p.seals[2].TokenDigest {
			t.Error("a token that a silent relay holds was called unspent")
		}
	})
}

func TestASilentIssuerCostsAFewRoundTrips(t *testing.T) {
	simulate(t, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		var once sync.Once
		overLink(f, func(req *http.Request) (resp *http.Response, err error) {
			paused := false
			if req.URL.Path == token.RequestPath {
				once.Do(func() { paused = true })
			}
			if paused {
				return hang(req)
			}
			return nil, nil
		})
		within(t, 7*linkTrip, func() { p.answer("first contact") })
	})
}

func TestOnlyTheFirstRequestAfterAGapAsksForAReceipt(t *testing.T) {
	simulate(t, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		overLink(f, nil)
		p.answer("unprepared")
		for _, req := range p.requests {
			if req.URL.Path == exchange.OHTTPPath && req.Header.Get("Expect") != "" {
				t.Error("asked for a receipt from a relay that had just answered")
			}
		}
	})
}
