package gateway

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"larchmere.example/blindlot/internal/server/hop"
	"larchmere.example/blindlot/internal/server/link"
)

// limits divides the window's places among the relays, as a limit on each one's open streams.
//
// A relay's share follows what it has open, so no place lies idle with a relay that uses other gateways. Each counts as having
// one stream more, so a relay that wants more than it has gains on those that have more, until they are even.
type limits struct {
	mu     sync.Mutex
	relays map[string]*account // by name
}

// An account is one relay's links, and the limit that they were last sent.
type account struct {
	links []*link.Link
	open  int64
	told  hop.Limit

	trip  relayTrip
	timed atomic.Pointer[link.Link] // the one that lag last pinged
}

// join makes a link with the Options.Echo that it is given, and counts it among its relay's until leave is called.
func (ls *limits) join(relay string, newLink func(echo func(time.Duration)) *link.Link) (l *link.Link, leave func()) {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	if ls.relays == nil {
		ls.relays = map[string]*account{}
	}
	a := ls.relays[relay]
	if a == nil {
		a = new(account)
		ls.relays[relay] = a
	}
	l = newLink(func(trip time.Duration) { a.trip.add(trip, a.timed.Load() == l) })
	if a.links = append(a.links, l); a.told != hop.NoLimit {
		l.SendFrameLater(hop.FrameLimit, a.told.Append(nil))
	}
	return l, func() {
		ls.mu.Lock()
		defer ls.mu.Unlock()
		if a.links = slices.DeleteFunc(a.links, func(other *link.Link) bool { return other == l }); len(a.links) == 0 {
			delete(ls.relays, relay)
		}
	}
}

// divide tells each relay its share of so many places. With none, there is no limit.
func (ls *limits) divide(places int64) {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	var total int64
	for _, a := range ls.relays {
		if a.open = 0; places > 0 {
			for _, l := range a.links {
				a.open += int64(l.Streams())
			}
		}
		total += a.open
	}
	for _, a := range ls.relays {
		a.tell(shareOf(places, a.open, total, len(ls.relays)))
	}
}

// shareOf returns the limit of one of so many relays, which has open of their total streams. It rounds up, so that none is shut out.
func shareOf(places, open, total int64, relays int) hop.Limit {
	total += int64(relays)
	return hop.Limit((places*(open+1) + total - 1) / total)
}

// tell spends packets only on a limit's beginning and end. Other changes leave with the answers' chunks.
func (a *account) tell(limit hop.Limit) {
	if limit == a.told {
		return
	}
	payload := limit.Append(nil)
	for _, l := range a.links {
		if limit == hop.NoLimit || a.told == hop.NoLimit {
			l.SendFrame(nil, hop.FrameLimit, 0, payload)
		} else {
			l.SendFrameLater(hop.FrameLimit, payload)
		}
	}
	a.told = limit
}
