package scenario

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"larchmere.example/blindlot"
	"larchmere.example/blindlot/internal/phone/call"
	"larchmere.example/blindlot/internal/testkit/fabrictest"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/view"
	"larchmere.example/blindlot/internal/verify/view/prover"
	"larchmere.example/blindlot/internal/wire/problem"
)

// The relays push a view that has no proof, see the draw, and then spoil every proof in the hope of another.
func TestADrawFromAPushedViewStandsAndSealsNothingWithoutItsProof(t *testing.T) {
	simulateDefault(t, 2000, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		p.answer("before")
		f.SetSeats(manifest.Live, 0) // logs a new manifest
		time.Sleep(2 * time.Hour)
		f.Intercept = func(req *http.Request) (*http.Response, error) {
			if req.Method != http.MethodGet {
				return nil, nil
			}
			resp := fabrictest.Reply(http.StatusOK, view.ContentType, prover.Marshal(f.Log.View(0, 1, time.Now())))
			resp.Header.Set("Blindlot-Pushed", "?1")
			return resp, nil
		}
		f.Views = func(_ string, size uint64) ([]byte, int) {
			v := f.Log.View(size, 1, time.Now())
			v.Consistency[0][0] ^= 1
			return prover.Marshal(v), 0
		}
		size := p.state().Trust.Size
		for range 3 {
			if _, err := p.ask("q"); err == nil || len(p.seals) != 1 || p.state().Trust.Size != size {
				t.Fatalf("it sealed under, or stored, a view that was never proven: %v", err)
			}
		}
		if p.freeDraws() != 2 {
			t.Fatalf("one question made %d free draws", p.freeDraws()-1)
		}
		f.Intercept, f.Views = nil, nil
		if drawn := p.draws[1].Seat; p.answer("q").Seat != drawn {
			t.Error("the draw did not stand")
		}
		p.wantRedraws(0)
	})
}

// The servers see a draw made ahead before they choose the view. They may bar its seat, or send no view at all.
func TestServersPayForEveryDrawAheadThatTheyDislike(t *testing.T) {
	simulateDefault(t, 2000, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		p.answer("before")
		time.Sleep(time.Minute)
		f.Intercept = func(*http.Request) (*http.Response, error) { return fabrictest.Problem(problem.Unavailable), nil }
		p.fail("q", blindlot.Unavailable)
		if p.count(call.Ahead) != 1 {
			t.Fatal("it did not draw ahead")
		}
		drawn := p.draws[1].Seat
		f.Intercept = nil
		f.SetSeats(manifest.Out, drawn)
		p.restart()
		if p.answer("q").Seat == drawn || p.freeDraws() != 2 {
			t.Errorf("it made %d free draws, or kept a seat that is out", p.freeDraws()-1)
		}
		p.wantRedraws(1)
	})
}

// A large body travels as a part, whose buckets come sixteen to a doubling. Its message has one size.
func TestRelaySeesOnlyTheBucketOfALargeBody(t *testing.T) {
	simulate(t, func(t *testing.T, p *phone, _ *fabrictest.Fabric) {
		for size := 1<<20 + 1; size < 3<<19; size += 20_001 {
			p.prepare()
			p.answer(strings.Repeat("q", size))
		}
		sizes := map[int64]bool{}
		for _, req := range p.requests {
			if isMessage(req) {
				sizes[req.ContentLength] = true
			}
		}
		if len(sizes) != 8+1 {
			t.Errorf("27 bodies in 8 buckets gave these sizes: %v", sizes)
		}
	})
}
