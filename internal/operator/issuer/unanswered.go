package issuer

import (
	"context"
	"encoding/json"
	"maps"
	"slices"
	"sync"

	"larchmere.example/blindlot/internal/base/sleep"
	"larchmere.example/blindlot/internal/server/serve"
)

// unanswered holds the queries for credit whose replies never came. A peer may have sent the credit all the same, and a crash
// would lose it, since an issuer sets aside only what it knows of. So each query is repeated, which gives nothing twice.
// It also holds the counts that a keeper has missed. It is safe for concurrent use.
type unanswered struct {
	mu sync.Mutex
	// queries has the last for each subject, by the peer's name.
	queries map[string]map[subject]*tallyQuery
}

// A subject is an account's day, and whether a query asks for its credit.
type subject struct {
	day    dayID
	credit bool
}

func (q *tallyQuery) subject() subject { return subject{q.Day, q.Want > 0} }

func (u *unanswered) add(peer string, query *tallyQuery) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.queries == nil {
		u.queries = map[string]map[subject]*tallyQuery{}
	}
	if u.queries[peer] == nil {
		u.queries[peer] = map[subject]*tallyQuery{}
	}
	if len(u.queries[peer]) < maxTallies {
		u.queries[peer][query.subject()] = query
	}
}

// next returns any of a peer's queries, or nil.
func (u *unanswered) next(peer string) *tallyQuery {
	u.mu.Lock()
	defer u.mu.Unlock()
	for _, query := range u.queries[peer] {
		return query
	}
	return nil
}

// drop forgets a query, unless a later one has taken its place.
func (u *unanswered) drop(peer string, query *tallyQuery) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.queries[peer][query.subject()] == query {
		delete(u.queries[peer], query.subject())
	}
}

// keepOnly forgets the queries to peers that are not listed.
func (u *unanswered) keepOnly(list []serve.Endpoint) {
	u.mu.Lock()
	defer u.mu.Unlock()
	maps.DeleteFunc(u.queries, func(peer string, _ map[subject]*tallyQuery) bool {
		return !slices.ContainsFunc(list, func(e serve.Endpoint) bool { return e.Name == peer })
	})
}

// repeatQueries asks the peers again what they have not answered, until ctx ends. A peer that is down gets one call a round.
func (s *server) repeatQueries(ctx context.Context) {
	for sleep.For(ctx, sweepEvery) == nil {
		list := s.peers.list()
		if list != nil {
			s.unanswered.keepOnly(list)
		}
		var calls sync.WaitGroup
		for _, peer := range list {
			calls.Go(func() { s.repeatTo(ctx, peer) })
		}
		calls.Wait()
	}
}

func (s *server) repeatTo(ctx context.Context, peer serve.Endpoint) {
	for query := s.unanswered.next(peer.Name); query != nil; query = s.unanswered.next(peer.Name) {
		if s.quota.hasBook(query.Number) {
			body, _ := json.Marshal(query) // it holds only numbers
			reply := s.peers.call(ctx, peer, body)
			if !reply.heard {
				return
			}
			s.quota.receive(query, reply)
		}
		s.unanswered.drop(peer.Name, query)
	}
}

// hasBook reports whether a day's credit is still of use.
func (q *quota) hasBook(number uint32) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.books[number] != nil
}
