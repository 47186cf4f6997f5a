package issuer

import (
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"larchmere.example/blindlot/internal/operator/issuer/account"
	"larchmere.example/blindlot/internal/testkit/simnet"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/wire/problem"
)

// begun returns accounts of several quotas that have each had two tokens from the first issuer, a moment ago.
func (f *simFleet) begun() (accounts []*simAccount) {
	time.Sleep(2 * time.Second)
	for _, quota := range []int{3, 10, 16, 37} {
		a := &simAccount{id: account.ID(fmt.Sprint(quota)), quota: quota}
		must(0, f.ask(a, f.issuers[0], 2))
		accounts = append(accounts, a)
	}
	time.Sleep(5 * copyGap)
	return accounts
}

// wantWholeQuota has some issuers take turns until one refuses. The first refusal must come at the quota's end.
func (f *simFleet) wantWholeQuota(a *simAccount, issuers []*simServer) {
	var err error
	for turn := 0; err == nil; turn++ {
		err = f.ask(a, issuers[turn%len(issuers)], 2)
		time.Sleep(3 * sweepEvery)
	}
	if a.tokens != a.quota || !errors.Is(err, problem.QuotaExceeded) {
		f.t.Errorf("account %s ends with %d tokens of %d: %v", a.id, a.tokens, a.quota, err)
	}
}

func TestASilentIssuerHoldsBackNoQuota(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newSimFleet(t, 1, 3, 3)
		accounts, silent := f.begun(), f.issuers[0]
		cut := func(cut bool) {
			for _, other := range f.all()[1:] {
				f.net.SetPath(silent.Name, other.Name, simnet.Path{Cut: cut})
			}
		}
		cut(true)
		for _, a := range accounts {
			f.wantWholeQuota(a, f.issuers[1:])
		}
		// Its own vouchers have been won meanwhile. ask checks that they give nothing again.
		cut(false)
		time.Sleep(time.Minute)
		for _, a := range accounts {
			f.wantWholeQuota(a, f.issuers[:1])
		}
	})
}

func TestARemovedIssuerTakesNoQuotaAlong(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newSimFleet(t, 1, 6, 3)
		accounts := f.begun()
		// One of the two that hold its copies goes with it, and the other restarts.
		for _, s := range f.issuers[:2] {
			f.removed.Store(s.Name, true)
			s.stop()
		}
		f.issuers[2].stop()
		f.start(f.issuers[2])
		time.Sleep(5 * time.Second)
		for _, a := range accounts {
			f.wantWholeQuota(a, f.issuers[4:])
		}
	})
}

func TestARestartOverMidnightKeepsYesterdaysCredit(t *testing.T) {
	l, dir := new(memoryLedger), t.TempDir()
	last := newQuota(l, slotSize)
	must(last.takeFor(t.Context(), someDay, ada, 2))
	must(0, last.bequeath(dir))
	// The second run has a copy of the disk.
	runs := []*quota{newQuota(l, slotSize), newQuota(l, slotSize)}
	for _, q := range runs {
		q.inherit(dir)
	}
	for i, want := range []int{slotSize - 2, 0} {
		runs[i].claimInherited(t.Context(), manifest.LedgerEpoch{Kind: manifest.Quota, Number: someDay.Number + 1}, someDay)
		wantLeft(t, runs[i], ada, want)
	}
}
