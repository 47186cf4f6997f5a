package scenario

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"larchmere.example/blindlot"
	"larchmere.example/blindlot/internal/phone/call"
	"larchmere.example/blindlot/internal/phone/wallet"
	"larchmere.example/blindlot/internal/testkit/fabrictest"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/pool"
	"larchmere.example/blindlot/internal/wire/problem"
)

// simulateTwoModels serves "chat" in eu, and "vision" in us.
func simulateTwoModels(t *testing.T, test func(*testing.T, *phone, *fabrictest.Fabric)) {
	simulateRegions(t, euAndUS, nil, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		f.Log.Update(func(m *manifest.Manifest) {
			table, _ := pool.TableOf(m.Approval)
			table.Pools[0].Name, table.Pools[1].Name, table.Pools[1].Models = "chat", "vision", []string{"vision"}
			f.ApprovePools(m, table)
		})
		test(t, p, f)
	})
}

func TestStatusAndRefillGoByTheModelsRegion(t *testing.T) {
	simulateTwoModels(t, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		held := func(region int) int { return wallet.Usable(&p.state().Wallet, f.Log.Manifest(), f.Home(region)) }
		if err := p.Refill(blindlot.WithModel(t.Context(), "vision")); err != nil || held(1) == 0 {
			t.Fatalf("a refill for the model bought none of its region's tokens: %v", err)
		}
		if _, err := p.Ask(blindlot.WithModel(t.Context(), "vision"), []byte("q")); err != nil {
			t.Fatal(err)
		}
		for range 2 {
			if err := p.Refill(t.Context()); err != nil || held(0) > 0 {
				t.Fatalf("a refill bought %d tokens of the other region: %v", held(0), err)
			}
			if status, _ := p.Status(); status.Tokens != held(1) {
				t.Errorf("Status counts %d of %d tokens", status.Tokens, held(1))
			}
			p.restart()
		}
	})
}

func TestOneRegionsRefusalsFailNoQuestionForAnother(t *testing.T) {
	simulateTwoModels(t, func(t *testing.T, p *phone, _ *fabrictest.Fabric) {
		p.answerFrom("vision", "before")
		p.emptyBudget() // so that each question asks for a view first
		p.failRegion(0, func(*http.Request) (*http.Response, error) {
			resp := fabrictest.Problem(problem.Overloaded)
			resp.Header.Set("Retry-After", "31")
			return resp, nil
		})
		var others sync.WaitGroup
		defer others.Wait()
		for n := range 200 {
			others.Go(func() { p.Ask(t.Context(), fmt.Append(nil, n)) })
			time.Sleep(40 * time.Millisecond)
		}
		p.answerFrom("vision", "during")
	})
}

func TestOnePoolsFailuresSendNoOtherModelAbroad(t *testing.T) {
	simulateRegions(t, euAndUS, nil, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		f.Log.Update(func(m *manifest.Manifest) {
			table, _ := pool.TableOf(m.Approval)
			vision := table.Pools[0]
			vision.Name, vision.Models, vision.Roster = "vision", []string{"vision"}, manifest.FirstSeats(5)
			table.Pools[0].Roster, table.Pools[1].Models = table.Pools[0].Roster.Without(vision.Roster), []string{"chat", "vision"}
			table.Pools = slices.Insert(table.Pools, 1, vision)
			f.ApprovePools(m, table)
		})
		f.Gateway = func(r fabrictest.Request) error {
			if 5 <= r.Seat && r.Seat < 10 {
				return problem.Unavailable
			}
			return nil
		}
		for n := range 2 {
			p.answerIn("us", fmt.Sprint(n))
			if a, err := p.Ask(blindlot.WithModel(t.Context(), "vision"), fmt.Append(nil, n)); err != nil || a.Pool != "vision" {
				t.Errorf("the other model got %+v, %v", a, err)
			}
			p.restart()
		}
		p.wantRedraws(1)
	})
}

func TestAnEarlyPhotoGoesToItsModelsPool(t *testing.T) {
	for _, last := range []string{"chat", "vision"} {
		t.Run("after a question for "+last, func(t *testing.T) {
			simulateTwoModels(t, func(t *testing.T, p *phone, _ *fabrictest.Fabric) {
				p.answerFrom(last, "before")
				large := strings.Repeat("q", 200_000)
				if last == "vision" {
					p.PrepareAsk([]byte(large))
				} else {
					p.PrepareAskContext(blindlot.WithModel(t.Context(), "vision"), []byte(large))
				}
				time.Sleep(time.Second)
				p.paths()
				p.answerFrom("vision", large)
				for _, req := range p.requests {
					if req.ContentLength > int64(len(large)) {
						t.Error("the question was uploaded again")
					}
				}
			})
		})
	}
}

func TestAnEarlyPhotoWhoseContextNamesNoModelGoesWhereItsQuestionWill(t *testing.T) {
	simulateTwoModels(t, func(t *testing.T, p *phone, _ *fabrictest.Fabric) {
		p.answerFrom("vision", "before")
		large := strings.Repeat("q", 200_000)
		p.PrepareAskContext(t.Context(), []byte(large))
		time.Sleep(time.Second)
		if p.answer(large); p.count(call.Prepared) != 1 {
			t.Error("the question did not go to the prepared seat")
		}
	})
}
