package issuer

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"larchmere.example/blindlot/internal/operator/issuer/account"
	"larchmere.example/blindlot/internal/operator/ledger"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/wire/problem"
	"larchmere.example/blindlot/internal/wire/problem/outgoing"
	"larchmere.example/blindlot/internal/wire/token"
)

const (
	// maxMisses bounds the spent slots that one request may run into.
	maxMisses = 128
	// maxStalls bounds the tries in a row in which it meets only stopped shards. Those fail at once.
	maxStalls = 24
	// maxTallies bounds each of the two generations of remembered accounts.
	maxTallies = 1 << 17
)

// A spender is the ledger. A claim with no owners is a plain spend.
type spender interface {
	Claim(ctx context.Context, epoch manifest.LedgerEpoch, value [32]byte, owners []ledger.Owner) error
}

// A tally is what one issuer remembers of an account's recent requests in one class and day.
// It spares the ledger and the peers some work, and holds none of the quota: that is in the day's book.
type tally struct {
	// number is the day's epoch.
	number uint32
	day    dayID
	daily  uint64
	// walk and tried are under the quota's lock. tried has the copies of vouchers that this issuer has claimed.
	walk  walk
	tried []voucher
	// drained is when all issuers were last shown to hold nothing.
	drained atomic.Pointer[time.Time]
	// refunds counts the repeats that the ledger has shown, to bound the signing that an account gets for nothing.
	refunds atomic.Int32

	mu       sync.Mutex
	receipts []*receipt
	askers   []asker
	// grantsSpent says how far through each series the grants are known to be spent.
	grantsSpent map[series]uint32
}

// A tallyID tells apart the tallies of an account that changes class during a day. They
// draw on the same slots and credit, so the account gets no more than the larger quota.
type tallyID struct {
	day   dayID
	daily uint32
}

type quota struct {
	ledger spender
	// allShardsVote says whether any value could be claimed now. madeVoucher wakes the sender of the vouchers' copies.
	allShardsVote func() bool
	madeVoucher   chan struct{}
	// shardVotes says whether a value could be claimed now in a day's epoch.
	shardVotes func(number uint32, value [32]byte) bool
	// memory gives the ledger's for a day, by the latest manifest.
	memory func(number uint32) ledgerMemory
	// name is the issuer's.
	name string
	// daily is the quota of an account that is in no class.
	daily uint32
	// lostGrant says that a grant's spend has failed after it may have reached the ledger, and that no probe has succeeded since.
	lostGrant atomic.Bool
	// file is held while the bequest's file changes. It comes before mu.
	file sync.Mutex

	mu          sync.Mutex
	recent, old map[tallyID]*tally
	// books has today's and yesterday's, by the day's number.
	books map[uint32]*book
	// inherited is what the last run left, until the ledger has said whether this run may use it.
	inherited *bequest
	// stopped says that the books belong to the next run.
	stopped bool
}

func newQuota(ledger spender, daily uint32) *quota {
	return &quota{
		ledger: ledger, daily: daily, recent: map[tallyID]*tally{}, books: map[uint32]*book{},
		allShardsVote: func() bool { return false }, madeVoucher: make(chan struct{}, 1),
		shardVotes: func(uint32, [32]byte) bool { return false }, memory: func(uint32) ledgerMemory { return 0 },
	}
}

func (q *quota) of(a account.Account) token.Quota { return token.Quota(cmp.Or(a.DailyQuota, q.daily)) }

func (q *quota) tally(number uint32, a account.Account) *tally {
	return q.tallyOf(number, tallyID{dayOf(a.ID, number), uint32(q.of(a))})
}

func (q *quota) tallyOf(number uint32, id tallyID) *tally {
	q.mu.Lock()
	defer q.mu.Unlock()
	t := q.recent[id]
	if t == nil {
		if t = q.old[id]; t == nil {
			t = &tally{number: number, day: id.day, daily: uint64(id.daily), walk: newWalk(uint64(id.daily))}
		}
		delete(q.old, id)
		if len(q.recent) == maxTallies {
			q.recent, q.old = map[tallyID]*tally{}, q.recent
		}
		q.recent[id] = t
	}
	return t
}

// book returns a day's book. A new one ends those from before its yesterday, and the counts that were kept for yesterday. The caller holds the lock.
func (q *quota) book(number uint32) *book {
	if q.books[number] == nil {
		maps.DeleteFunc(q.books, func(earlier uint32, _ *book) bool { return earlier+1 < number })
		if yesterday := q.books[number-1]; yesterday != nil {
			clear(yesterday.Kept)
		}
		q.books[number] = newBook()
	}
	return q.books[number]
}

// with runs f on an account's holding, under the lock.
func (q *quota) with(number uint32, day dayID, f func(*holding)) {
	q.mu.Lock()
	defer q.mu.Unlock()
	h := q.book(number).open(shortID(day[:]))
	defer h.close()
	f(h)
}

var (
	errQuota     = problem.New(problem.QuotaExceeded, "the account has had all of today's tokens; the quota renews at 00:00 UTC")
	errSearching = problem.New(problem.Overloaded, "the account's quota is nearly used up and the search for the rest goes on; ask again")
	errStopping  = problem.New(problem.Unavailable, "the issuer is stopping")
	errNoSlot    = errors.New("every slot is taken, and this issuer has no credit")
)

func ledgerFailure(err error) error {
	return problem.New(problem.LedgerUnavailable, "the quota cannot be charged: %s", outgoing.Problem(err).Code)
}

// A search is what one request's own claims have met. It is under the quota's lock.
type search struct {
	buying                   bool
	misses, failures, stalls int
	failure                  error
}

// take reserves up to n tokens of a day whose slots are in epoch, from this issuer's credit and from free slots.
// The error says why it got fewer. The caller must release them.
//
// It buys only what the claims under way will not cover, so requests that come together leave less than one slot of credit between them.
func (q *quota) take(ctx context.Context, epoch manifest.LedgerEpoch, t *tally, n int) (granted int, err error) {
	q.mu.Lock()
	defer q.mu.Unlock()
	h := q.book(t.number).open(shortID(t.day[:]))
	defer h.close()
	h.wanted += n
	defer func() { h.wanted -= n - granted }()
	var s search
	for patient := true; !q.stopped; patient = q.await(ctx, h) {
		got := min(n-granted, h.credit(t.daily))
		h.Totals.Net -= int32(got)
		if h.wanted, h.reserved, granted = h.wanted-got, h.reserved+got, granted+got; granted < n {
			h.claimOwnVoucher()
		}
		switch {
		case granted == n:
			return n, nil
		case t.walk.ended() && len(h.Claims) == 0:
			return granted, errNoSlot
		case !patient:
			return granted, ledgerFailure(problem.LedgerUnavailable)
		case s.failures >= 2 || s.stalls >= maxStalls:
			return granted, ledgerFailure(s.failure)
		case s.misses >= maxMisses:
			return granted, errSearching
		}
		if uncovered := min(n-granted, h.wanted-h.claimsUnderWay()*slotSize); uncovered > 0 && !s.buying {
			q.buy(ctx, epoch, t.day, t.daily, h, h.nextClaims(&t.walk, slotsFor(uncovered)), &s)
		}
		if h.claimsUnderWay() == 0 {
			return granted, ledgerFailure(ledger.ErrNotTried)
		}
	}
	return granted, errStopping
}

// await lets go of the lock until the holding changes, and reports whether it did before ctx ended.
func (q *quota) await(ctx context.Context, h *holding) bool {
	if h.changed == nil {
		h.changed = make(chan struct{})
	}
	return q.awaitUnlocked(ctx, h.changed)
}

func (q *quota) awaitUnlocked(ctx context.Context, done <-chan struct{}) bool {
	q.mu.Unlock()
	defer q.mu.Lock()
	select {
	case <-done:
		return true
	case <-ctx.Done():
		return false
	}
}

// buy puts claims to the ledger, and returns at once. They go on even if the phone has gone,
// since a slot that is won stays to the account's credit. The caller holds the lock.
func (q *quota) buy(ctx context.Context, epoch manifest.LedgerEpoch, day dayID, daily uint64, h *holding, claims []*claim, s *search) {
	if s.buying = len(claims) > 0; !s.buying {
		return
	}
	ctx = context.WithoutCancel(ctx) // the ledger's client gives up within seconds
	answers := make([]error, len(claims))
	var asking sync.WaitGroup
	for i, c := range claims {
		c.underWay = true
		asking.Go(func() { answers[i] = q.ledger.Claim(ctx, epoch, day.slot(c.Round), c.Owners) })
	}
	go func() {
		asking.Wait()
		q.mu.Lock()
		defer q.mu.Unlock()
		failed, stalled := 0, 0
		for i, c := range claims {
			switch h.decide(c, answers[i]); {
			case answers[i] == nil:
			case c.stalled && !errors.Is(answers[i], problem.Overloaded):
				s.failure, stalled = answers[i], stalled+1
			case !errors.Is(answers[i], problem.TokenSpent):
				s.failure, failed = answers[i], 1
			case !c.Recount:
				s.misses++
			}
		}
		s.buying, s.failures = false, s.failures+failed
		if s.stalls++; stalled < len(claims) {
			s.stalls = 0
		}
		h.credit(daily) // counts the slots, in case the request has gone
		h.wake()
	}()
}

// release ends a request's hold on the tokens that it took of a day, and adds what became of them to the totals.
func (q *quota) release(number uint32, a account.Account, taken int, outcome totals) {
	if taken == 0 && outcome == (totals{}) {
		return
	}
	day := dayOf(a.ID, number)
	q.with(number, day, func(h *holding) {
		h.reserved = max(h.reserved-taken, 0) // the book may have ended meanwhile
		h.Totals.add(outcome)
		q.makeVoucher(h, number, &day)
		h.wake()
	})
}
