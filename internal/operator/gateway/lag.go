package gateway

import (
	"math/rand/v2"
	"time"

	"larchmere.example/blindlot/internal/server/hop"
	"larchmere.example/blindlot/internal/wire/problem"
)

var errLagging = problem.New(problem.Overloaded, "the gateway's network is behind")

func (s *seats) lag() time.Duration {
	if watcher := s.watcher.Load(); watcher != nil {
		return watcher.Lag()
	}
	return 0
}

// sheds reports whether to refuse a new question because most nodes answer later than any route explains. The gateway's own
// network is then full. The share goes from none at hop.LongestRoute to all at twice that, so that the open answers can end.
func (s *seats) sheds() bool {
	excess := s.lag() - hop.LongestRoute
	return excess > 0 && rand.N(hop.LongestRoute) < excess
}

// fullQueue is the wait in the gateway's own network that counts as a load of 1. Behind a longer one, kernels send packets again and phones hedge.
const fullQueue = 120 * time.Millisecond

// networkLoad measures the queue in front of the gateway's sockets, which leaves its processors idle. Most nodes are late behind
// such a queue, and so is even the nearest ledger replica. A longer route between zones spares the replica in the gateway's own.
func (r *router) networkLoad() float64 {
	lag := r.seats.lag()
	if lag == 0 {
		return 0
	}
	return float64(min(lag, r.ledger.QuickestVote())) / float64(fullQueue)
}
