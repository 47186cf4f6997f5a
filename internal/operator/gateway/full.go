package gateway

import (
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"larchmere.example/blindlot/internal/server/hop"
	"larchmere.example/blindlot/internal/verify/pool"
	"larchmere.example/blindlot/internal/wire/nodestate"
	"larchmere.example/blindlot/internal/wire/timing/servertiming"
)

// censusLife is how long a census is kept while nothing is known to have changed.
const censusLife = time.Second

// A census counts one pool's seats. All counts but known are of those that the manifest lists.
type census struct{ known, listed, reached, serving, full int }

// few reports whether under a quarter of the listed seats serve.
func (c census) few() bool { return 4*c.serving < c.listed }

// A censusCache spares a gateway from reading thousands of links many times a second.
type censusCache struct {
	outdated atomic.Bool // a seat, its node or its link has changed

	mu    sync.Mutex
	last  [pool.Most]census
	until time.Time
}

// census returns one for each place that a pool may have.
func (s *seats) census() [pool.Most]census {
	c := &s.counted
	c.mu.Lock()
	defer c.mu.Unlock()
	// A link can fall silent, or end its silence, only while it is overdue.
	now, watcher := time.Now(), s.watcher.Load()
	steady := watcher != nil && !watcher.AnyOverdue()
	if !c.outdated.Swap(false) && steady && now.Before(c.until) {
		return c.last
	}
	if c.last, c.until = ([pool.Most]census{}), now; steady {
		c.until = now.Add(censusLife)
	}
	for _, seat := range *s.table.Load() {
		c.last[s.region.placeOf(seat.number)].add(seat)
	}
	return c.last
}

func (c *census) add(s *seat) {
	if c.known++; !s.listed.Load() {
		return
	}
	if c.listed++; s.dormant.Load() {
		c.reached, c.serving = c.reached+1, c.serving+1
		return
	}
	if s.connected() != nil || s.formers.connected() != nil {
		c.reached++
	}
	if n := s.serving(); n != nil {
		c.serving++
		if n.Load >= nodestate.Busy {
			c.full++
		}
	}
}

// inReach fails while the gateway hears from under half of the listed seats. Relays then prefer any other
// gateway, but still use this one if all are alike, as they are just after most of the fleet has died.
func (s *seats) inReach() error {
	var c census
	for _, each := range s.census() {
		c.reached, c.listed = c.reached+each.reached, c.listed+each.listed
	}
	if 2*c.reached < c.listed {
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
