package scenario

import (
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"larchmere.example/blindlot"
	"larchmere.example/blindlot/internal/phone/draw"
	"larchmere.example/blindlot/internal/testkit/fabrictest"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/wire/problem"
)

// failTogether asks n questions, one in each interval, and demands that all of them end with one code.
func (p *phone) failTogether(what string, n int, interval time.Duration, want blindlot.Code) {
	var questions sync.WaitGroup
	for i := range n {
		questions.Go(func() {
			if _, err := p.ask(fmt.Sprint(what, i)); blindlot.CodeOf(err) != want {
				p.t.Errorf("%s %d: %v", what, i, err)
			}
		})
		time.Sleep(interval)
	}
	questions.Wait()
}

// Another maker's relay knows nothing of a gateway's fitness, and ours learn of it late.
func TestAnOutageThatOnlyGatewaysTellOfRaisesNoAlarm(t *testing.T) {
	for _, shards := range [][]uint16{{0}, {0, 1}} {
		t.Run(fmt.Sprint(len(shards), " shards"), func(t *testing.T) {
			simulate(t, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
				f.AddShard()
				f.Log.Update(func(m *manifest.Manifest) { m.Ledger[0].Shards = shards })
				p.answer("first")
				f.Gateways[0].HoldNotices()
				f.Ledger.Crash()
				p.failTogether("question", 70, time.Second/2, blindlot.Unavailable)
				if status, _ := p.Status(); status.SteeringSuspected {
					t.Errorf("%d draws raised the alarm", p.freeDraws())
				}
			})
		})
	}
}

// A burst draws before any refusal comes, and so raises the alarm. Neither it, nor its retries, nor later questions blame steering.
func TestABurstIntoAnOutageIsCalledUnavailable(t *testing.T) {
	simulate(t, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		p.answer("first")
		p.settle()
		f.Gateway = func(fabrictest.Request) error { time.Sleep(time.Second / 10); return nil }
		f.Ledger.Crash()
		for _, what := range []string{"burst", "burst", "later"} {
			p.failTogether(what, 3*draw.AlarmRun, 0, blindlot.Unavailable)
		}
	})
}

// All of the burst draw while the wallet has a token, which only one of them gets.
func TestABurstThatOutrunsTheWalletWithoutIssuersIsCalledUnavailable(t *testing.T) {
	simulateChats(t, 20, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		f.Gateway = func(fabrictest.Request) error { time.Sleep(time.Second / 10); return nil }
		p.intercept(func(req *http.Request) (*http.Response, error) {
			time.Sleep(time.Second / 10)
			return refuseIssuers(req)
		})
		p.fillWalletWith(1)
		var questions sync.WaitGroup
		var unavailable atomic.Int32
		for i := range 3 * draw.AlarmRun {
			questions.Go(func() {
				if _, err := p.ask(fmt.Sprint(i)); blindlot.CodeOf(err) == blindlot.Unavailable {
					unavailable.Add(1)
				} else if err != nil {
					t.Errorf("question %d: %v", i, err)
				}
			})
		}
		if questions.Wait(); unavailable.Load() != 3*draw.AlarmRun-1 {
			t.Errorf("%d were unavailable", unavailable.Load())
		}
	})
}

func TestAGatewayThatFeignsAnOutageAfterTheDrawsIsNamedAndGetsThemNoFaster(t *testing.T) {
	simulate(t, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		p.answer("first")
		failSeats(f, problem.LedgerUnavailable) // It has room for whoever has yet to name a seat.
		p.failTogether("burst", draw.AlarmRun, 0, blindlot.Unavailable)
		if status, _ := p.Status(); !status.SteeringSuspected {
			t.Error("the burst raised no alarm")
		}
		before := p.freeDraws()
		p.failTogether("reworded", 3*draw.AlarmRun, 0, blindlot.SteeringSuspected)
		if drawn := p.freeDraws() - before; drawn > 4 { // at 0, 2, 6 and 14 s, and the next is due after 30
			t.Errorf("it got %d draws in 30 s", drawn)
		}
	})
}
