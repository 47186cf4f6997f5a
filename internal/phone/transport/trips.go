package transport

import (
	"sync"
	"time"
)

const (
	// firstTrip is the round trip that is assumed until one has been measured.
	firstTrip = 100 * time.Millisecond
	// One measurement counts for at most maxJump times the usual trip and leeway,
	// so that a single pause of the link does not slow the next questions' hedges for long.
	maxJump = 4
	leeway  = 50 * time.Millisecond
	// maxTrip is the longest round trip of any link that a question can use.
	maxTrip = 2 * time.Second
)

// Trips estimates the time from a request to its server's first sign of life, much as TCP does in RFC 6298.
// The zero value has measured nothing. It is safe for concurrent use.
type Trips struct {
	mu              sync.Mutex
	measured        bool
	mean, deviation time.Duration
}

// Trips returns the estimate for the network that the device is on. The caller feeds it,
// since only the caller knows which requests a server answers at once.
func (t *Transport) Trips() *Trips { return t.trips.Load() }

// Plausible bounds a measurement by the usual trip at its request's start. All the requests that one pause holds up
// end together, and would otherwise each raise the bound for the next.
func Plausible(trip, usual time.Duration) time.Duration {
	return min(trip, maxJump*usual+leeway, maxTrip)
}

// Observe takes one measurement.
func (t *Trips) Observe(trip time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if !t.measured {
		t.measured, t.mean, t.deviation = true, trip, trip/4
		return
	}
	trip = Plausible(trip, t.usual())
	// A slow spell must be believed sooner than it is forgotten, or each request in it would be hedged.
	excess := (trip - t.mean).Abs() - t.deviation
	if excess > 0 {
		t.deviation += excess / 2
	} else {
		t.deviation += excess / 4
	}
	t.mean += (trip - t.mean) / 4
}

// Usual returns the mean, or more if trips vary so much that twice the mean would often be exceeded.
func (t *Trips) Usual() time.Duration {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.usual()
}

func (t *Trips) usual() time.Duration {
	if !t.measured {
		return firstTrip
	}
	return max(t.mean, t.mean/2+2*t.deviation)
}
