// Package refusal is what an overloaded relay or issuer tells its callers, and how they read it.
package refusal

import (
	"errors"
	"net/http"
	"strconv"
	"strings"
	"time"
)

// MaxWait is the longest wait, in seconds, that a server can ask for. A question that has no seat yet takes it as "give up".
// A shorter one is a place that the server has booked, and 0 asks for a BriefWait.
const MaxWait = 31

// BriefWait is when a caller comes back that is told to wait 0 seconds, give or take half of it.
const BriefWait = 200 * time.Millisecond

// EarlyFor is the silence up to which a copy of a request is Early. A later one is Begun.
const EarlyFor = 300 * time.Millisecond

// ShortageField comes with a view, and says that some pool is short of nodes. A question then asks a gateway for room before it draws.
const ShortageField = "Blindlot-Shortage"

// A Handshake is a relay's refusal of a QUIC connection for overload, with its wait in seconds. It travels as the reason phrase
// of a CONNECTION_REFUSED, which anyone on the path could forge. A phone does not then try TCP, as it does after any other phrase.
type Handshake int

const handshakePrefix = "overloaded, retry after "

// Error returns the reason phrase.
func (h Handshake) Error() string { return handshakePrefix + strconv.Itoa(int(h)) }

// ParseHandshake returns the Handshake that a reason phrase holds, or nil.
func ParseHandshake(phrase string) error {
	seconds, ok := strings.CutPrefix(phrase, handshakePrefix)
	if wait, err := strconv.ParseUint(seconds, 10, 31); ok && err == nil {
		return Handshake(min(wait, MaxWait))
	}
	return nil
}

// Wait reports whether a reply is a refusal for overload, and the wait that it asks for, up to MaxWait seconds.
// That is any 429, and a 503 with a Retry-After, whoever sent it.
func Wait(resp *http.Response) (wait time.Duration, refused bool) {
	if resp.StatusCode != http.StatusServiceUnavailable && resp.StatusCode != http.StatusTooManyRequests {
		return 0, false
	}
	wait, stated := retryAfter(resp.Header)
	return min(max(wait, 0), MaxWait*time.Second), stated || resp.StatusCode == http.StatusTooManyRequests
}

// retryAfter reads a number of seconds, or a date. A date counts from the server's own clock if that is given.
func retryAfter(h http.Header) (wait time.Duration, ok bool) {
	value := h.Get("Retry-After")
	seconds, err := strconv.ParseInt(value, 10, 32)
	if err == nil || errors.Is(err, strconv.ErrRange) {
		return time.Duration(seconds) * time.Second, true
	}
	then, err := http.ParseTime(value)
	if err != nil {
		return 0, false
	}
	if now, err := http.ParseTime(h.Get("Date")); err == nil {
		return then.Sub(now), true
	}
	return time.Until(then), true
}

// A Priority tells an overloaded relay what a refusal would cost.
type Priority uint8

// The priorities. A relay refuses Early first, and then Spare, New, Waiting and Begun. Their numbers set the sizes of hellos.
const (
	Unstated Priority = iota // from a client that states none, and so may be resuming an answer
	Spare                    // a call that no user is waiting for, and that will not wait for room
	New                      // a question that has not been let in
	Waiting                  // the same, once it or its device has been made to wait for room
	Begun                    // a call that has been let in: a prepared question, a later turn or a resume too
	Early                    // a copy of a request that has been silent for less than EarlyFor. Its refusal says nothing of the first
)

// PriorityField states the Priority of a request that asks for a view, or that is a copy.
const PriorityField = "Blindlot-Priority"

var priorityNames = []string{Unstated: "", Spare: "spare", New: "new", Waiting: "waiting", Begun: "begun", Early: "early"}

// String returns the value of PriorityField.
func (p Priority) String() string { return priorityNames[p] }

// HelloSize returns the size of the first datagram of a QUIC connection that is opened for a request with this priority.
// A relay can read that without any of the work that a refusal is meant to spare it.
func (p Priority) HelloSize() int { return 1280 - int(p) }

// IPv6Headers is taken off a HelloSize over IPv6, so that the packet fits the smallest path.
const IPv6Headers = 48

// BegunProtocol is the ALPN name by which a TLS hello over TCP states Begun. No server picks it.
const BegunProtocol = "begun"
