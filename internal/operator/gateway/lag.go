package gateway

import (
	"math/rand/v2"
	"time"

	"larchmere.example/blindlot/internal/wire/problem"
)

// While most nodes are late together, the gateway's own network is full. The share of new questions that
// it refuses then goes from none at someLag to all at mostLag, so that the open answers can end.
const someLag, mostLag = 150 * time.Millisecond, 750 * time.Millisecond

var errLagging = problem.New(problem.Overloaded, "the gateway's network is behind")

func (s *seats) lag() time.Duration {
	if watcher := s.watcher.Load(); watcher != nil {
		return watcher.Lag()
	}
	return 0
}

// sheds reports whether to refuse a question for the lag, which says nothing of its seat.
func (s *seats) sheds() bool {
	excess := s.lag() - someLag
	return excess > 0 && rand.N(mostLag-someLag) < excess
}
