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

// An attempt is one try at a spend. Each remote gives it a vote, if only Silent.
type attempt struct {
	spend core.Spend

	mu    sync.Mutex
	tally core.Tally
	// next is the replica to ask once the first has said yes, or nil.
	next *remote
	// done is nil once it has been called.
	done func(*link.Batch, error)
}

// ask has a replica vote, if only by silence. b is not nil.
func (a *attempt) ask(b *link.Batch, r *remote) {
	if !r.ask(b, a) {
		a.vote(b, r.index, core.Silent, core.Runs{})
	}
}

// vote counts a vote. Only a yes can leave an attempt with a next replica undecided, and that comes with a batch.
func (a *attempt) vote(b *link.Batch, replica int, v core.Verdict, runs core.Runs) {
	a.mu.Lock()
	a.tally.Add(replica, v, runs)
	next := a.next
	if next != nil {
		a.next = nil
		defer next.nextFor.Add(-1)
	}
	if a.tally.Decided() {
		a.endAndUnlock(b)
		return
	}
	a.mu.Unlock()
	if next != nil {
		a.ask(b, next)
	}
}

// open reports whether the attempt has yet to end.
func (a *attempt) open() bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.done != nil
}

func (a *attempt) endAndUnlock(b *link.Batch) {
	done, tally := a.done, a.tally
	a.done = nil
	if a.mu.Unlock(); done != nil {
		done(b, outcome(&tally))
	}
}

func outcome(t *core.Tally) error {
	switch {
	case t.Accepted():
		return nil
	case t.Count(core.Closed) > 0:
		return errClosed
	case t.Count(core.Spent) > 0:
		return errSpent
	case t.Count(core.WrongTerms) > 0:
		return errWrongTerms
	case t.Count(core.Unknown) > 0:
		return errUnknown
	}
	return errNoQuorum
}
