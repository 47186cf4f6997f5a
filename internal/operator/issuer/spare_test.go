package issuer

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"larchmere.example/blindlot/internal/operator/ledger"
	"larchmere.example/blindlot/internal/testkit/known"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/wire/problem"
)

// runOn starts a run with a quota of 256 on a data folder, and returns how to crash it.
func runOn(t *testing.T, l spender, dir string) (q *quota, crash func()) {
	q = newQuota(l, 256)
	q.inherit(dir)
	q.readSpares(dir)
	ctx, cancel := context.WithCancel(t.Context())
	go q.keepSpares(ctx, dir, slog.New(slog.NewTextHandler(t.Output(), nil)))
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

func TestTheSpareSlotsOfManyAccountsReachASlowDiskWithinASweep(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files, began := map[string][]byte{}, time.Now()
		for i := range 400 {
			files[strconv.Itoa(i)] = nil
		}
		var stored atomic.Int64
		must(0, storeAll(t.Context(), files, func(string, []byte) error {
			time.Sleep(30 * time.Millisecond)
			stored.Add(1)
			return nil
		}))
		if took := time.Since(began); stored.Load() != 400 || took > sweepEvery {
			t.Errorf("%d were stored in %v", stored.Load(), took)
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
			if got := must(filepath.Glob(filepath.Join(dir, sparesDir, "*", "*"))); len(got) != files {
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
