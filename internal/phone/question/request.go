package question

import (
	"slices"
	"time"

	"larchmere.example/blindlot/internal/wire/refusal"
	"larchmere.example/blindlot/internal/wire/timing"
)

// This file keeps a question's open requests, and what they have shown of the relays.

const (
	// maxOpen bounds a question's open requests.
	maxOpen = 6
	// Whatever the servers say, a question sends burst requests at once, and then one each timing.RequestGap.
	burst = 24
)

// A request is one that has been sent, and has neither ended nor been dropped.
type request struct {
	id    ID
	need  Need
	relay string
	size  int  // of the body or the part that it carries
	stock bool // its relay gives no heartbeats
	// overTCP says that it was kept off QUIC.
	overTCP bool
	history int // as in Send
	// ack says that its server was asked for a sign as soon as it has the request.
	ack bool
	// withView says that a view is still to come in its reply.
	withView bool
	// doublings is the number of silences in a row that came before it.
	doublings int
	// silence is how long the request of which it is a copy had been silent, or zero. early says that this was under refusal.EarlyFor.
	silence  time.Duration
	early    bool
	lastTry  bool // it follows a final refusal
	replaces bool // it follows a message whose connection was replaced

	sent, heard  time.Time
	answered     time.Time // when its last chunk came, or zero
	accepted     bool      // its server's kernel has taken a new connection for it
	acknowledged bool      // its server has given a sign
	signs        int
	doubted      bool
	noRoute      bool // a later request to its server found none
	excused      bool // its last silence was put down to its part, and counted as no miss
	arrived      int  // bytes since its last chunk, or its start
	badView      bool
	// moved is when the transport last took some of a part's bytes, and missed when the node last said that none is arriving.
	moved, missed time.Time
}

// requests are a question's open requests, oldest first, and what it has learnt of the relays.
type requests struct {
	open []*request
	last ID
	// misjudged says that a doubted request has come back to life. Something is slow, and hedges would add to its load.
	misjudged bool
	crowded   bool // a relay has refused an early copy
	// longestGap is the longest silence in mid-answer that has so proved to be slowness.
	longestGap time.Duration
	transports transports
	// withholders have sent heartbeats for a message, and nothing from the seat.
	withholders []string
	// linkInDoubt says that nothing has been heard or sent since the last doubt, so kept connections may all be dead.
	linkInDoubt bool
	silences    int       // requests that were doubted since the last good reply
	awaited     time.Time // when the last wait for a sign was to end, or zero
	grace       time.Time // nothing is doubted before
	rested      time.Time // when the question has its whole burst again
	relay       string    // the one to use again, if any
	avoid       []string  // those that have failed, the longest ago first
}

// send starts a request, unless the call has run out of patience.
func (m *Machine) send(now time.Time, f Facts, s Send) Action {
	rs := &m.requests
	if forUpload := rs.uploading() && (s.Need == ViewOnly || s.Need == Opinion); !forUpload && m.outOfPatience(now, f) {
		return m.giveUp()
	}
	if free := rs.rested.Add(-burst * timing.RequestGap); now.Before(free) {
		return Wait{Until: free}
	}
	if len(rs.open) == maxOpen {
		spare := rs.leastNeeded()
		m.drop(func(r *request) bool { return r == spare })
		return nil
	}
	rs.rested = now.Add(max(rs.rested.Sub(now), 0) + timing.RequestGap)
	rs.last++
	s.Ack = (s.Need == Message && !s.Bare || s.Need == Issuer) && !rs.wary(f) && !f.NoAcks
	r := &request{id: rs.last, need: s.Need, history: s.History, ack: s.Ack, withView: s.WithView, doublings: rs.silences, sent: now, heard: now, moved: now}
	if s.Need == Part || s.Need == Issuer || s.Need == Message && !s.Bare {
		r.size = m.uploadSize(s)
	}
	if s.Need == Message {
		m.seat.replaced, r.replaces = false, m.seat.replaced
	}
	r.silence = rs.silence(now, s.Need)
	r.early = 0 < r.silence && r.silence < refusal.EarlyFor && s.Need != Issuer && !m.seat.held
	r.lastTry = m.backOff.standing == turnedAway
	rs.open = append(rs.open, r)

	s.ID = r.id
	s.Relay = rs.relay
	s.Avoid = rs.avoid
	s.Priority, s.ViewPriority = m.priorities(r)
	r.overTCP = rs.transports.tcp
	s.QUIC = s.Need != Issuer && !r.overTCP
	s.Urgent = s.QUIC && m.call.Goal == Answer
	// In an overload, one silence is put down to the relay. But a QUIC connection that has died would take every further request.
	// An early copy is worth no other relay's connection.
	if !r.early || f.Relays == 1 {
		s.Fresh = rs.linkInDoubt && (!f.Strained || m.letIn() && rs.silences > 1)
		rs.linkInDoubt = false
	}
	return s
}

// leastNeeded returns the request that has been silent longest. It passes over the upload that has given the most signs,
// which would have to start again.
func (rs *requests) leastNeeded() *request {
	upload := new(request)
	for _, r := range rs.open {
		if r.need == Part && r.signs > upload.signs {
			upload = r
		}
	}
	others := slices.DeleteFunc(slices.Clone(rs.open), func(r *request) bool { return r == upload })
	return slices.MinFunc(others, func(a, b *request) int { return a.heard.Compare(b.heard) })
}

func (m *Machine) uploadSize(s Send) int {
	switch {
	case s.History > 0:
		return m.seat.history.sizes[s.History-1]
	case s.Need == Part:
		return m.call.PartSize
	}
	size := m.call.Size
	if m.seat.part.used {
		size -= m.call.PartSize
	}
	if m.leavesOutHistory() {
		for _, n := range m.seat.history.sizes {
			size -= n
		}
	}
	return size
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

// keepOneUpload follows a sign from a copy of the part. Two that are both alive would halve the link for the whole upload,
// so only the one that has been heard from for longer goes on.
func (m *Machine) keepOneUpload(heard *request) {
	best := heard
	live := func(r *request) bool { return r.need == Part && !r.doubted && !m.requests.withheld(r) }
	if !live(heard) {
		return
	}
	for _, r := range m.requests.open {
		if live(r) && r.signs > best.signs {
			best = r
		}
	}
	m.drop(func(r *request) bool { return live(r) && r != best })
}

// dropPart gives up the upload that is under way.
func (m *Machine) dropPart() {
	m.seat.part = partState{failures: m.seat.part.failures, tried: true}
	m.seat.history.owed = 0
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

// withheld reports whether a request's relay has kept a message from the seat, for all that the question can tell.
func (rs *requests) withheld(r *request) bool { return slices.Contains(rs.withholders, r.relay) }

// hear notes a sign of life.
func (rs *requests) hear(r *request, now time.Time) {
	if r.doubted && !r.answered.IsZero() {
		rs.longestGap = max(rs.longestGap, now.Sub(r.heard))
	}
	r.heard = now
	rs.linkInDoubt = false
	rs.misjudged = rs.misjudged || r.doubted
	r.doubted = false
}

// uploading reports whether a relay is taking a body so large that a slow link may need longer than a call's patience.
func (rs *requests) uploading() bool {
	return slices.ContainsFunc(rs.open, func(r *request) bool {
		return r.size > apartSize && r.answered.IsZero() && !r.doubted && (r.acknowledged || r.stock)
	})
}

// sending reports whether an envelope may still be on its way up. One of middling size is, if it has taken a while.
func (rs *requests) sending(now time.Time) bool {
	return slices.ContainsFunc(rs.open, func(r *request) bool {
		return r.answered.IsZero() && !r.doubted && (r.size > apartSize || r.size > earlySize && now.Sub(r.sent) >= firstResume)
	})
}

// revive starts the wait for a sign afresh, for the newest request of a need. Its relay is taken to have it.
func (rs *requests) revive(now time.Time, need Need) {
	for _, r := range slices.Backward(rs.open) {
		if r.need == need {
			r.sent = now
			r.heard = now
			r.acknowledged = true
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
