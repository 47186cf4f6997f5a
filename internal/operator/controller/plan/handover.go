package plan

import (
	"math"
	"time"

	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/wire/launch"
)

// A drained seat still answers its chats' later turns, and those wait for as long as it is out. So it stays draining while that
// would make its time out shorter. A rollback waits for neither reason, since the release that it leaves may be doing harm.

const (
	// A seat waits for a lull for at most so many drains, and only in a rollout that has no deadline or at least ampleDrains.
	lullDrains, ampleDrains = 4, 16
	// A node with more open answers than this will have no lull in that time.
	lullAnswers = 16
)

// awaitsStandby reports whether a drained seat's next node is still loading beside the last.
// Its wait for open answers does not count: a seat that went out would have to wait for the same ones, and its chats with it.
func (p *step) awaitsStandby(i int) bool {
	h := p.health(i)
	waited := min(time.Duration(h.RoomWait)*time.Second, launch.LongestStop)
	return h.Standby == api.Loading && p.since(p.Seats[i]) < p.Drain+p.Limits.Restart+waited && !p.Rollout.terms().Back
}

// awaitsLull reports whether a drained seat with no room for its next node has a few answers open. They would have to end before the restart could begin.
func (p *step) awaitsLull(i int) bool {
	h, r := p.health(i), p.Rollout
	left := time.UnixMilli(r.Began).Add(r.Over).Sub(p.now)
	hasTime := r.Over == 0 || r.Over >= ampleDrains*p.Drain && !p.hurried && left > 2*p.Drain
	open := math.Round(h.Load*float64(h.Slots)) - float64(h.Abandoned)
	return h.Standby == "" && open > 0 && open <= lullAnswers && hasTime && !r.terms().Back && p.since(p.Seats[i]) < (1+lullDrains)*p.Drain
}
