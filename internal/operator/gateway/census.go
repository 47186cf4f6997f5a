package gateway

import (
	"maps"
	"slices"
	"sync"

	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/pool"
	"larchmere.example/blindlot/internal/wire/nodestate"
)

// A census counts one pool's seats. All counts but known are of those that the manifest lists.
type census struct{ known, listed, reached, serving, full, untried int }

// few reports whether under a quarter of the listed seats serve.
func (c census) few() bool { return 4*c.serving < c.listed }

func (c *census) add(other census, times int) {
	c.known, c.listed, c.reached = c.known+times*other.known, c.listed+times*other.listed, c.reached+times*other.reached
	c.serving, c.full, c.untried = c.serving+times*other.serving, c.full+times*other.full, c.untried+times*other.untried
}

// A tally is the sum of all seats' standings. Whatever changes a seat's calls recount, so that nothing reads thousands of links.
type tally struct {
	mu    sync.Mutex
	pools [pool.Most]census
	// serving has the seats that take questions, listed or not. roster is the same, unless it is outdated.
	serving  map[attest.Seat]struct{}
	roster   manifest.Roster
	outdated bool
}

// A standing is what one seat adds to the tally, whose lock guards it.
type standing struct {
	census
	place   int
	serves  bool
	dropped bool // the seat has left the table, and counts for nothing from now on
}

func (s *seat) censusOf(serving *node) census {
	c := census{known: 1}
	if !s.listed.Load() {
		return c
	}
	if c.listed = 1; serving == nil && !s.tried.Load() {
		c.untried = 1
	}
	switch {
	case s.dormant.Load():
		c.reached, c.serving = 1, 1
	case serving != nil:
		if c.reached, c.serving = 1, 1; serving.Load >= nodestate.Busy {
			c.full = 1
		}
	case s.connected() != nil || s.formers.connected() != nil:
		c.reached = 1
	}
	return c
}

// recount brings the tally up to date with one seat.
func (s *seats) recount(seat *seat) {
	t := &s.counted
	t.mu.Lock()
	defer t.mu.Unlock()
	if !seat.counted.dropped {
		n := seat.serving()
		t.replace(seat, standing{census: seat.censusOf(n), place: s.region.placeOf(seat.number), serves: n != nil})
	}
}

// drop takes a seat out of the tally for good.
func (t *tally) drop(seat *seat) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.replace(seat, standing{dropped: true})
}

func (t *tally) replace(seat *seat, now standing) {
	was := seat.counted
	seat.counted = now
	t.pools[was.place].add(was.census, -1)
	t.pools[now.place].add(now.census, 1)
	if was.serves == now.serves {
		return
	}
	if t.outdated = true; t.serving == nil {
		t.serving = map[attest.Seat]struct{}{}
	}
	if delete(t.serving, seat.number); now.serves {
		t.serving[seat.number] = struct{}{}
	}
}

// census returns one for each place that a pool may have.
func (s *seats) census() [pool.Most]census {
	s.counted.mu.Lock()
	defer s.counted.mu.Unlock()
	return s.counted.pools
}

// total returns the census of all pools together.
func (s *seats) total() (sum census) {
	for _, c := range s.census() {
		sum.add(c, 1)
	}
	return sum
}

// reached returns the seats whose nodes take questions from this gateway.
func (s *seats) reached() manifest.Roster {
	t := &s.counted
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.outdated {
		t.roster, t.outdated = manifest.NewRoster(slices.Collect(maps.Keys(t.serving))...), false
	}
	return t.roster
}
