package ledger

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"larchmere.example/blindlot/internal/operator/ledger/core"
	"larchmere.example/blindlot/internal/server/link"
	"larchmere.example/blindlot/internal/verify/manifest/ledgerterms"
)

// A shard is a client's view of one shard's replicas.
type shard struct {
	members ledgerterms.Members
	// agreed is the last epoch's RawMembers that gave the shard those members, so that a spend need not parse them.
	agreed  atomic.Pointer[string]
	shape   core.Shape
	remotes []*remote
	// quorum says that the replicas that vote can accept a spend. Bit n of accepting says that those of replicaSet n can.
	quorum    atomic.Bool
	accepting atomic.Uint32
	hedge     *hedge
	stop      context.CancelFunc

	mu sync.Mutex
	// regained is closed when the quorum that was lost at lostAt is back.
	regained chan struct{}
	lostAt   time.Time
}

// A replicaSet has bit i set for replica i.
type replicaSet uint8

// ask starts an attempt. While every replica is usable it goes to the fastest quorum, and the others are its reserve.
// Otherwise all spenders ask in the same order.
func (s *shard) ask(b *link.Batch, a *attempt) {
	a.tally.Shape = s.shape
	quorum := a.tally.Shape.Quorum()
	usable, set, rationed := a.room[:0], replicaSet(0), false
	for _, r := range s.remotes {
		switch {
		case !r.hasRoom():
			rationed = true
		case r.voting.Load():
			usable, set = append(usable, r), set|1<<r.index
			continue
		}
		a.tally.Add(r.index, core.Silent, core.Runs{})
	}
	switch canAccept := s.accepting.Load()&(1<<set) != 0; {
	case !canAccept && rationed:
		a.done(b, errFull)
	case !canAccept:
		a.done(b, ErrNotTried)
	case len(usable) == quorum:
		a.lead = 1
		a.begin(b, usable, 1, nil)
	case len(usable) < len(s.remotes):
		a.lead = quorum - 1
		a.begin(b, usable, quorum, s.hedge)
	default:
		slices.SortStableFunc(usable, func(x, y *remote) int { return cmp.Compare(x.voteTime.Load(), y.voteTime.Load()) })
		cutoff := s.hedge.cutoff()
		if slices.ContainsFunc(usable[:quorum], func(r *remote) bool { return r.owesSince(cutoff) }) {
			a.begin(b, usable, len(usable), nil)
		} else {
			a.begin(b, usable, quorum, s.hedge)
		}
	}
}

// most reports whether something holds of a quorum of the replicas.
func (s *shard) most(holds func(*remote) bool) bool {
	n := 0
	for _, r := range s.remotes {
		if holds(r) {
			n++
		}
	}
	return n >= s.shape.Quorum()
}

// acceptingSets returns the sets of voters whose yeses would pair up, by their last ballots. Asking any other would only lose the token.
func (s *shard) acceptingSets() (accepting uint32) {
	var runs [core.MaxReplicas]core.Runs
	for i, r := range s.remotes {
		runs[i] = r.lastRuns()
	}
	for set := range replicaSet(1) << len(s.remotes) {
		tally := core.Tally{Shape: s.shape}
		for i, r := range s.remotes {
			if set&(1<<i) != 0 && r.voting.Load() {
				tally.Add(i, core.Yes, runs[i])
			}
		}
		if tally.Accepted() {
			accepting |= 1 << set
		}
	}
	return accepting
}

func (s *shard) recount() {
	s.mu.Lock()
	defer s.mu.Unlock()
	accepting := s.acceptingSets()
	s.accepting.Store(accepting)
	has := accepting != 0
	switch had := s.quorum.Swap(has); {
	case has && !had:
		close(s.regained)
	case had && !has:
		s.regained, s.lostAt = make(chan struct{}), time.Now()
	}
}

func (s *shard) awaitQuorum() bool {
	s.mu.Lock()
	regained, left := s.regained, quorumGrace-time.Since(s.lostAt)
	s.mu.Unlock()
	select {
	case <-regained:
	case <-time.After(left):
	}
	return s.quorum.Load()
}
