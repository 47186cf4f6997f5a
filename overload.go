package blindlot

import (
	"errors"
	"net/http"
	"time"

	"larchmere.example/blindlot/internal/admit/refusal"
)

// An overloaded relay turns a question away at its first request, for the manifest. No seat has been drawn
// by then, so the refusal tells the servers nothing, costs no attempt, and cannot be steering.
// A refusal that comes after the draw counts toward the steering alarm like any other failure.

const (
	// strainLasts is how long a relay's word that it is overloaded holds for new draws.
	strainLasts = 5 * time.Second
	// For waryFor after it, Refill does nothing, slowness is put down to load, and a second relay is asked only after waryWait.
	// The request that loses such a race loses its connection too, and new ones are what an overloaded relay can least afford.
	waryFor  = 30 * time.Second
	waryWait = time.Second
)

// noteLoad hears what a relay's reply says of its load.
func (c *Client) noteLoad(resp *http.Response) {
	if _, refused := refusal.Wait(resp); refused || resp.Header.Get(refusal.LoadField) == refusal.LoadHigh {
		c.strain.Store(new(time.Now()))
	}
}

// strained reports whether a relay has said within the given time that it is overloaded.
func (c *Client) strained(within time.Duration) bool {
	said := c.strain.Load()
	return said != nil && time.Since(*said) < within
}

// relayPatience is the least wait for a small reply before another relay is asked too.
func (c *Client) relayPatience() time.Duration {
	if c.strained(waryFor) {
		return waryWait
	}
	return slowRelay
}

// admission returns the fetch after which a new draw's manifest must have come. While relays
// are overloaded each draw needs a fetch of its own, so that they can refuse it before it is made.
func (c *Client) admission() uint64 {
	if c.strained(strainLasts) {
		return c.fetches.Load()
	}
	return 0
}

// longestHold is the most that one question's refusal speaks for the device's others.
const longestHold = 4 * time.Second

// turnedAway is a device's memory of views that were refused for overload. Once two in a row have been,
// it asks for no other for a while, and its questions share the last refusal. Client.fetching guards it.
type turnedAway struct {
	last  *fault
	until time.Time
}

func (t *turnedAway) holds() *fault {
	if t.last == nil || !time.Now().Before(t.until) {
		return nil
	}
	return t.last
}

func (t *turnedAway) note(err error) {
	f, ok := errors.AsType[*fault](err)
	switch {
	case !ok || f.blame != blameLoad:
		*t = turnedAway{}
	case t.last == nil:
		t.last = f
	default:
		t.last, t.until = f, time.Now().Add(min(f.retryAfter/2, jitter(longestHold)))
	}
}
