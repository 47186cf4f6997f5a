package ledger

import (
	"sync"

	"larchmere.example/blindlot/internal/operator/ledger/core"
	"larchmere.example/blindlot/internal/server/link"
	"larchmere.example/blindlot/internal/wire/problem"
)

var (
	errSpent      = problem.New(problem.TokenSpent, "this token has been used")
	errClosed     = problem.New(problem.TokenExpired, "this token's epoch is closed")
	errWrongTerms = problem.New(problem.LedgerUnavailable, "the ledger has another shard map or digest key than this server")
	errUnknown    = problem.New(problem.LedgerUnavailable, "the ledger has not yet opened this epoch")
	errNoQuorum   = problem.New(problem.LedgerUnavailable, "too few ledger replicas answered")
)

// An attempt is one try at a spend. Each remote that it asks gives it a vote, if only Silent.
type attempt struct {
	spend  core.Spend
	owners []Owner
	// room holds the usable replicas, in the order in which they are asked.
	room [core.MaxReplicas]*remote

	mu    sync.Mutex
	tally core.Tally
	// owed counts the replicas that have been asked and have not voted. reserve has those that have not been asked.
	owed    int
	reserve []*remote
	// refused counts the replicas that were asked and are known to have stored nothing, of all that were asked.
	refused, asked int
	// lead is how many yeses the attempt needs before it asks its reserve. While a replica is down, two gateways with copies
	// of one question could split the other votes and lose the token. So only the one that has won most of its first votes goes on.
	lead int
	// hedge, if it is set, will mark the attempt as slow.
	hedge *hedge
	slow  bool
	// done is nil once it has been called.
	done func(*link.Batch, error)
}

// Pending is a spend that may have no verdict yet.
type Pending struct{ attempt *attempt }

// Contested reports whether some replica has said that the token is spent.
func (p Pending) Contested() bool {
	a := p.attempt
	if a == nil {
		return false
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.asked > 0 && a.tally.Count(core.Spent) > 0 // Until begin, the tally is not under the lock.
}

// begin asks so many of the replicas. It asks the rest if their votes decide nothing, or after the hedge's delay if there is one.
func (a *attempt) begin(b *link.Batch, replicas []*remote, first int, h *hedge) {
	a.mu.Lock()
	a.asked, a.owed, a.reserve, a.hedge = first, first, replicas[first:], h
	for _, r := range a.reserve {
		r.nextFor.Add(1)
	}
	if h != nil {
		h.add(a)
	}
	a.mu.Unlock()
	a.ask(b, replicas[:first])
}

// ask has replicas vote, if only by silence.
func (a *attempt) ask(b *link.Batch, replicas []*remote) {
	if b == nil {
		b = new(link.Batch)
		defer b.Flush()
	}
	for _, r := range replicas {
		if !r.ask(b, a) {
			a.vote(b, r.index, core.Silent, core.Runs{})
		}
	}
}

// markSlow is the hedge's word that the first replicas have had their time.
func (a *attempt) markSlow(b *link.Batch) {
	a.mu.Lock()
	a.slow = true
	a.advanceAndUnlock(b)
}

func (a *attempt) vote(b *link.Batch, replica int, v core.Verdict, runs core.Runs) {
	if a == nil {
		return
	}
	a.mu.Lock()
	a.tally.Add(replica, v, runs)
	if v != core.Yes && v != core.Silent {
		a.refused++
	}
	a.owed--
	a.advanceAndUnlock(b)
}

func (a *attempt) advanceAndUnlock(b *link.Batch) {
	ahead := a.tally.Count(core.Yes) >= a.lead
	switch {
	case a.tally.Decided() || a.owed == 0 && !ahead:
		a.endAndUnlock(b)
	case ahead && (a.owed == 0 || a.slow):
		a.askReserveAndUnlock(b)
	default:
		a.mu.Unlock()
	}
}

func (a *attempt) askReserveAndUnlock(b *link.Batch) {
	reserve := a.takeReserve()
	a.asked, a.owed = a.asked+len(reserve), a.owed+len(reserve)
	a.mu.Unlock()
	a.ask(b, reserve)
	release(reserve)
}

// release comes after a reserve has been asked, so that its links count as needed throughout.
func release(reserve []*remote) {
	for _, r := range reserve {
		r.nextFor.Add(-1)
	}
}

func (a *attempt) takeReserve() []*remote {
	if a.hedge != nil {
		a.hedge.remove(a)
	}
	reserve := a.reserve
	a.reserve, a.hedge = nil, nil
	return reserve
}

// open reports whether the attempt has yet to end.
func (a *attempt) open() bool {
	if a == nil {
		return false
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.done != nil
}

func (a *attempt) endAndUnlock(b *link.Batch) {
	done, tally, holdsVotes := a.done, a.tally, len(a.owners) > 0 && a.refused < a.asked
	a.done = nil
	release(a.takeReserve())
	if a.mu.Unlock(); done != nil {
		done(b, outcome(&tally, holdsVotes))
	}
}

func outcome(t *core.Tally, claimHoldsVotes bool) error {
	switch {
	case t.Accepted():
		return nil
	case t.Count(core.Closed) > 0:
		return errClosed
	case t.Count(core.Spent) > 0 && claimHoldsVotes:
		return ErrSplit
	case t.Count(core.Spent) > 0:
		return errSpent
	case t.Count(core.WrongTerms) > 0:
		return errWrongTerms
	case t.Count(core.Unknown) > 0:
		return errUnknown
	}
	return errNoQuorum
}
