package platform

import (
	"context"
	"maps"
	"testing"
	"testing/synctest"
	"time"

	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/server/serve"
	"larchmere.example/blindlot/internal/testkit/mtlstest"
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
			go p.recallOrders(t.Context(), always, noneRevoked)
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
	go booted.recallOrders(t.Context(), always, revoked)
	time.Sleep(firstOrdersWait + time.Millisecond)
	return booted
}

func TestATrialEndsWhileNoControllerAnswers(t *testing.T) {
	id := mtlstest.New(t).Identity(mtls.Platform, "platform")
	synctest.Test(t, func(t *testing.T) {
		orders := map[attest.Seat]attest.Measurement{1: {'B'}}
		// A port that is too high fails at once. One with a name would go to the resolver, which outlives the simulated clock.
		p := &Platform{controller: api.NewPlatformClient([]serve.Endpoint{{Name: "log", Addr: "127.0.0.1:65536"}}, id, serve.NewEnv("platform")), releases: &releases{}}
		p.seats = []*seat{{status: api.SeatHealth{Seat: 1, Running: orders[1], Ready: true}}}
		p.cfg.DataDir = config.Path(t.TempDir())
		p.saveOrders(map[attest.Seat]attest.Measurement{1: {'A'}})
		p.saveOrders(orders)
		ctx, cancel := context.WithTimeout(t.Context(), 2*stableAfter)
		defer cancel()
		p.report(ctx)
		if got := *recall(t, p, noneRevoked).orders.Load(); !maps.Equal(got, orders) {
			t.Errorf("after a restart it would run %v", got)
		}
	})
}

func always() bool { return true }

func TestStoredOrdersWaitForACurrentCopyOfTheLog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, began := &Platform{}, time.Now()
		p.cfg.DataDir = config.Path(t.TempDir())
		p.saveOrders(map[attest.Seat]attest.Measurement{1: {'A'}})
		p.orders.Store(&noOrders)
		go p.recallOrders(t.Context(), func() bool { return time.Since(began)/time.Minute == 1 }, noneRevoked)
		for minute, want := range []int{0, 1, 1} { // what it has started goes on when the copy is old again
			time.Sleep(time.Minute - time.Millisecond)
			if got := len(*p.orders.Load()); got != want {
				t.Errorf("in minute %d it runs %d seats", minute, got)
			}
		}
	})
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

// A platform that has just been cut off cannot tell that from a log that is down.
func TestKnownIssueACutOffPlatformStartsAReleaseThatWasJustRevoked(t *testing.T) {
	started := false
	synctest.Test(t, func(t *testing.T) {
		p := &Platform{}
		p.cfg.DataDir = config.Path(t.TempDir())
		p.saveOrders(map[attest.Seat]attest.Measurement{1: {'A'}})
		started = len(*recall(t, p, noneRevoked).orders.Load()) > 0 // its copy of the log is from before the revocation
	})
	if !started {
		t.Fatal("it starts nothing while the log is down")
	}
	t.Skip("expected to fail, and did: it starts the release with no word from the log")
}
