package relay

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// tripMemory is about how long a change in a gateway's round trip takes to show.
	// A second mean follows the first after trendMemory, and lead times their difference is the change to come.
	tripMemory, trendMemory = 150 * time.Millisecond, 500 * time.Millisecond
	lead                    = 2
	// A slow spell is held against a gateway for about peakMemory, since a narrow link is quick whenever it is idle.
	peakMemory = 3 * time.Second
	// The slowest requests matter most, so a trip counts as longer by jitterWeight times the mean excess of its
	// samples over the usual, up to maxJitter. That shows a host that stutters, and a link that loses packets.
	jitterWeight, maxJitter = 6, 20 * time.Millisecond
	// One sample counts for at most tripJump times the usual trip, plus tripLeeway,
	// so that a single pause of either machine moves next to nothing.
	tripJump, tripLeeway = 3, 10 * time.Millisecond
)

// A trip is the round trip to one gateway: the network both ways, and the wait for the gateway to read.
//
// It is measured by pings alone, since a phone can shape a request so that the gateway is slow to answer it.
// One rides with a request in each tick, and the watcher's probes cover gateways that are not in use.
type trip struct {
	due                         atomic.Bool // the next small request takes a ping along
	mean, lagging, peak, excess atomic.Int64

	mu   sync.Mutex
	last time.Time
}

func (t *trip) usual() time.Duration { return time.Duration(t.mean.Load()) }

// atBest is the trip now, or less if a queue is draining.
func (t *trip) atBest() time.Duration { return min(t.usual(), t.coming()) + t.jitter() }

// atWorst is the trip lately, or more if a queue is growing.
func (t *trip) atWorst() time.Duration {
	return max(time.Duration(t.lagging.Load()), time.Duration(t.peak.Load()), t.coming()) + t.jitter()
}

func (t *trip) jitter() time.Duration {
	return min(jitterWeight*time.Duration(t.excess.Load()), maxJitter)
}

func (t *trip) coming() time.Duration {
	usual := t.usual()
	return max(usual+lead*(usual-time.Duration(t.lagging.Load())), 0)
}

func (t *trip) observe(took time.Duration, now time.Time) {
	t.mu.Lock()
	defer t.mu.Unlock()
	since := float64(now.Sub(t.last))
	took = min(took, tripJump*t.usual()+tripLeeway)
	if !t.last.IsZero() {
		approach(&t.excess, min(max(took-t.usual(), 0), maxJitter), min(since/float64(peakMemory), 0.1))
	}
	approach(&t.mean, took, min(since/float64(tripMemory), 0.5))
	approach(&t.lagging, t.usual(), min(since/float64(trendMemory), 0.3))
	approach(&t.peak, t.usual(), min(since/float64(peakMemory), 0.3))
	t.peak.Store(max(t.peak.Load(), t.lagging.Load()))
	t.last = now
}

func approach(mean *atomic.Int64, sample time.Duration, weight float64) {
	mean.Add(int64(weight * float64(int64(sample)-mean.Load())))
}
