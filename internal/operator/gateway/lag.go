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
