package issuer

import (
	"context"
	"errors"
	"fmt"
	"os"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"larchmere.example/blindlot/internal/operator/issuer/account"
	"larchmere.example/blindlot/internal/operator/ledger"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/wire/problem"
)

// slowLedger takes its time over each spend.
type slowLedger struct {
	memoryLedger
	delay time.Duration
}

func (l *slowLedger) Claim(ctx context.Context, e manifest.LedgerEpoch, signed [32]byte, owners []ledger.Owner) error {
	time.Sleep(l.delay)
	return l.memoryLedger.Claim(ctx, e, signed, owners)
}

func takeAll(t *testing.T, q *quota, n int) {
	t.Helper()
	if got, err := q.takeFor(t.Context(), someDay, ada, n); got != n {
		t.Errorf("got %d of %d tokens: %v", got, n, err)
	}
}

func slots() int { return slotSize }

func TestRequestsThatComeTogetherLeaveLessThanASlot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := &slowLedger{delay: time.Millisecond}
		q := newQuota(l, DefaultDailyQuota)
		var requests sync.WaitGroup
		for range 125 {
			requests.Go(func() { takeAll(t, q, 1) })
		}
		requests.Wait()
		if lost := DefaultDailyQuota - 125 - drain(t, slots, newQuota(l, DefaultDailyQuota)); lost >= slotSize {
			t.Errorf("a crash cost the account %d tokens", lost)
		}
	})
}

// Two replicas are asked in turn, and each may first finish another commit.
func TestARequestOutwaitsTwoSlowDisks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { takeAll(t, newQuota(&slowLedger{delay: 4 * 2 * time.Second}, 256), 8) })
}

func TestAYesThatComesTooLateIsKeptAsCredit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := newQuota(&slowLedger{delay: 2 * requestTimeout}, 256)
		request, cancel := context.WithTimeout(t.Context(), requestTimeout)
		defer cancel()
		if _, err := q.takeFor(request, someDay, ada, 256); !errors.Is(err, problem.LedgerUnavailable) {
			t.Errorf("got %v", err)
		}
		time.Sleep(2 * requestTimeout)
		takeAll(t, q, 256)
	})
}

func TestABusyIssuerKeepsAnAccountsCredit(t *testing.T) {
	q := newQuota(new(memoryLedger), slotSize)
	takeAll(t, q, 1)
	for i := range 2*maxTallies + 1 {
		q.tally(someDay.Number, account.Account{ID: account.ID(fmt.Sprint(i))})
	}
	takeAll(t, q, slotSize-1)
}

func TestCreditOutlastsAPlannedStopAndIsGivenOnce(t *testing.T) {
	l, dir, copied := new(memoryLedger), t.TempDir(), t.TempDir()
	restart := func(dir string) int {
		q := newQuota(l, slotSize)
		q.inherit(dir)
		n, _ := q.takeFor(t.Context(), someDay, ada, slotSize)
		return n
	}
	q := newQuota(l, slotSize)
	takeAll(t, q, 1)
	if err := errors.Join(q.bequeath(dir), os.CopyFS(copied, os.DirFS(dir))); err != nil {
		t.Fatal(err)
	}
	if first, again := restart(dir), restart(copied); first != slotSize-1 || again != 0 {
		t.Errorf("the next run gave %d tokens, and one on a copy of the disk %d", first, again)
	}
}

func TestCreditOutlastsPlannedStopsWhileTheLedgersRepliesAreLost(t *testing.T) {
	l, dir := new(lateLedger), t.TempDir()
	q := newQuota(l, slotSize)
	takeAll(t, q, 1)
	l.slow = true
	for range 2 {
		must(0, q.bequeath(dir))
		q = newQuota(l, slotSize)
		q.inherit(dir)
		q.claimInherited(t.Context(), someDay, manifest.LedgerEpoch{})
	}
	l.slow = false
	if got := drain(t, slots, q); got != slotSize-1 {
		t.Errorf("%d tokens were left", got)
	}
}

func TestNobodyRefusesWhileStoredCreditIsUnclaimed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, dir, l := newFleet(t, 10), t.TempDir(), &lateLedger{slow: true}
		must(f.takeAt(0, 2))
		must(0, f.issuers[0].quota.bequeath(dir))
		f.issuers[0].quota = newQuota(l, 10)
		f.issuers[0].quota.inherit(dir)
		if _, err := f.takeAt(1, 2); !errors.Is(err, problem.Unavailable) {
			t.Errorf("got %v", err)
		}
		l.slow = false
		if n, err := f.takeAt(1, 8); n != 8 {
			t.Errorf("%d tokens once the ledger answers: %v", n, err)
		}
	})
}

func TestARequestThatTookTheLastTokensAndFailedLeavesNoRefusalBehind(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(t, 10)
		s, o := f.issuers[0], order{who: ada, today: must(quotaEpoch(f.latest(), time.Now()))}
		got, err := s.take(t.Context(), o.today, s.quota.tally(o.today.Number, ada), 12)
		if got != 10 || !errors.Is(err, problem.QuotaExceeded) {
			t.Fatalf("got %d: %v", got, err)
		}
		if _, err := f.takeAt(0, 1); !errors.Is(err, problem.Unavailable) {
			t.Errorf("while that request may yet fail: %v", err)
		}
		s.cancel(o, bill{charged: got})
		must(f.takeAt(1, 1))
		held, _ := f.issuers[1].take(t.Context(), o.today, f.issuers[1].quota.tally(o.today.Number, ada), 9)
		f.issuers[1].cancel(o, bill{charged: held})
		if n, err := f.takeAt(0, 9); n != 9 {
			t.Errorf("%d of the 9 tokens that a peer holds: %v", n, err)
		}
	})
}
