package link

import "time"

// An echo times one ping at a time. Pongs carry nothing, but come in the order of their pings.
type echo struct {
	pings, pongs uint64
	timed        uint64 // the number of the latest ping that was timed, from 1
	sent         time.Time
}

// Ping measures a round trip, for Options.Echo. Sent in a batch with other frames, it costs no packet.
func (l *Link) Ping(b *Batch) {
	l.mu.Lock()
	l.putPing()
	l.release(b)
}

// KeepPinging sends a ping unless one that is timed is on its way, and returns that one's age. The link must have an Options.Echo.
func (l *Link) KeepPinging() (unanswered time.Duration) {
	l.mu.Lock()
	if e := &l.echo; e.timed > e.pongs {
		defer l.mu.Unlock()
		return time.Since(e.sent)
	}
	l.putPing()
	l.release(nil)
	return 0
}

// putPing needs l.mu.
func (l *Link) putPing() {
	e := &l.echo
	e.pings++
	l.wake()
	if l.opts.Echo != nil && e.timed <= e.pongs {
		e.timed, e.sent = e.pings, time.Now()
	}
	l.put(framePing, 0, nil)
}

func (l *Link) gotPong() {
	l.mu.Lock()
	l.echo.pongs++
	timed, trip := l.echo.pongs == l.echo.timed, time.Since(l.echo.sent)
	l.mu.Unlock()
	if timed {
		l.opts.Echo(trip)
	}
}
