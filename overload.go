package blindlot

import (
	"errors"
	"net/http"
	"sync/atomic"
	"time"

	"larchmere.example/blindlot/internal/wire/refusal"
)

// An overloaded relay turns a question away at its first request, for the manifest. No seat has been drawn
// by then, so the refusal tells the servers nothing, costs no attempt, and cannot be steering.
// A refusal that comes after the draw counts toward the steering alarm like any other failure.

const (
	// strainLasts is how long a relay's word that it is overloaded holds for new draws, and for Refill, which then asks again.
	strainLasts = 5 * time.Second
	// For waryFor after it, the client's own refills wait, slowness is put down to load, and a second relay is asked only after waryWait.
	// The request that loses such a race loses its connection too, and new ones are what an overloaded relay can least afford.
	waryFor  = 30 * time.Second
	waryWait = time.Second
)

// A strain is when a kind of server last said that it is overloaded.
type strain struct{ said atomic.Pointer[time.Time] }

// note hears what a reply says of its server's load.
func (s *strain) note(resp *http.Response) {
	if _, refused := refusal.Wait(resp); refused || resp.Header.Get(refusal.LoadField) == refusal.LoadHigh {
		s.said.Store(new(time.Now()))
	}
}

func (s *strain) within(d time.Duration) bool {
	said := s.said.Load()
	return said != nil && time.Since(*said) < d
}

func (c *Client) noteLoad(resp *http.Response) { c.relayStrain.note(resp) }

// strained reports whether a relay has said within the given time that it is overloaded.
func (c *Client) strained(within time.Duration) bool { return c.relayStrain.within(within) }

// givesWay reports whether tokens that no question needs yet should wait, by what servers have said within the given time.
func (c *Client) givesWay(within time.Duration) bool {
	return c.strained(within) || c.issuerStrain.within(within)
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

const (
	// longestHold is the most that one question's refusal speaks for the device's others.
	longestHold = 4 * time.Second
	// newHold is how long it speaks for those that are asked later. Each of them would have a try on a device
	// of its own, and a device that had one in longestHold could be shut out for minutes.
	newHold = 100 * time.Millisecond
)

// turnedAway is a device's memory of views that were refused for overload. Once two in a row have been,
// it asks for no other for a while, and its questions share the last refusal. Client.fetching guards it.
type turnedAway struct {
	last      *fault
	at, until time.Time
	asked     atomic.Pointer[time.Time] // when the latest question was; needs no guard
}

func (t *turnedAway) holds() *fault {
	if t.last == nil || !time.Now().Before(t.until) {
		return nil
	}
	if asked := t.asked.Load(); asked != nil && asked.Sub(t.at) >= newHold {
		return nil
	}
	return t.last
}

func (t *turnedAway) note(err error) {
	f, ok := errors.AsType[*fault](err)
	switch {
	case !ok || f.blame != blameLoad:
		t.last, t.until = nil, time.Time{}
	case t.last == nil:
		t.last = f
	default:
		t.last, t.at, t.until = f, time.Now(), time.Now().Add(min(f.retryAfter/2, jitter(longestHold)))
	}
}
