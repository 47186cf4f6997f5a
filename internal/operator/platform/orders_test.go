package platform

import (
	"maps"
	"testing"
	"testing/synctest"
	"time"

	"larchmere.example/blindlot/internal/base/config"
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
			go p.recallOrders(t.Context())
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
