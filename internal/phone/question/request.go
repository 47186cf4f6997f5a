package question

import (
	"slices"
	"time"

	"larchmere.example/blindlot/internal/wire/envelope"
	"larchmere.example/blindlot/internal/wire/outer"
)

// This file holds the one rule for silence and the one hedge.
//
// Sending any request again is harmless. So a request that has shown no sign of life for longer than it should
// is doubted, and once every request for the thing that the question needs is doubted, another goes through
// another relay. The doubted ones stay open, since the link may only be slow, and the first good reply wins.

const (
	// slack is how late a sign may be, beside two round trips.
	slack = 50 * time.Millisecond
	// strainedSlack replaces all that while servers are overloaded or slow, when hedges would make it worse.
	strainedSlack = time.Second
	// maxPatience bounds the doubling of the wait after each silence in a row.
	maxPatience = 8 * time.Second

	// A node stops an answer that has had no reader for envelope.ReaderWait. So a question whose answer has started
	// resumes after at most firstResume of silence, and then every nextResume until that time has passed.
	firstResume = time.Second
	nextResume  = 500 * time.Millisecond

	// A relay's heartbeats show only that the relay is alive. They count for relayCredit, and for as long as
	// the body would take to go up on the slowest link.
	relayCredit = 2 * time.Second
	slowestLink = 1536 // bytes a second, which is less than any relay bears
	// slowLink is the rate that is assumed for an upload to a relay that gives no heartbeats.
	slowLink = 32 << 10
	// legacyGap is the longest that a node of version 1 leaves a reader without a chunk, with room to spare.
	// Such an answer cannot be resumed, so a doubt ends it.
	legacyGap = 4 * time.Second

	// signingTime is what an issuer may take. Asking a second may cost the account a batch of its quota.
	signingTime = 200 * time.Millisecond

	// maxOpen bounds a question's open requests.
	maxOpen = 6
	// Whatever the servers say, a question sends burst requests at once, and then one each burstGap.
	burst    = 24
	burstGap = 250 * time.Millisecond
)

// A request is one that has been sent, and has neither ended nor been dropped.
type request struct {
	id    ID
	need  Need
	relay string
	size  int  // of the body or the part that it carries
	stock bool // its relay gives no heartbeats
	// withView says that a view is still to come in its reply.
	withView bool
	// doublings is the number of silences in a row that came before it.
	doublings int

	sent, heard  time.Time
	answered     time.Time // when its last chunk came, or zero
	acknowledged bool      // its server has given a sign
	doubted      bool
	badView      bool
}

// requests are a question's open requests, oldest first, and what it has learnt of the relays.
type requests struct {
	open []*request
	last ID
	// misjudged says that a doubted request has come back to life. Something is slow, and hedges would add to its load.
	misjudged bool
	rested    time.Time // when the question has its whole burst again
	silences  int       // requests that were doubted since the last good reply
	relay     string    // the one to use again, if any
	avoid     []string  // those that have failed, the longest ago first
}

// send starts a request, unless the call has run out of patience.
func (m *Machine) send(now time.Time, f Facts, s Send) Action {
	if m.outOfPatience(now) {
		return m.giveUp()
	}
	rs := &m.requests
	if free := rs.rested.Add(-burst * burstGap); now.Before(free) {
		return Wait{Until: free}
	}
	if len(rs.open) == maxOpen {
		longest := slices.MinFunc(rs.open, func(a, b *request) int { return a.heard.Compare(b.heard) })
		m.drop(func(r *request) bool { return r == longest })
		return nil
	}
	if rs.rested.Before(now) {
		rs.rested = now
	}
	rs.rested = rs.rested.Add(burstGap)
	rs.last++
	r := &request{id: rs.last, need: s.Need, withView: s.WithView, doublings: rs.silences, sent: now, heard: now}
	if s.Need == Part || s.Need == Message && !s.Bare {
		r.size = m.uploadSize(s.Need)
	}
	if s.Need == Message {
		m.seat.checked = false
	}
	rs.open = append(rs.open, r)

	s.ID = r.id
	s.Relay = rs.relay
	s.Avoid = rs.avoid
	s.Fresh = rs.silences > 0 && rs.relay == "" && !f.Strained
	return s
}

func (m *Machine) uploadSize(need Need) int {
	switch {
	case need == Part:
		return m.call.PartSize
	case m.seat.part.used:
		return m.call.Size - m.call.PartSize
	default:
		return m.call.Size
	}
}

// await waits until the first request that is not yet doubted would be.
func (m *Machine) await(now time.Time, f Facts) Action {
	var until time.Time
	if m.token == ordered && m.call.Deadline.IsZero() && !m.seat.held {
		until = m.limit()
		if !now.Before(until) {
			return m.giveUp()
		}
	}
	for _, r := range m.requests.open {
		if due := m.due(r, f); !r.doubted && (until.IsZero() || due.Before(until)) {
			until = due
		}
	}
	return Wait{Until: until}
}

// due returns when r's silence makes it doubted.
func (m *Machine) due(r *request, f Facts) time.Time {
	silent := r.heard.Add(m.patience(r, f))
	vouched := r.sent
	if !r.answered.IsZero() {
		vouched = r.answered
	}
	credit := max(relayCredit<<min(r.doublings, 4), m.patience(r, f)) + transfer(r.size, slowestLink)
	if stalled := vouched.Add(credit); stalled.Before(silent) {
		return stalled
	}
	return silent
}

// patience returns the longest silence that r is allowed: the gap that its servers leave between signs, and a margin.
func (m *Machine) patience(r *request, f Facts) time.Duration {
	margin := slack + 2*f.Trip
	wary := f.Strained || m.requests.misjudged
	if wary {
		margin = max(margin, strainedSlack)
	}
	var gap time.Duration
	switch {
	case r.need == Message && m.seat.legacy:
		gap = legacyGap
	case r.need == Message && (r.stock || !r.answered.IsZero()):
		gap = envelope.Heartbeat
	case r.need == Message || r.need == Part:
		gap = outer.HeartbeatEvery
	case r.need == Issuer:
		gap = signingTime
	}
	wait := gap + margin

	resumable := r.need == Message && m.seat.held && !m.seat.legacy
	switch {
	case resumable && !r.answered.IsZero():
		return min(wait, firstResume)
	case resumable && r.sent.Sub(m.backOff.progress) < envelope.ReaderWait && wary:
		return firstResume
	case resumable && r.sent.Sub(m.backOff.progress) < envelope.ReaderWait:
		return nextResume
	}
	wait = min(wait<<min(r.doublings, 8), max(wait, maxPatience))
	if r.answered.IsZero() && (r.stock || r.doublings > 0 && !r.acknowledged) {
		wait += transfer(r.size, slowLink)
	}
	return wait
}

func transfer(bytes, perSecond int) time.Duration {
	return time.Duration(bytes) * time.Second / time.Duration(perSecond)
}

// doubtSilentRequests applies the rule for silence.
func (m *Machine) doubtSilentRequests(now time.Time, f Facts) {
	for _, r := range m.requests.open {
		if r.doubted || now.Before(m.due(r, f)) {
			continue
		}
		r.doubted = true
		if r.need == Message && m.behindPart() {
			continue
		}
		m.requests.silences++
		m.requests.shun(r.relay)
		m.countDoubt(r)
		if r.need == Message && !m.seat.held && now.Before(r.heard.Add(m.patience(r, f))) {
			// The relay is alive and the seat says nothing, so a new manifest may have it out.
			m.wantView = true
		}
		if r.acknowledged {
			m.reason.note(Fault{Cause: Path, Err: ErrSilent})
		} else {
			m.reason.note(Fault{Cause: Offline, Err: ErrNoReply})
		}
	}
}

// countDoubt notes that a server which was asked for a second opinion gave none.
func (m *Machine) countDoubt(r *request) {
	if r.need == ViewOnly && m.doubts > 0 {
		m.doubts++
	}
}

// drop aborts the open requests that match.
func (m *Machine) drop(match func(*request) bool) {
	m.requests.open = slices.DeleteFunc(m.requests.open, func(r *request) bool {
		if !match(r) {
			return false
		}
		m.queue = append(m.queue, Drop{ID: r.id})
		return true
	})
}

// dropPart gives up the upload that is under way.
func (m *Machine) dropPart() {
	m.seat.part = partState{failures: m.seat.part.failures, tried: true}
	m.drop(func(r *request) bool { return r.need == Part })
}

// find returns an open request. The driver may report on one whose Drop it has not yet been given,
// and that report then changes nothing.
func (rs *requests) find(id ID) *request {
	for _, r := range rs.open {
		if r.id == id {
			return r
		}
	}
	return new(request)
}

func (rs *requests) remove(id ID) *request {
	r := rs.find(id)
	rs.open = slices.DeleteFunc(rs.open, func(other *request) bool { return other == r })
	return r
}

func (rs *requests) has(need Need) bool {
	return slices.ContainsFunc(rs.open, func(r *request) bool { return r.need == need })
}

func (rs *requests) alive(need Need) bool {
	return slices.ContainsFunc(rs.open, func(r *request) bool { return r.need == need && !r.doubted })
}

// bringsView reports whether a view can be expected soon. One that rides on a message may wait for the node.
func (rs *requests) bringsView() bool {
	return slices.ContainsFunc(rs.open, func(r *request) bool { return r.withView && r.need != Message && !r.doubted })
}

// trusted is alive, for a request whose relay has not failed the question in some other way.
func (rs *requests) trusted(need Need) bool {
	return slices.ContainsFunc(rs.open, func(r *request) bool {
		return r.need == need && !r.doubted && (r.acknowledged || !slices.Contains(rs.avoid, r.relay))
	})
}

// revive starts the wait for a sign afresh, for the newest request of a need.
func (rs *requests) revive(now time.Time, need Need) {
	for _, r := range slices.Backward(rs.open) {
		if r.need == need {
			r.sent = now
			r.heard = now
			r.doubted = false
			return
		}
	}
}

// shun sends later requests elsewhere, until every other relay has failed too.
func (rs *requests) shun(relay string) {
	if relay == "" {
		return
	}
	rs.forgive(relay)
	rs.avoid = append(rs.avoid, relay)
	if rs.relay == relay {
		rs.relay = ""
	}
}

func (rs *requests) prefer(relay string) {
	rs.forgive(relay)
	rs.relay = relay
}

func (rs *requests) forgive(relay string) {
	rs.avoid = slices.DeleteFunc(rs.avoid, func(other string) bool { return other == relay })
}
