package front

import (
	"context"
	"slices"
	"sync"
	"time"

	"larchmere.example/blindlot/internal/base/periodic"
	"larchmere.example/blindlot/internal/server/door"
	"larchmere.example/blindlot/internal/server/link/sock"
	"larchmere.example/blindlot/internal/wire/timing/servertiming"
)

// This file holds the rule by which a phone that has gone is dropped over TCP. Package quic applies the same.
// Its node then knows that the answer has no reader, and the phone resumes it if it returns.

const (
	// On a link with a deep queue it has silenceTrips round trips, which cover a lost packet and the loss of its repeat.
	silenceTrips = 6
	// longestSilence bounds that. It is also the kernel's own limit, which holds once a connection has been closed.
	longestSilence = door.LongestSilence
	// sweepEvery is how often connections are checked for silence.
	sweepEvery = 200 * time.Millisecond
)

// A silence holds the writes that nothing from the phone is known to have followed: the start of each sweep's
// interval that had one, oldest first.
type silence []time.Time

// sweep takes note of one interval, and reports whether the phone has been silent for too long. It calls hearing,
// which may cost a system call, only if that could be so.
func (s *silence) sweep(now time.Time, wrote bool, hearing func() (last time.Time, trip time.Duration)) bool {
	if wrote {
		*s = append(*s, now.Add(-sweepEvery))
	}
	if !s.lasts(now, servertiming.PhoneSilence) {
		return false
	}
	last, trip := hearing()
	*s = slices.DeleteFunc(*s, func(write time.Time) bool { return !last.Before(write) })
	return s.lasts(now, min(max(servertiming.PhoneSilence, silenceTrips*trip), longestSilence))
}

func (s silence) lasts(now time.Time, d time.Duration) bool { return len(s) > 0 && now.Sub(s[0]) >= d }

// A tcpWatch applies the rule to TCP connections, from their handshakes on, whatever they speak.
type tcpWatch struct {
	mu    sync.Mutex
	added []watched // since the last sweep
}

type watched struct {
	*sock.Conn
	unheard silence
}

func (w *tcpWatch) add(c *sock.Conn) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.added = append(w.added, watched{Conn: c})
}

// run sweeps until ctx ends.
func (w *tcpWatch) run(ctx context.Context) {
	ticker := periodic.NewTicker(ctx, sweepEvery)
	defer ticker.Stop()
	for all := []watched(nil); ctx.Err() == nil; <-ticker.C {
		w.mu.Lock()
		all, w.added = append(all, w.added...), nil
		w.mu.Unlock()
		now := time.Now()
		for i := range all {
			if c := &all[i]; c.unheard.sweep(now, c.Wrote(), c.Hearing) {
				c.Abort()
			}
		}
		all = slices.DeleteFunc(all, func(c watched) bool { return c.Closed() })
	}
}
