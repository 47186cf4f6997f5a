package call

import (
	"slices"
	"time"

	"larchmere.example/blindlot/internal/phone/question"
	"larchmere.example/blindlot/internal/verify/attest/attested"
	"larchmere.example/blindlot/internal/wire/timing"
)

// This file holds the one gate by which a question's bytes leave the device: its envelopes, its part and its history.
// A check at the seal would not do, since a suspended app or a slow link can send them minutes later.

const (
	// renewAge is the age of the view at which an upload asks for the next one, which a full uplink may hold up.
	renewAge = 10 * time.Second
	// gatePoll is how often a call looks at the gate during an upload, in case its transport has read the whole body at once.
	gatePoll = time.Second
)

// An exposure says who could read what a question sends to one seat.
type exposure struct {
	// releases have been sealed an envelope, and so the keys of the parts. Without any, the parts are only noise.
	releases []attested.Measurement
	// guarded is when the first envelope asked a relay to vouch for the view, or zero. That counts as a fetch: if the relay refuses,
	// no node has the parts' keys. Once an envelope is sent, a node may have them whatever a relay says, so asking again counts for nothing.
	guarded time.Time
	sent    bool
}

// gate says whether the device's newest view lets bytes with that exposure leave.
func (d *Device) gate(now Time, e *exposure) question.Gate {
	if len(e.releases) == 0 {
		return question.Open
	}
	if d.latest.verified == nil {
		return question.Shut
	}
	switch age := now.Wall.Sub(d.undoubted).Abs(); {
	case slices.ContainsFunc(e.releases, func(r attested.Measurement) bool { return !slices.Contains(d.manifest.Releases, r) }):
		return question.Revoked
	case min(age, now.Wall.Sub(e.guarded).Abs()) > timing.SealAge:
		return question.Shut
	case min(age, now.Wall.Sub(e.guarded).Abs()) > renewAge:
		return question.Closing
	default:
		return question.Open
	}
}

// Gated reports whether the request holds bytes of a question, so that the driver must call Pass.
func (r *Request) Gated() bool { return r.exposure != nil }

// Pass reports whether more of a Gated request's body may leave now. The driver must ask each time before it lets the transport
// have any, and after a refusal report [Held]. So the call also knows which envelopes never left, and can no longer do so.
func (d *Device) Pass(now Time, r *Request) bool {
	if r.dropped || d.gate(now, r.exposure) >= question.Shut {
		return false
	}
	if r.left.IsZero() {
		r.left = now.Steady
	}
	return true
}

// Held is the Result of a request that Pass has stopped.
func Held() Result { return Result{Fault: &question.Fault{Cause: question.Outdated}} }

// firstLeft returns when the first of some requests began to leave the device, or zero if none has.
func firstLeft(requests []*Request) (first time.Time) {
	for _, r := range requests {
		first = sooner(first, r.left)
	}
	return first
}
