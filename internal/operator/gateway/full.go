package gateway

import (
	"fmt"
	"time"

	"larchmere.example/blindlot/internal/server/hop"
	"larchmere.example/blindlot/internal/wire/timing/servertiming"
)

// inReach fails while the gateway hears from under half of the listed seats. Relays then prefer any other
// gateway, but still use this one if all are alike, as they are just after most of the fleet has died.
func (s *seats) inReach() error {
	if c := s.total(); 2*c.reached < c.listed {
		return fmt.Errorf("the gateway reaches %d of the %d listed seats", c.reached, c.listed)
	}
	return nil
}

// reach returns what relays are told of the gateway's links. It must be called often.
func (s *seats) reach() (reach hop.Reach) {
	if s.inReach() != nil {
		reach = hop.FewNodes
	}
	if reach != 0 || !s.settled.Load() {
		s.absent.Store(new(time.Now()))
	}
	if s.catchUp.goesOn(reach != 0, s.total()) {
		reach = hop.FewNodes
	}
	// The watcher knows before any phone is told that its seat is down, so its next try meets another gateway.
	if watcher := s.watcher.Load(); watcher != nil && watcher.CutOff() {
		s.cutOffAt.Store(new(time.Now()))
		reach = hop.FewNodes
	}
	if time.Since(*s.absent.Load()) < servertiming.LateReaderWait {
		reach |= hop.Newcomer
	}
	return reach
}

// doubtsItself reports whether most nodes have just been overdue together. The trouble may then be the gateway's own queue
// or route, so it blames no seat until the last of them has had time to answer.
func (s *seats) doubtsItself() bool {
	at := s.cutOffAt.Load()
	return at != nil && time.Since(*at) < hop.LongestRoute
}
