package scenario

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"larchmere.example/blindlot"
	"larchmere.example/blindlot/internal/operator/signer"
	"larchmere.example/blindlot/internal/phone/device"
	"larchmere.example/blindlot/internal/phone/draw"
	"larchmere.example/blindlot/internal/phone/wallet"
	"larchmere.example/blindlot/internal/testkit/fabrictest"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/wire/problem"
	"larchmere.example/blindlot/internal/wire/token"
)

var standInKey = sync.OnceValue(func() *signer.Key {
	key, _ := signer.Derive([32]byte{}, 2)
	return key
})

// loseKey gives the phone a reserve under a stand-in, and has the gateway refuse every other token.
// The function that it returns brings the stand-in into use.
func (p *phone) loseKey(refusal func() error) (logStandIn func()) {
	reserve, _ := standInKey().Mint(2)
	p.change(func(st *device.State) {
		for _, t := range reserve {
			wallet.Put(&st.Wallet, device.Token{Epoch: 2, Bytes: t.Marshal(), Reserved: true})
		}
	})
	p.intercept(refuseIssuers) // The reserve must do.
	p.rewire(func() {
		p.fabric.Gateway = func(r fabrictest.Request) error {
			p.mu.Lock()
			defer p.mu.Unlock()
			if paying, _ := token.Parse(p.seals[len(p.seals)-1].Token); r.Sealed && paying.KeyID != standInKey().Public().ID() {
				return refusal()
			}
			return nil
		}
	})
	return func() {
		p.fabric.Log.Update(func(m *manifest.Manifest) {
			m.TokenAccepted, m.StandIn = []manifest.TokenKey{m.Token}, true
			m.Token.Epoch, m.Token.Key = 2, standInKey().Public().Bytes()
			next := m.Ledger[0]
			next.Number = 2
			m.Ledger = append([]manifest.LedgerEpoch{m.Ledger[0], next}, m.Ledger[1:]...)
		})
	}
}

func TestAQuestionKeepsItsLastTokenAndAttemptForAStandIn(t *testing.T) {
	for name, c := range map[string]struct {
		shards   []uint16
		refusal  error
		keyAfter time.Duration
	}{
		"the only shard has had a break":     {[]uint16{0}, problem.LedgerUnavailable, 8 * time.Second},
		"each token's shard has stopped":     {[]uint16{0, 1}, problem.LedgerUnavailable, 20 * time.Second},
		"the gateway sees the new key first": {[]uint16{0}, problem.TokenExpired, 2 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
				f.AddShard()
				f.Log.Update(func(m *manifest.Manifest) { m.Ledger[0].Shards = c.shards })
				p.answer("first")
				time.AfterFunc(c.keyAfter, p.loseKey(func() error { return c.refusal }))
				began := time.Now()
				if p.answer("second"); time.Since(began) > c.keyAfter+4*time.Second {
					t.Errorf("it took %s", time.Since(began))
				}
				p.wantRedraws(0)
			})
		})
	}
}

func TestAQuestionThatCannotWaitForAStandInTriesItsLastToken(t *testing.T) {
	simulate(t, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		f.AddShard()
		f.Log.Update(func(m *manifest.Manifest) { m.Ledger[0].Shards = []uint16{0, 1} })
		p.answer("first")
		p.rewire(func() {
			f.Gateway = func(r fabrictest.Request) error {
				p.mu.Lock()
				defer p.mu.Unlock()
				if r.Sealed && len(p.seals) < 1+4 {
					return problem.LedgerUnavailable
				}
				return nil
			}
		})
		ctx, cancel := context.WithTimeout(t.Context(), 8*time.Second)
		defer cancel()
		if _, err := p.Ask(ctx, []byte("second")); err != nil {
			t.Error(err)
		}
	})
}

func TestAStoppedShardCostsNoRedrawButALostLedgerIsLeft(t *testing.T) {
	simulateRegions(t, euAndUS, []string{"eu", "us"}, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		p.answerIn("eu", "first")
		back := time.Now().Add(15 * time.Second)
		p.rewire(func() {
			f.Gateway = func(r fabrictest.Request) error {
				if r.Sealed && r.Seat < 10 && time.Now().Before(back) {
					return problem.LedgerUnavailable
				}
				return nil
			}
		})
		p.answerIn("eu", "second")
		p.wantRedraws(0)

		f.Ledgers[0].Crash()
		idle := f.Wake(f.Relays[0]) // An idle gateway of this fabric tells its relays nothing.
		time.Sleep(5 * time.Second)
		idle()
		began := time.Now()
		if p.answerIn("us", "third"); time.Since(began) > 10*time.Second {
			t.Errorf("it took %s to leave a region with no ledger", time.Since(began))
		}
	})
}

func refuseIssuers(req *http.Request) (*http.Response, error) {
	if strings.HasPrefix(req.URL.Host, "issuer") {
		return refuseConnection(req)
	}
	return nil, nil
}

func TestAnOutageOfTheLedgerOrTheIssuersIsCalledUnavailable(t *testing.T) {
	outages := map[string]func(*phone){
		"the ledger":  func(p *phone) { p.answer("first"); p.fabric.Ledger.Crash() },
		"the issuers": func(p *phone) { p.intercept(refuseIssuers) },
	}
	for name, begin := range outages {
		t.Run(name+", for a program that starts for each question", func(t *testing.T) {
			simulate(t, func(t *testing.T, p *phone, _ *fabrictest.Fabric) {
				begin(p)
				for i := range 2 * draw.AlarmRun {
					p.restart()
					p.fail(fmt.Sprint(i), blindlot.Unavailable)
				}
			})
		})
		t.Run(name+", behind a proxy", func(t *testing.T) {
			simulate(t, func(t *testing.T, p *phone, _ *fabrictest.Fabric) {
				begin(p)
				var questions sync.WaitGroup
				for i := range 90 {
					questions.Go(func() {
						if _, err := p.ask(fmt.Sprint(i)); blindlot.CodeOf(err) != blindlot.Unavailable {
							t.Errorf("question %d: %v", i, err)
						}
					})
					time.Sleep(time.Second / 2)
				}
				questions.Wait()
			})
		})
	}
}

func TestIssuersThatReturnJustBeforeTheDeadlineAreNotCalledOffline(t *testing.T) {
	simulate(t, func(t *testing.T, p *phone, _ *fabrictest.Fabric) {
		p.answer("first")
		p.change(func(st *device.State) { st.Wallet.Tokens = nil })
		back := time.Now().Add(9 * time.Second)
		var issued atomic.Bool
		p.intercept(func(req *http.Request) (*http.Response, error) {
			if strings.HasPrefix(req.URL.Host, "issuer") {
				time.Sleep(time.Until(back))
				issued.Store(true)
			} else if issued.Load() {
				return hang(req)
			}
			return nil, nil
		})
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		if _, err := p.Ask(ctx, []byte("second")); blindlot.CodeOf(err) != blindlot.Unavailable {
			t.Error(err)
		}
	})
}

// Two shards that break a moment apart end a stand-in within the life of a phone's view.
func TestAnIssuerThatNoLongerHasTheKeyMakesThePhoneFetchAView(t *testing.T) {
	simulate(t, func(t *testing.T, p *phone, _ *fabrictest.Fabric) {
		p.answer("first")
		p.change(func(st *device.State) { st.Wallet.Tokens = nil })
		var viewed atomic.Bool
		p.intercept(func(req *http.Request) (*http.Response, error) {
			if req.Method == http.MethodGet {
				viewed.Store(true)
			} else if !viewed.Load() {
				return fabrictest.Problem(problem.StaleKey), nil
			}
			return nil, nil
		})
		began := time.Now()
		if p.answer("second"); time.Since(began) > 3*time.Second {
			t.Errorf("it took %s", time.Since(began))
		}
	})
}
