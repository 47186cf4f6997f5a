package platform

import (
	"maps"
	"testing"
	"testing/synctest"
	"time"

	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/verify/attest"
)

func TestStoredOrdersCountOnlyIfTheControllerGivesNone(t *testing.T) {
	stored, fresh := map[attest.Seat]attest.Measurement{1: {'B'}}, map[attest.Seat]attest.Measurement{1: {'A'}}
	for _, answers := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			p, want := &Platform{}, stored
			p.cfg.DataDir = config.Path(t.TempDir())
			p.saveOrders(stored)
			p.orders.Store(&noOrders)
			go p.recallOrders(t.Context(), noneRevoked)
			time.Sleep(firstOrdersWait / 2)
			if early := *p.orders.Load(); len(early) > 0 {
				t.Errorf("before the controller could answer, it follows %v", early)
			}
			if answers {
				want = fresh
				p.orders.Store(&fresh)
			}
			time.Sleep(firstOrdersWait)
			if got := *p.orders.Load(); !maps.Equal(got, want) {
				t.Errorf("it follows %v, want %v", got, want)
			}
		})
	}
}

// recall returns what a platform that boots on p's disk runs, while it hears no controller.
func recall(t *testing.T, p *Platform, revoked func(attest.Measurement) bool) *Platform {
	booted := &Platform{cfg: p.cfg}
	booted.orders.Store(&noOrders)
	go booted.recallOrders(t.Context(), revoked)
	time.Sleep(firstOrdersWait + time.Millisecond)
	return booted
}

func noneRevoked(attest.Measurement) bool { return false }

func TestAPlatformBootsNoReleaseThatMayHaveBroughtItDown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, b := attest.Measurement{'A'}, attest.Measurement{'B'}
		p, orders := &Platform{}, map[attest.Seat]attest.Measurement{1: b, 2: a}
		p.cfg.DataDir = config.Path(t.TempDir())
		p.saveOrders(map[attest.Seat]attest.Measurement{1: a, 2: a})
		p.saveOrders(orders)
		p.saveOrders(orders) // as after a restart
		serving := []api.SeatHealth{{Seat: 1, Running: b, Ready: true}}
		p.judgeTrials(serving)
		if got := *recall(t, p, noneRevoked).orders.Load(); len(got) != 1 || got[2] != a {
			t.Errorf("just after B came up, it would run %v", got)
		}
		time.Sleep(stableAfter)
		p.judgeTrials(serving)
		if got := *recall(t, p, noneRevoked).orders.Load(); !maps.Equal(got, orders) {
			t.Errorf("once B has served, it would run %v", got)
		}
	})
}

func TestStoredOrdersEndWithTheirReleasesRevocation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, revokedAt := &Platform{}, time.Now().Add(time.Minute)
		p.cfg.DataDir = config.Path(t.TempDir())
		p.saveOrders(map[attest.Seat]attest.Measurement{1: {'A'}})
		booted := recall(t, p, func(attest.Measurement) bool { return time.Now().After(revokedAt) })
		before := len(*booted.orders.Load())
		time.Sleep(time.Minute)
		if after := len(*booted.orders.Load()); before != 1 || after != 0 {
			t.Errorf("it ran %d seats before the revocation, and %d after", before, after)
		}
	})
}
