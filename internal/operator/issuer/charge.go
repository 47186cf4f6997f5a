package issuer

import (
	"cmp"
	"context"
	"errors"
	"math"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"

	"larchmere.example/blindlot/internal/operator/issuer/account"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/wire/problem"
	"larchmere.example/blindlot/internal/wire/token"
)

// An order is a request for tokens whose keys are known.
type order struct {
	who  account.Account
	jobs []job
	// witnessed is the time that decided which day it is.
	witnessed time.Time
	// today and yesterday are the ledger's epochs for those days' slots, and grants that for reserves. yesterday is zero if it is closed.
	today, yesterday, grants manifest.LedgerEpoch
	// breaks counts the token keys that have given way today because a shard had a break or stayed stopped.
	breaks int
	wallet
}

// today returns the tally that an order is charged to. A break costs a phone the tokens that it holds,
// which are at most two batches, so each adds that many to the day's quota.
func (q *quota) today(o order) *tally {
	daily := q.of(o.who)
	raised := min(uint64(daily)+uint64(2*o.breaks*daily.Batch()), math.MaxUint32) //nolint:gosec // Neither is negative.
	return q.tallyOf(o.today.Number, tallyID{dayOf(o.who.ID, o.today.Number), uint32(raised)})
}

// wallet is what a request says of the phone's wallet.
type wallet struct {
	// counts says that the phone has sent token.ReserveField. It gets small batches of a small quota, and its balance.
	counts bool
	// matured is the number of tokens in its reserve that are to be charged to today.
	matured int
}

func walletOf(h http.Header) (wallet, error) {
	field := h.Get(token.ReserveField)
	if field == "" {
		return wallet{}, nil
	}
	matured, err := strconv.ParseUint(field, 10, 8)
	if err != nil {
		return wallet{}, problem.New(problem.Malformed, "%s must be a number from 0 to 255", token.ReserveField)
	}
	return wallet{true, int(matured)}, nil
}

// A bill says what an order may have.
type bill struct {
	granted []int // for each job
	charged int   // to today
	drawn   int   // from yesterday
	unused  int   // of what was paid towards the reserve
	ended   bool  // today's quota did not cover the order
}

// charge decides how much of an order is signed. The error is nil if that is at least one token, and the caller must then
// settle or cancel the bill. had is what the account is known to have been charged today.
func (s *server) charge(ctx context.Context, o order, had int) (bill, error) {
	b, wanted := bill{granted: make([]int, len(o.jobs))}, 0
	for _, j := range o.jobs {
		if j.ahead == 0 {
			wanted += len(j.blinded)
		}
	}
	if o.counts {
		wanted = min(wanted, s.quota.of(o.who).Batch())
	}
	wishes, wished := s.quota.wishes(o)
	// Yesterday's spends go beside today's, so that a slow ledger is waited for once.
	var refusal, unpaid error
	var drawing sync.WaitGroup
	if wished > o.matured && o.yesterday.Kind == manifest.Quota {
		drawing.Go(func() {
			if b.drawn, unpaid = s.take(ctx, o.yesterday, s.quota.tally(o.today.Number-1, o.who), wished-o.matured); b.drawn > 0 {
				unpaid = nil
			}
		})
	}
	// The slots bound an account by its largest quota of the day. What it has had holds it to its present one.
	today := s.quota.today(o)
	owed, room := o.matured+wanted, max(int(today.daily)-had, 0)
	if b.charged, refusal = s.take(ctx, o.today, today, min(owed, room)); refusal == nil && owed > room {
		refusal = errQuota
	}
	b.ended = errors.Is(refusal, problem.QuotaExceeded)
	drawing.Wait()
	var failure error
	b.unused, failure = s.quota.reserve(ctx, o, wishes, min(b.charged, o.matured)+b.drawn, b.granted)
	left := max(b.charged-o.matured, 0)
	for i, j := range o.jobs {
		if j.ahead == 0 {
			b.granted[i] = min(len(j.blinded), left)
			left -= b.granted[i]
		}
	}
	if slices.Max(b.granted) > 0 {
		return b, nil
	}
	if refusal == nil || b.ended && wanted == 0 {
		refusal = cmp.Or(failure, unpaid, error(errQuota))
	}
	if errors.Is(refusal, problem.QuotaExceeded) {
		s.settle(o, b)
	} else {
		s.cancel(o, b) // the phone will name its reserve again
	}
	return bill{}, refusal
}

// settle makes a bill final. It keeps what was paid towards a reserve, and not used, for the account's next one.
func (s *server) settle(o order, b bill) {
	s.quota.release(o.today.Number, o.who, b.charged, totals{Signed: uint32(b.charged)})
	s.quota.release(o.today.Number-1, o.who, b.drawn, totals{Net: int32(b.unused)})
}

// cancel returns all that was paid for an order of which nothing was signed.
func (s *server) cancel(o order, b bill) {
	s.quota.release(o.today.Number, o.who, b.charged, totals{Net: int32(b.charged)})
	s.quota.release(o.today.Number-1, o.who, b.drawn, totals{Net: int32(b.drawn)})
}
