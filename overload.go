package blindlot

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"strconv"
	"strings"
	"time"

	"larchmere.example/blindlot/internal/outer"
	"larchmere.example/blindlot/internal/problem"
)

// An overloaded relay turns a question away at its first request, for the manifest. No seat has been drawn
// by then, so the refusal tells the servers nothing, costs no attempt, and cannot be steering.
// A refusal that comes after the draw counts toward the steering alarm like any other failure.

// strainLasts is how long a relay's word that it is overloaded holds.
const strainLasts = 5 * time.Second

// noteLoad hears what a relay's reply says of its load.
func (c *Client) noteLoad(resp *http.Response) {
	if resp.Header.Get(outer.LoadField) == outer.LoadHigh || resp.StatusCode == http.StatusServiceUnavailable && resp.Header.Get("Retry-After") != "" {
		c.strain.Store(new(time.Now()))
	}
}

// strained reports whether a relay has lately said that it is overloaded.
func (c *Client) strained() bool {
	said := c.strain.Load()
	return said != nil && time.Since(*said) < strainLasts
}

// admission returns the fetch after which a new draw's manifest must have come. While relays
// are overloaded each draw needs a fetch of its own, so that they can refuse it before it is made.
func (c *Client) admission() uint64 {
	if c.strained() {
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

// retryAfter is the wait that an overloaded server asked for, within bounds.
func retryAfter(resp *http.Response) time.Duration {
	seconds, _ := strconv.Atoi(resp.Header.Get("Retry-After")) // none asks for no wait
	return time.Duration(min(max(seconds, 0), outer.MaxRetryAfter)) * time.Second
}

// refusedHandshake returns the reply that a connection's failure stands for, if an overloaded server
// refused it, and otherwise nil.
func refusedHandshake(err error) *http.Response {
	op, ok := errors.AsType[*net.OpError](err)
	if !ok || op.Op != "remote error" {
		return nil
	}
	// Package tls exports no type for an alert that it received.
	alert := op.Err.Error()
	for wait := range outer.MaxRetryAfter + 1 {
		if alert == tls.AlertError(outer.OverloadAlert+wait).Error() {
			resp := &http.Response{StatusCode: http.StatusServiceUnavailable, Header: http.Header{}, Body: io.NopCloser(strings.NewReader(overloadedBody))}
			resp.Header.Set("Retry-After", strconv.Itoa(wait))
			resp.Header.Set(outer.TokenField, outer.Unspent)
			return resp
		}
	}
	return nil
}

var overloadedBody = string(problem.From(problem.Overloaded).Body())
