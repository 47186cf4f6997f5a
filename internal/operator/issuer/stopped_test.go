package issuer

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"larchmere.example/blindlot/internal/operator/ledger"
	"larchmere.example/blindlot/internal/testkit/known"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/wire/problem"
	"larchmere.example/blindlot/internal/wire/token"
	"larchmere.example/blindlot/internal/wire/token/issuing"
)

// twoShards is a ledger of which one shard can be stopped.
type twoShards struct {
	memoryLedger
	stopped atomic.Bool
}

func (l *twoShards) Claim(ctx context.Context, e manifest.LedgerEpoch, value [32]byte, owners []ledger.Owner) error {
	if l.stopped.Load() && value[0]%2 == 0 {
		return ledger.ErrNotTried
	}
	return l.memoryLedger.Claim(ctx, e, value, owners)
}

func TestAStoppedShardHoldsBackOnlyItsOwnSlots(t *testing.T) {
	const daily = 20_000
	sound := 0
	for j := range slotRound(daily / slotSize) {
		sound += int(dayOf(ada.ID, someDay.Number).slot(j)[0]%2) * slotSize
	}
	l := new(twoShards)
	q := newQuota(l, daily)
	// These claims get no answer as the shard stops, and are as many as an issuer may have undecided.
	walk := &q.tally(someDay.Number, ada).walk
	q.with(someDay.Number, dayOf(ada.ID, someDay.Number), func(h *holding) {
		for _, c := range walk.claim(h, maxUndecided) {
			h.decide(c, problem.LedgerUnavailable)
		}
	})
	l.stopped.Store(true)
	had := 0
	for ; had < sound; had += slotSize {
		if n, err := q.takeFor(t.Context(), someDay, ada, slotSize); n != slotSize {
			t.Fatalf("after %d of the sound shard's %d tokens: %v", had, sound, err)
		}
	}
	if n, err := q.takeFor(t.Context(), someDay, ada, 1); n > 0 || !errors.Is(err, problem.LedgerUnavailable) {
		t.Errorf("beyond those it got %d tokens, and the error %v", n, err)
	}
	if l.stopped.Store(false); had+drain(t, slots, q) != daily {
		t.Error("the stopped shard's slots did not all come back with it")
	}
}

func TestRestartsBesideAStoppedShardHoldBackNoCredit(t *testing.T) {
	l, dir := new(twoShards), t.TempDir()
	q := newQuota(l, 40)
	must(q.takeFor(t.Context(), someDay, ada, 20))
	l.stopped.Store(true)
	for left := 12; left > 0; left-- {
		q.shardVotes = func(_ uint32, value [32]byte) bool { return value[0]%2 != 0 }
		must(0, q.bequeath(dir))
		q = newQuota(l, 40)
		q.inherit(dir)
		if q.claimInherited(t.Context(), someDay, manifest.LedgerEpoch{}); q.awaitsBequest() {
			t.Fatalf("the books wait for the stopped shard, %d restarts before the last", left)
		}
	}
	l.stopped.Store(false)
	wantLeft(t, q, ada, 20)
}

func TestCreditBesideAStoppedShardGetsAVoucher(t *testing.T) {
	for _, someVote := range []bool{true, false} {
		l := new(twoShards)
		q := newQuota(l, 10)
		q.allShardsVote = func() bool { return !l.stopped.Load() }
		q.shardVotes = func(_ uint32, value [32]byte) bool { return someVote && value[0]%2 != 0 }
		const accounts = 20
		for i := range accounts {
			must(q.take(t.Context(), someDay, q.tally(someDay.Number, nth(i)), 2))
		}
		l.stopped.Store(true)
		for i := range accounts {
			q.release(someDay.Number, nth(i), 2, totals{Signed: 2})
		}
		files := q.readSpares(t.TempDir())
		sweep := func() { q.sweep(files); q.sweep(files); q.sweep(files) }
		if sweep(); !someVote {
			if early := q.unsent().Vouchers; len(early) > 0 {
				t.Fatalf("%d vouchers lie on stopped shards", len(early))
			}
			l.stopped.Store(false)
			sweep()
		}
		if made := len(q.unsent().Vouchers); made != accounts {
			t.Fatalf("with some shard voting %v, %d of %d accounts have a voucher", someVote, made, accounts)
		}
		for i := range accounts {
			if got, err := q.takeFor(t.Context(), someDay, nth(i), 10); got != 8 {
				t.Errorf("a voucher for 8 tokens gave %d: %v", got, err)
			}
		}
	}
}

// No other shard can know whether the account's only slot has been won.
func TestKnownIssueAStoppedShardHoldsBackAWholeSmallQuota(t *testing.T) {
	l := new(twoShards)
	l.stopped.Store(true)
	q, starved := newQuota(l, 10), 0
	for i := range 40 {
		if got, _ := q.takeFor(t.Context(), someDay, nth(i), 1); got == 0 {
			starved++
		}
	}
	known.Issue(t, starved > 0, "%d of 40 accounts got no token beside one stopped shard of two", starved)
}

// splitLedger refuses every receipt, as the ledger refuses all claimants that split its votes.
type splitLedger struct{ memoryLedger }

func (l *splitLedger) Claim(ctx context.Context, e manifest.LedgerEpoch, value [32]byte, owners []ledger.Owner) error {
	if owners[0] != sealReader && owners[0] != sealWriter {
		return ledger.ErrSplit
	}
	return l.memoryLedger.Claim(ctx, e, value, owners)
}

func TestOnlyAReceiptThatSomeIssuerWonUndoesACharge(t *testing.T) {
	refunds := func(l spender) (n int) {
		q := newQuota(l, 100)
		for i := range 2 * maxReceipts {
			if q.paidBefore(t.Context(), order{today: someDay}, q.tally(someDay.Number, ada), requestID{1}, []int{8}) {
				n++
			}
			if q.paidBefore(t.Context(), order{today: someDay}, q.tally(someDay.Number, ada), requestID{1}, []int{9 + i}) {
				t.Error("a receipt paid for more tokens than were signed")
			}
		}
		return n
	}
	if won, split := refunds(new(memoryLedger)), refunds(new(splitLedger)); won != maxReceipts || split != 0 {
		t.Errorf("%d charges were undone after a receipt was won, and %d after a split vote", won, split)
	}
}

func TestBreaksCostAnAccountNoQuestionAndGiveItOnlyTwoBatchesEach(t *testing.T) {
	simulate(t, func(f *fleet, quota int) {
		p, answered := f.newPhone(), 0
		f.await(0, 6)
		for range manifest.KeysAhead {
			for range (quota + 3) / 4 {
				if ok, _ := p.ask(); ok {
					answered++
				}
			}
			if err := p.Refill(f.t.Context()); err != nil && !errors.Is(err, problem.QuotaExceeded) { // so that it has the most to lose
				f.t.Fatal(err)
			}
			time.Sleep(time.Minute)
			f.breaks.Add(1)
		}
		if answered += p.askAll(); answered < quota || answered > quota+manifest.KeysAhead*2*token.Quota(quota).Batch() {
			f.t.Errorf("%d questions were answered", answered)
		}
		if f.await(1, 6); p.askAll() > quota+token.Quota(quota).NearReserve() {
			f.t.Error("the next day's quota is raised too")
		}
	})
}

// A phone of 3c689641 goes on with the promised key, and uses up four tokens for each question that they fail.
func TestNoQuotaIsSpentOnAKeyThatEveryShardHasLost(t *testing.T) {
	for name, c := range map[string]struct {
		broken []uint16
		want   error
	}{"one shard of two": {[]uint16{1}, nil}, "both shards": {[]uint16{0, 1}, problem.StaleKey}} {
		synctest.Test(t, func(t *testing.T) {
			f := newFleet(t, 256)
			promised := f.latest().Token.Epoch
			f.broken = c.broken
			f.breaks.Add(1)
			for epoch, want := range map[uint32]error{promised: c.want, promised + 1: nil} {
				request := must(token.NewRequest(dailyKeys()[epoch].Public(), 8))
				if _, err := f.issuers[0].resolveNow(must(issuing.ParseRuns(request.Body(), true))); !errors.Is(err, want) {
					t.Errorf("%s, epoch %d: got %v, want %v", name, epoch, err, want)
				}
			}
		})
	}
}
