package link

import "time"

// An echo times one ping at a time. Pongs carry nothing, but come in the order of their pings.
type echo struct {
	pings, pongs uint64
	timed        uint64 // the number of the latest ping that was timed, from 1
	sent         time.Time
	// shortest has the least round trip of this period, and that of the one before.
	shortest  [2]time.Duration
	periodEnd time.Time
}

// A link's distance is its shortest round trip of the last one or two distancePeriods.
// A queue that never empties for that long looks like a longer route, so no distance is over maxDistance.
const (
	distancePeriod = 5 * time.Minute
	maxDistance    = 400 * time.Millisecond
)

func (e *echo) note(trip time.Duration, now time.Time) {
	if e.periodEnd.IsZero() {
		e.shortest[0] = trip
	}
	if now.After(e.periodEnd) {
		e.shortest, e.periodEnd = [2]time.Duration{trip, e.shortest[0]}, now.Add(distancePeriod)
	}
	e.shortest[0] = min(e.shortest[0], trip)
}

func (e *echo) distance() time.Duration {
	if e.periodEnd.IsZero() {
		return maxDistance // The peer has never answered.
	}
	return min(e.shortest[0], e.shortest[1], maxDistance)
}

// Ping measures a round trip, for Options.Echo. Sent in a batch with other frames, it costs no packet.
func (l *Link) Ping(b *Batch) {
	l.mu.Lock()
	l.putPing()
	l.release(b)
}

// putPing needs l.mu.
func (l *Link) putPing() {
	e := &l.echo
	e.pings++
	if l.opts.Echo != nil && e.timed <= e.pongs {
		e.timed, e.sent = e.pings, time.Now()
	}
	l.put(framePing, 0, nil)
}

func (l *Link) gotPong() {
	l.mu.Lock()
	l.echo.pongs++
	now := time.Now()
	timed, trip := l.echo.pongs == l.echo.timed, now.Sub(l.echo.sent)
	if timed {
		l.echo.note(trip, now)
	}
	l.mu.Unlock()
	if timed {
		l.opts.Echo(trip)
	}
}
