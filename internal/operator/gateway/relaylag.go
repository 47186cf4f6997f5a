package gateway

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"larchmere.example/blindlot/internal/server/link"
)

// A gateway whose host is short of processors gives each socket its turn. A pong from a node and a vote from the ledger then wait
// for one turn, while a relay's link, which carries thousands of answers, falls seconds behind. So the gateway also times those links.

const (
	// fullRelayLag counts as a full queue. It is longer than fullQueue, since it includes the relay's own wait for a turn.
	fullRelayLag = 500 * time.Millisecond
	// The quickest of up to mainRelays counts, so that one slow relay closes no window. Each has at least 1/mainShare of the busiest one's streams.
	mainRelays, mainShare = 4, 4
	// A round trip stands for the next until that has taken tripLife more.
	tripLife = 250 * time.Millisecond
)

// A relayTrip is what is known of the round trip to one relay, over all its links.
type relayTrip struct {
	mu          sync.Mutex
	least, last time.Duration
	lastAt      time.Time
}

// add is the Options.Echo of one link. Only the link that the gateway is timing says how late the relay is.
func (t *relayTrip) add(trip time.Duration, timing bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.least = min(trip, cmp.Or(t.least, trip)); timing {
		t.last, t.lastAt = trip, time.Now()
	}
}

// beyondRoute returns how much longer than ever the round trip now is, given the age of the ping that is on its way.
func (t *relayTrip) beyondRoute(unanswered time.Duration) time.Duration {
	t.mu.Lock()
	defer t.mu.Unlock()
	if time.Since(t.lastAt) < t.last+tripLife {
		unanswered = max(unanswered, t.last)
	}
	return max(unanswered-t.least, 0)
}

// lag pings the main relays over their busiest links, and returns how late the quickest of them is.
func (ls *limits) lag() time.Duration {
	type use struct {
		*account
		busiest *link.Link
		streams int
	}
	ls.mu.Lock()
	defer ls.mu.Unlock()
	var used []use
	for _, a := range ls.relays {
		u := use{account: a}
		for _, l := range a.links {
			if n := l.Streams(); n > u.streams {
				u.busiest, u.streams = l, n
			}
		}
		if u.streams > 0 {
			used = append(used, u)
		}
	}
	slices.SortFunc(used, func(a, b use) int { return b.streams - a.streams })
	var lags []time.Duration
	for _, u := range used[:min(len(used), mainRelays)] {
		if mainShare*u.streams >= used[0].streams {
			u.timed.Store(u.busiest)
			lags = append(lags, u.trip.beyondRoute(u.busiest.KeepPinging()))
		}
	}
	if lags == nil {
		return 0
	}
	return slices.Min(lags)
}

// relayLoad measures the queue on the relays' links. A relay may be slow or far by itself, so its lateness counts only while the gateway
// has bytes of relays waiting to be read, or most nodes are late too.
func (g *gateway) relayLoad() float64 {
	if g.underWay.Load() < leastWindow || !g.relays.Backlogged() && g.seats.lag() == 0 {
		return 0
	}
	// The window takes any queue at all for a sign that it is near the right size.
	if lag := g.limits.lag(); lag >= fullRelayLag/5 {
		return float64(lag) / float64(fullRelayLag)
	}
	return 0
}
