package issuer

import (
	"cmp"
	"context"
	cryptorand "crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"

	"larchmere.example/blindlot/internal/operator/issuer/account"
	"larchmere.example/blindlot/internal/operator/ledger"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/wire/problem"
)

// An account's day is cut into numbered slots of slotSize tokens, and the ledger
// says yes to each slot once. So no mix of issuers, restarts and retries can sign
// more than the quota, and all that an issuer remembers is a saving that it may lose.
const (
	// slotSize must be the same at every issuer, in every version.
	slotSize = 16
	// maxMisses bounds the spent slots that one request may run into.
	maxMisses = 128
	// maxTallies bounds each of the two generations of remembered accounts.
	maxTallies = 1 << 17
)

// A spender is the ledger.
type spender interface {
	Spend(ctx context.Context, epoch manifest.LedgerEpoch, signed [32]byte) error
}

// A dayID names one account's day.
type dayID [32]byte

func dayOf(a account.ID, day uint32) dayID {
	return sha256.Sum256(append(binary.BigEndian.AppendUint32([]byte("blindlot quota day v1\n"), day), a...))
}

func (d dayID) slot(j uint64) [32]byte {
	return sha256.Sum256(binary.BigEndian.AppendUint64(append([]byte("blindlot quota slot v1\n"), d[:]...), j))
}

// A tally is what one issuer knows of one account's day. Any free slot will do, so
// it walks the slots in a random order of its own: the expected number of tries is
// one over the share that is free, however large the quota, and no issuer needs to
// know how far another has got.
type tally struct {
	// daily is the quota, and slots how many slots it fills.
	daily, slots uint64

	mu            sync.Mutex
	start, stride uint64
	walked        uint64
	unsure        []uint64 // slots whose spend failed, and which may still be free
	pending       int      // spends under way
	credit        int      // tokens paid for and not yet signed
}

// A tallyID tells apart the tallies of an account that changes class during a day. They
// draw on the same slots, so the account gets no more than the larger quota.
type tallyID struct {
	day   dayID
	daily uint32
}

type quota struct {
	ledger spender
	// daily is the quota of an account that is in no class.
	daily uint32
	// doubtful says that a spend has failed after it may have reached the ledger, and that
	// no probe has succeeded since.
	doubtful atomic.Bool

	mu          sync.Mutex
	recent, old map[tallyID]*tally
}

func newQuota(ledger spender, daily uint32) *quota {
	return &quota{ledger: ledger, daily: daily, recent: map[tallyID]*tally{}}
}

func (q *quota) tally(day dayID, a account.Account) *tally {
	id := tallyID{day, cmp.Or(a.DailyQuota, q.daily)}
	q.mu.Lock()
	defer q.mu.Unlock()
	if t := q.recent[id]; t != nil {
		return t
	}
	t := q.old[id]
	if t == nil {
		t = newTally(uint64(id.daily))
	}
	if len(q.recent) == maxTallies {
		q.recent, q.old = map[tallyID]*tally{}, q.recent
	}
	q.recent[id] = t
	return t
}

func newTally(daily uint64) *tally {
	t := &tally{daily: daily, slots: (daily + slotSize - 1) / slotSize}
	t.start = rand.Uint64N(t.slots)
	for t.stride == 0 || gcd(t.stride, t.slots) != 1 {
		t.stride = 1 + rand.Uint64N(t.slots)
	}
	return t
}

func gcd(a, b uint64) uint64 {
	for b != 0 {
		a, b = b, a%b
	}
	return a
}

var (
	errQuota     = problem.New(problem.QuotaExceeded, "the account has had all of today's tokens; the quota renews at 00:00 UTC")
	errSearching = problem.New(problem.Overloaded, "the account's quota is nearly used up and the search for the rest goes on; ask again")
)

// take charges an account for up to n tokens, and returns how many it may have. The
// error is nil if that is at least one.
func (q *quota) take(ctx context.Context, epoch manifest.LedgerEpoch, a account.Account, n int) (int, error) {
	day := dayOf(a.ID, epoch.Number)
	t := q.tally(day, a)
	var granted, misses, failures int
	var failure error
	for {
		t.mu.Lock()
		fromCredit := min(n-granted, t.credit)
		t.credit -= fromCredit
		granted += fromCredit
		var slots []uint64
		// A failed spend is tried once more, on a slot that may lie on another shard.
		if misses < maxMisses && failures < 2 && ctx.Err() == nil {
			slots = t.next((n - granted + slotSize - 1) / slotSize)
		}
		exhausted := t.walked == t.slots && len(t.unsure) == 0 && t.pending == 0
		t.mu.Unlock()

		switch {
		case len(slots) > 0:
		case granted > 0:
			return granted, nil
		case exhausted:
			return 0, errQuota
		case failure != nil:
			return 0, problem.New(problem.LedgerUnavailable, "the quota cannot be charged: %s", problem.From(failure).Code)
		default:
			return 0, errSearching
		}

		results := q.spend(ctx, epoch, day, slots)
		t.mu.Lock()
		t.pending -= len(slots)
		failed, won := 0, 0
		for i, err := range results {
			switch {
			case err == nil:
				won += int(min(slotSize, t.daily-slots[i]*slotSize))
			case errors.Is(err, problem.TokenSpent):
				misses++
			default:
				failure, failed = err, 1
				t.unsure = append(t.unsure, slots[i])
			}
		}
		used := min(won, n-granted)
		t.credit += won - used
		t.mu.Unlock()
		granted, failures = granted+used, failures+failed
	}
}

// next returns up to n slots to try: new ones first, so that a dead shard does not
// block the walk, and unsure ones when there are many or nothing else is left.
func (t *tally) next(n int) (next []uint64) {
	const maxUnsure = 64
	for ; len(next) < n && t.walked < t.slots && len(t.unsure) < maxUnsure; t.walked++ {
		next = append(next, (t.start+t.walked*t.stride)%t.slots)
	}
	retried := min(n-len(next), len(t.unsure))
	next, t.unsure = append(next, t.unsure[:retried]...), t.unsure[retried:]
	t.pending += len(next)
	return next
}

// spend returns the outcome of each slot's spend. It waits for them even if the phone has
// gone, since a slot that is won stays to the account's credit.
func (q *quota) spend(ctx context.Context, epoch manifest.LedgerEpoch, day dayID, slots []uint64) []error {
	ctx = context.WithoutCancel(ctx) // the ledger's client gives up within seconds
	if err := q.probe(ctx, epoch); err != nil {
		return slices.Repeat([]error{err}, len(slots))
	}
	results := make([]error, len(slots))
	var wg sync.WaitGroup
	for i := 1; i < len(slots); i++ {
		wg.Go(func() { results[i] = q.ledger.Spend(ctx, epoch, day.slot(slots[i])) })
	}
	results[0] = q.ledger.Spend(ctx, epoch, day.slot(slots[0]))
	wg.Wait()
	for _, err := range results {
		if err != nil && !errors.Is(err, problem.TokenSpent) && !errors.Is(err, ledger.ErrNotTried) {
			q.doubtful.Store(true)
		}
	}
	return results
}

// probe keeps accounts' slots from a ledger that records spends but answers too late, where
// each try would use one up for nothing. After such a failure it spends random values, which
// cost nobody anything, until the ledger says yes to one in time.
func (q *quota) probe(ctx context.Context, epoch manifest.LedgerEpoch) error {
	if !q.doubtful.Load() {
		return nil
	}
	err := q.ledger.Spend(ctx, epoch, sha256.Sum256([]byte("blindlot quota probe v1\n"+cryptorand.Text())))
	if err == nil {
		q.doubtful.Store(false)
	}
	return err
}

// refund returns tokens that were charged for and never signed.
func (q *quota) refund(epoch manifest.LedgerEpoch, a account.Account, n int) {
	t := q.tally(dayOf(a.ID, epoch.Number), a)
	t.mu.Lock()
	defer t.mu.Unlock()
	t.credit += n
}
