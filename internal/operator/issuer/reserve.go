package issuer

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"slices"
	"sync"

	"larchmere.example/blindlot/internal/operator/issuer/account"
	"larchmere.example/blindlot/internal/operator/ledger"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/wire/problem"
	"larchmere.example/blindlot/internal/wire/token"
)

// Tokens under a coming key are a phone's reserve. They are paid for by what the account left of yesterday's quota, and by
// what its phone has had charged to today for the reserve that came due. So they take no question from today, and yet
// each token comes out of some day's quota, whatever a phone says.
//
// An account also has only a few numbered grants for each coming key, so that it cannot save up for one day.
// Each is good for one request's reserve, and the ledger says yes to each once.
const (
	// grantDays is how long the ledger can remember a grant: a quota epoch is open for its day, the one before and the one after.
	grantDays = 3
	// maxGrantTries bounds the spends for one series of grants in one request.
	maxGrantTries = 8
)

// A series is the grants of one size under one key.
type series struct {
	epoch uint32 // of the key
	large bool
}

// terms returns how many grants the series has, and the tokens that each is good for.
func (s series) terms(q token.Quota) (grants uint32, size int) {
	if s.large {
		return max(2, uint32(q)/1000), q.NearReserve()
	}
	return min(uint32(q), max(2, uint32(q)/256)), q.Reserve()
}

func (s series) grant(a account.ID, j uint32) [32]byte {
	name := []byte("blindlot quota reserve v1\n")
	if s.large {
		name = []byte("blindlot quota large reserve v1\n")
	}
	name = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(name, s.epoch), j)
	return sha256.Sum256(append(name, a...))
}

// grantEpoch returns the quota epoch that holds grants today. It is the same one for grantDays days.
func grantEpoch(m *manifest.Manifest, today manifest.LedgerEpoch) manifest.LedgerEpoch {
	if e, open := m.LedgerEpoch(manifest.Quota, (today.Number+1)/grantDays*grantDays); open {
		return e
	}
	return today
}

// yesterdayEpoch returns the quota epoch that holds the slots of the day before today, or zero if that day is closed.
// A fleet's first day has no epoch before it, and holds those slots itself.
func yesterdayEpoch(m *manifest.Manifest, today manifest.LedgerEpoch) manifest.LedgerEpoch {
	if e, open := m.LedgerEpoch(manifest.Quota, today.Number-1); open {
		return e
	}
	// The manifest that closes a day opens the third after it.
	if _, closed := m.LedgerEpoch(manifest.Quota, today.Number+2); closed {
		return manifest.LedgerEpoch{}
	}
	return today
}

// seriesFor returns the series that may have a grant for n tokens under a job's key, the largest first.
func (t *tally) seriesFor(j job, n int) []series {
	daily, choices := token.Quota(t.daily), []series{{epoch: j.epoch}}
	if j.ahead <= token.NearKeys && min(n, daily.NearReserve()) > daily.Reserve() {
		choices = []series{{j.epoch, true}, choices[0]}
	}
	return slices.DeleteFunc(choices, t.hasEnded)
}

// wishes returns the most tokens that a grant could give each of an order's jobs, and their sum.
func (q *quota) wishes(o order) (wishes []int, sum int) {
	t, wishes := q.tally(o.today.Number, o.who), make([]int, len(o.jobs))
	for i, j := range o.jobs {
		if choices := t.seriesFor(j, len(j.blinded)); j.ahead > 0 && len(choices) > 0 {
			_, size := choices[0].terms(token.Quota(t.daily))
			wishes[i] = min(len(j.blinded), size)
			sum += wishes[i]
		}
	}
	return wishes, sum
}

// reserve shares out tokens that are paid for among an order's coming keys, one to each in turn, and fills in granted.
// It returns how many are left over, and any failure of the ledger.
//
// The grants have a time limit of their own, since paying may have used up that of ctx.
func (q *quota) reserve(ctx context.Context, o order, wishes []int, paid int, granted []int) (unused int, err error) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), requestTimeout)
	defer cancel()
	shares, failures := make([]int, len(wishes)), make([]error, len(wishes))
	for round := range slices.Max(wishes) {
		for i, wish := range wishes {
			if wish > round && paid > 0 {
				shares[i]++
				paid--
			}
		}
	}
	var spends sync.WaitGroup
	for i, share := range shares {
		if share > 0 {
			spends.Go(func() { granted[i], failures[i] = q.grant(ctx, o, o.jobs[i], share) })
		}
	}
	spends.Wait()
	for i, share := range shares {
		if share > 0 {
			paid += share - granted[i]
		}
	}
	return paid, cmp.Or(failures...)
}

// grant spends one of the account's grants under a job's key, and returns how many of n tokens it is good for: none if all are spent.
func (q *quota) grant(ctx context.Context, o order, j job, n int) (int, error) {
	t := q.tally(o.today.Number, o.who)
	for _, s := range t.seriesFor(j, n) {
		count, size := s.terms(token.Quota(t.daily))
		start, first := uint32(t.walk.start), t.spentOf(s)
		for i := first; i < count; i++ {
			if i == first+maxGrantTries {
				return 0, errSearching
			}
			err := q.spendWithin(ctx, o.grants, s.grant(o.who.ID, (start+i)%count))
			if err != nil && !errors.Is(err, problem.TokenSpent) {
				return 0, ledgerFailure(err)
			}
			if t.noteSpent(s, i+1); err == nil {
				return min(n, size), nil
			}
		}
	}
	return 0, nil
}

// spendWithin spends one grant, unless ctx ends first.
func (q *quota) spendWithin(ctx context.Context, epoch manifest.LedgerEpoch, value [32]byte) error {
	result := make(chan error, 1)
	go func() { result <- q.spend(context.WithoutCancel(ctx), epoch, value) }()
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return problem.LedgerUnavailable
	}
}

// spend spends a grant, which gets no second yes. A ledger that records spends but answers too late would use one up
// with each try. So after such a failure spend first tries random values, until the ledger says yes to one in time.
func (q *quota) spend(ctx context.Context, epoch manifest.LedgerEpoch, grant [32]byte) error {
	if q.lostGrant.Load() {
		if err := q.ledger.Claim(ctx, epoch, sha256.Sum256([]byte("blindlot quota probe v1\n"+rand.Text())), nil); err != nil {
			return err
		}
		q.lostGrant.Store(false)
	}
	err := q.ledger.Claim(ctx, epoch, grant, nil)
	if err != nil && !errors.Is(err, problem.TokenSpent) && !errors.Is(err, ledger.ErrNotTried) {
		q.lostGrant.Store(true)
	}
	return err
}

func (t *tally) hasEnded(s series) bool {
	count, _ := s.terms(token.Quota(t.daily))
	return t.spentOf(s) == count
}

func (t *tally) spentOf(s series) uint32 {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.grantsSpent[s]
}

func (t *tally) noteSpent(s series, grants uint32) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.grantsSpent == nil {
		t.grantsSpent = map[series]uint32{}
	}
	t.grantsSpent[s] = max(t.grantsSpent[s], grants)
}
