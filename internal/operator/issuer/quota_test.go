package issuer

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"larchmere.example/blindlot/internal/operator/issuer/account"
	"larchmere.example/blindlot/internal/operator/ledger"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/wire/problem"
)

// memoryLedger gives each value to one owner, and says yes to a plain spend once. It loses a share of requests, and the
// same share of replies.
type memoryLedger struct {
	spent sync.Map
	calls atomic.Int64
	loss  float64
}

func (l *memoryLedger) Claim(_ context.Context, _ manifest.LedgerEpoch, signed [32]byte, owners []ledger.Owner) error {
	l.calls.Add(1)
	if rand.Float64() < l.loss {
		return problem.LedgerUnavailable
	}
	if first, spent := l.spent.LoadOrStore(signed, append(slices.Clone(owners), 0)[0]); spent && !slices.Contains(owners, first.(ledger.Owner)) {
		return problem.TokenSpent
	}
	if rand.Float64() < l.loss {
		return problem.LedgerUnavailable
	}
	return nil
}

var ada = account.Account{ID: "ada"}

var someDay = manifest.LedgerEpoch{Kind: manifest.Quota, Number: 20_000}

// takeFor charges an account as an issuer with no peers does.
func (q *quota) takeFor(ctx context.Context, day manifest.LedgerEpoch, a account.Account, n int) (int, error) {
	q.claimInherited(ctx, day, manifest.LedgerEpoch{})
	got, err := q.take(ctx, day, q.tally(day.Number, a), n)
	q.release(day.Number, a, got, totals{Signed: uint32(got)})
	return got, err
}

// drain asks each issuer from several phones at once until it says that the quota is gone.
func drain(t *testing.T, size func() int, issuers ...*quota) int {
	var total atomic.Int64
	var wg sync.WaitGroup
	for i := range 4 * len(issuers) {
		wg.Go(func() {
			for {
				n, err := issuers[i%len(issuers)].takeFor(t.Context(), someDay, ada, size())
				if total.Add(int64(n)); errors.Is(err, errNoSlot) {
					return
				}
			}
		})
	}
	wg.Wait()
	return int(total.Load())
}

func TestQuotaIsExactAcrossIssuers(t *testing.T) {
	for _, daily := range []uint32{1, 15, 16, 17, 1000, 20_001} {
		for name, size := range map[string]func() int{"single": func() int { return 1 }, "mixed": func() int { return 1 + rand.N(256) }} {
			l := new(memoryLedger)
			if got := drain(t, size, newQuota(l, daily), newQuota(l, daily), newQuota(l, daily)); got != int(daily) {
				t.Errorf("%s requests got %d tokens of %d", name, got, daily)
			}
			if got := drain(t, size, newQuota(l, daily)); got != 0 {
				t.Errorf("a restarted issuer gave %d more", got)
			}
		}
	}
}

func TestLostSpendsCostNoQuota(t *testing.T) {
	l := &memoryLedger{loss: 0.1}
	if got := drain(t, func() int { return 16 }, newQuota(l, 16_000), newQuota(l, 16_000)); got != 16_000 {
		t.Errorf("got %d of 16000", got)
	}
}

func TestOutageCostsNoQuota(t *testing.T) {
	l := &memoryLedger{loss: 1}
	q := newQuota(l, 100)
	for range 50 {
		if _, err := q.takeFor(t.Context(), someDay, ada, 16); !errors.Is(err, problem.LedgerUnavailable) {
			t.Fatal(err)
		}
	}
	if l.loss = 0; drain(t, func() int { return 16 }, q) != 100 {
		t.Error("quota was lost")
	}
}

func TestForgetfulIssuersFindFreeSlotsQuickly(t *testing.T) {
	const daily, batches = 2_000_000, 2_000_000 / slotSize / 2
	l := new(memoryLedger)
	for range batches {
		if n, err := newQuota(l, daily).takeFor(t.Context(), someDay, ada, slotSize); n != slotSize {
			t.Fatal(n, err)
		}
	}
	// Using half of the quota takes 2 ln 2 = 1.39 tries a batch.
	if tries := float64(l.calls.Load()) / batches; tries > 1.5 {
		t.Errorf("%.2f tries a batch", tries)
	}
}

func TestExhaustionIsRememberedForOneAccountAndDay(t *testing.T) {
	l := new(memoryLedger)
	q := newQuota(l, 64)
	drain(t, func() int { return 64 }, q)
	if calls := l.calls.Load(); calls != 64/slotSize {
		t.Errorf("%d spends", calls)
	}
	tomorrow := someDay
	tomorrow.Number++
	a, _ := q.takeFor(t.Context(), tomorrow, ada, 64)
	b, _ := q.takeFor(t.Context(), someDay, account.Account{ID: "bob"}, 64)
	if a != 64 || b != 64 {
		t.Errorf("tomorrow gave %d, another account %d", a, b)
	}
}

// lateLedger records each spend, but while it is slow its reply comes after the caller has given up.
type lateLedger struct {
	memoryLedger
	slow bool
}

func (l *lateLedger) Claim(ctx context.Context, e manifest.LedgerEpoch, signed [32]byte, owners []ledger.Owner) error {
	if err := l.memoryLedger.Claim(ctx, e, signed, owners); !l.slow {
		return err
	}
	return problem.LedgerUnavailable
}

func TestASlowLedgerDoesNotBurnTheDay(t *testing.T) {
	l := &lateLedger{slow: true}
	issuers := []*quota{newQuota(l, DefaultDailyQuota), newQuota(l, DefaultDailyQuota), newQuota(l, DefaultDailyQuota)}
	const tries, batch = 48, 32
	for i := range tries {
		if n, _ := issuers[i%3].takeFor(t.Context(), someDay, ada, batch); n > 0 {
			t.Fatal("tokens were granted with no yes from the ledger")
		}
	}
	l.slow = false
	// Each issuer risks the first batch that it is asked for, and nothing after that.
	if left := drain(t, func() int { return batch }, issuers[0]); left < DefaultDailyQuota-len(issuers)*batch {
		t.Errorf("%d refused requests for %d tokens left %d of the day's %d", tries, batch, left, DefaultDailyQuota)
	}
}

func TestASpendThatIsGivenUpCostsNoQuota(t *testing.T) {
	l := &lateLedger{slow: true}
	q := newQuota(l, DefaultDailyQuota)
	got, _ := q.takeFor(t.Context(), someDay, ada, 256)
	l.slow = false
	if lost := DefaultDailyQuota - got - drain(t, slots, q); lost != 0 {
		t.Errorf("%d tokens were lost", lost)
	}
}

func TestAChangeOfClassGivesAtMostTheLargerQuota(t *testing.T) {
	q, total := newQuota(new(memoryLedger), 32), 0
	for _, c := range []struct {
		class uint32
		want  int
	}{{0, 32}, {160, 160}, {64, 160}, {0, 160}} {
		n, _ := q.takeFor(t.Context(), someDay, account.Account{ID: ada.ID, DailyQuota: c.class}, 256)
		total += n
		if total != c.want {
			t.Errorf("with a class's quota of %d the account has had %d tokens, want %d", c.class, total, c.want)
		}
	}
}

func TestAHigherClassGetsTheRestOfASlot(t *testing.T) {
	q := newQuota(new(memoryLedger), 3)
	takeAll(t, q, 2)
	if n, _ := q.takeFor(t.Context(), someDay, account.Account{ID: ada.ID, DailyQuota: 20}, 256); n != 18 {
		t.Errorf("after 2 tokens, a quota of 20 gave %d more", n)
	}
}
