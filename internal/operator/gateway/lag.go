package gateway

import (
	"math/rand/v2"
	"time"

	"larchmere.example/blindlot/internal/wire/problem"
)

// While most nodes answer later than their distance explains, the gateway's own network is full. The share of new questions that
// it refuses then goes from none at shortQueue to all at longQueue, so that the open answers can end.
const shortQueue, longQueue = 150 * time.Millisecond, 750 * time.Millisecond

var errLagging = problem.New(problem.Overloaded, "the gateway's network is behind")

func (s *seats) lag() time.Duration {
	if watcher := s.watcher.Load(); watcher != nil {
		return watcher.Lag()
	}
	return 0
}

// sheds reports whether to refuse a question for that queue, which says nothing of its seat.
func (s *seats) sheds() bool {
	watcher := s.watcher.Load()
	if watcher == nil {
		return false
	}
	excess := watcher.Queue() - shortQueue
	return excess > 0 && rand.N(longQueue-shortQueue) < excess
}
