package ledger

import (
	"sync"
	"time"

	"larchmere.example/blindlot/internal/operator/ledger/core"
	"larchmere.example/blindlot/internal/server/link"
	"larchmere.example/blindlot/internal/wire/problem"
)

// splitGrace is how long a spend with one yes and one refusal waits for the
// deciding vote, which may be that of a replica that has just been paused.
const splitGrace = 20 * time.Millisecond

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
	// done is nil once it has been called.
	done func(*link.Batch, error)
}

func (a *attempt) vote(b *link.Batch, replica int, v core.Verdict, runs core.Runs) {
	a.mu.Lock()
	t := &a.tally
	if t.Add(replica, v, runs); t.Decided() {
		a.endAndUnlock(b)
		return
	}
	if t.Count(core.Yes) > 0 && t.Count(core.Spent)+t.Count(core.Closed) > 0 {
		time.AfterFunc(splitGrace, func() {
			a.mu.Lock()
			a.endAndUnlock(nil)
		})
	}
	a.mu.Unlock()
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
