package issuer

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"larchmere.example/blindlot/internal/base/durable"
	"larchmere.example/blindlot/internal/base/durable/summed"
	"larchmere.example/blindlot/internal/operator/issuer/account"
	"larchmere.example/blindlot/internal/operator/ledger"
	"larchmere.example/blindlot/internal/testkit/known"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/wire/problem"
)

// runOn starts a run with a quota of 256 on a data folder, and returns how to crash it.
func runOn(t *testing.T, l spender, dir string) (q *quota, crash func()) {
	q = newQuota(l, 256)
	q.inherit(dir)
	ctx, cancel := context.WithCancel(t.Context())
	go q.keepSpares(ctx, q.readSpares(dir), slog.New(slog.NewTextHandler(t.Output(), nil)))
	return q, func() { cancel(); synctest.Wait() }
}

// muteLedger stores claims and, while mute, loses every reply.
type muteLedger struct {
	slowLedger
	mute atomic.Bool
}

func (l *muteLedger) Claim(ctx context.Context, e manifest.LedgerEpoch, signed [32]byte, owners []ledger.Owner) error {
	err := l.slowLedger.Claim(ctx, e, signed, owners)
	if l.mute.Load() {
		return problem.LedgerUnavailable
	}
	return err
}

// giveUp asks for n tokens, and waits one second for them.
func giveUp(t *testing.T, q *quota, n int) int {
	request, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	got, _ := q.takeFor(request, someDay, ada, n)
	return got
}

// failedRequests are the ways in which a request for 128 tokens is paid for and not signed. Each ends as the ledger's last call does.
var failedRequests = map[string]func(*testing.T, *quota, *muteLedger){
	"given up before the ledger answers": func(t *testing.T, q *quota, _ *muteLedger) {
		giveUp(t, q, 128)
		time.Sleep(2 * time.Second)
	},
	"never answered by the ledger": func(t *testing.T, q *quota, l *muteLedger) {
		l.mute.Store(true)
		q.takeFor(t.Context(), someDay, ada, 128)
		l.mute.Store(false)
	},
	"given up while it is signed": func(t *testing.T, q *quota, _ *muteLedger) {
		charged, _ := q.take(t.Context(), someDay, q.tally(someDay.Number, ada), 128)
		(&server{quota: q}).cancel(order{who: ada, today: someDay}, bill{charged: charged})
	},
}

func TestACrashDoesNotCostTheBatchOfARequestThatFailed(t *testing.T) {
	for name, fail := range failedRequests {
		synctest.Test(t, func(t *testing.T) {
			l, dir := &muteLedger{slowLedger: slowLedger{delay: 3 * time.Second}}, t.TempDir()
			for range 3 {
				q, crash := runOn(t, l, dir)
				fail(t, q, l)
				time.Sleep(3 * sweepEvery)
				crash()
			}
			q, _ := runOn(t, l, dir)
			if got := drain(t, slots, q); got != 256 {
				t.Errorf("%s: the account got %d tokens of 256", name, got)
			}
		})
	}
}

func spareFilesIn(dir string) []string {
	return must(filepath.Glob(filepath.Join(dir, sparesDir, "*", "*")))
}

func nth(i int) account.Account { return account.Account{ID: account.ID(strconv.Itoa(i))} }

// leaveBatch pays for 64 tokens and returns them, as a request does that is given up while it is signed.
func leaveBatch(t *testing.T, q *quota, a account.Account) {
	charged := must(q.take(t.Context(), someDay, q.tally(someDay.Number, a), 64))
	(&server{quota: q}).cancel(order{who: a, today: someDay}, bill{charged: charged})
}

// wantLeft takes what is left of an account's quota.
func wantLeft(t *testing.T, q *quota, a account.Account, want int) {
	t.Helper()
	if got, _ := q.take(t.Context(), someDay, q.tally(someDay.Number, a), 1000); got != want {
		t.Errorf("account %s got %d tokens of %d", a.ID, got, want)
	}
}

// Each file costs two syncs, which a slow disk does in turn.
func TestTheSpareSlotsOfManyAccountsShareOneFile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, dir := new(memoryLedger), t.TempDir()
		q, crash := runOn(t, l, dir)
		for i := range 400 {
			leaveBatch(t, q, nth(i))
		}
		time.Sleep(2*sweepEvery + 1)
		if n := len(spareFilesIn(dir)); n != 1 {
			t.Errorf("%d files", n)
		}
		// A third of the accounts use their slots, and a third exchange them for others, which outdates their entries.
		for i := 0; i < 399; i += 3 {
			must(q.takeFor(t.Context(), someDay, nth(i), 64))
			leaveBatch(t, q, nth(i+1))
		}
		for range 2 {
			time.Sleep(time.Minute)
			crash()
			q, crash = runOn(t, l, dir)
		}
		for i := range 399 {
			wantLeft(t, q, nth(i), []int{192, 256, 256}[i%3])
		}
		wantLeft(t, q, nth(399), 256)
	})
}

func TestSpareSlotsThatCouldNotBeStoredAreTriedAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, dir := new(memoryLedger), t.TempDir()
		q, crash := runOn(t, l, dir)
		inTheWay := filepath.Join(dir, sparesDir)
		must(0, os.WriteFile(inTheWay, nil, 0o600))
		leaveBatch(t, q, ada)
		time.Sleep(3*sweepEvery + 1)
		must(0, os.Remove(inTheWay))
		time.Sleep(sweepEvery)
		crash()
		q, _ = runOn(t, l, dir)
		wantLeft(t, q, ada, 256)
	})
}

func TestAFileWithOneAccountsSpareSlotsOpens(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir, day := t.TempDir(), dayOf(ada.ID, someDay.Number)
		path := filepath.Join(dir, sparesDir, fmt.Sprintf("%d/%x", someDay.Number, day[:8]))
		entry := fmt.Appendf(nil, `{"number":%d,"id":%s,"rounds":[2147483650,2147483651]}`, someDay.Number, must(json.Marshal(shortID(day[:]))))
		must(0, errors.Join(durable.MkdirAll(filepath.Dir(path)), summed.Write(path, entry, 0o600)))
		q, _ := runOn(t, new(memoryLedger), dir)
		wantLeft(t, q, ada, 256+2*slotSize)
		if time.Sleep(time.Minute); len(spareFilesIn(dir)) != 0 {
			t.Error("the file stays once its slots are used")
		}
	})
}

func TestCopiesOfSpareSlotsGiveNothingTwice(t *testing.T) {
	for name, fail := range failedRequests {
		synctest.Test(t, func(t *testing.T) {
			l, dir := &muteLedger{slowLedger: slowLedger{delay: 3 * time.Second}}, t.TempDir()
			q, crash := runOn(t, l, dir)
			fail(t, q, l)
			time.Sleep(time.Minute)
			var runs []*quota
			for range 2 {
				copied := t.TempDir()
				must(0, os.CopyFS(copied, os.DirFS(dir)))
				twin, _ := runOn(t, l, copied)
				runs = append(runs, twin)
			}
			crash()
			must(0, q.bequeath(dir))
			heir, _ := runOn(t, l, dir)
			if got := drain(t, func() int { return 1 + rand.N(64) }, append(runs, heir)...); got != 256 {
				t.Errorf("%s: the account got %d tokens of 256", name, got)
			}
		})
	}
}

func TestSpareSlotsLeaveTheDiskOnceUsedOrOld(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir := t.TempDir()
		q, _ := runOn(t, &slowLedger{delay: 3 * time.Second}, dir)
		want := func(files int, when string) {
			time.Sleep(time.Minute)
			if got := spareFilesIn(dir); len(got) != files {
				t.Errorf("%s: %v", when, got)
			}
		}
		giveUp(t, q, 64)
		want(1, "after a request that was given up")
		takeAll(t, q, 64)
		want(0, "after its retry")
		giveUp(t, q, 64)
		want(1, "after another")
		must(q.takeFor(t.Context(), manifest.LedgerEpoch{Kind: manifest.Quota, Number: someDay.Number + 2}, ada, 1))
		want(0, "two days later")
	})
}

// journal/lost-data-that-stays.md says why no issuer can avoid this.
func TestKnownIssueACrashCostsTheBatchOfARequestThatIsUnderWay(t *testing.T) {
	known.Simulate(t, func(t *testing.T) {
		l, dir := new(memoryLedger), t.TempDir()
		q, crash := runOn(t, l, dir)
		must(q.take(t.Context(), someDay, q.tally(someDay.Number, ada), 128))
		crash()
		q, _ = runOn(t, l, dir)
		lost := 256 - drain(t, slots, q)
		known.Issue(t, lost >= slotSize, "the crash cost %d tokens", lost)
	})
}

// With no peer to hold a voucher's copy, the rest of a slot is only in the issuer's memory until a planned stop.
func TestKnownIssueACrashCostsAnAccountItsCredit(t *testing.T) {
	known.Simulate(t, func(t *testing.T) {
		l, dir := new(memoryLedger), t.TempDir()
		q, crash := runOn(t, l, dir)
		signed := must(q.takeFor(t.Context(), someDay, ada, 1))
		time.Sleep(time.Minute)
		crash()
		q, _ = runOn(t, l, dir)
		lost := 256 - signed - drain(t, slots, q)
		known.Issue(t, lost > 0, "a crash a minute after the last request cost %d tokens", lost)
	})
}
