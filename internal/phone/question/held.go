package question

import (
	"time"

	"larchmere.example/blindlot/internal/wire/timing"
)

// This file holds the one rule for an answer that a node may hold: it is waited for, whether or not any of it has come.
// That is so once a chunk has come, once an envelope's token may have been spent, and for an earlier call's named answer.

// deadFor is how long a seat may be out of reach before such an answer counts as lost. Once the manifest has the seat out,
// a random time from timing.EvictedWait to that replaces it, so that a lost zone's users do not all ask again at the
// same instant. Both outlast a pause of 6 s, and the gateways' return to the node.
const deadFor = timing.ReaderWait

// heldSince returns when the question last had reason to think that its node holds an answer, or zero if it has none.
func (m *Machine) heldSince(f Facts) time.Time {
	if m.seat.held {
		return m.backOff.progress
	}
	return f.Paid
}

// resumable reports whether the node may still be running the answer, and waiting for a reader.
func (m *Machine) resumable(now time.Time, f Facts) bool {
	since := m.heldSince(f)
	return !since.IsZero() && now.Sub(since) < timing.ReaderWait
}

// lostAt returns when the answer counts as lost if its seat stays out of reach. It is zero if the node can hold none.
func (m *Machine) lostAt(f Facts) time.Time {
	since, wait := m.heldSince(f), deadFor
	if since.IsZero() {
		return since
	}
	if m.seat.strikes > 0 && m.seat.struck.After(since) {
		since = m.seat.struck
	}
	if f.View.Bars && m.seat.strikes > 0 {
		wait = m.seat.evictedFor
	}
	switch left := m.call.Deadline.Sub(since); {
	case m.delivered:
		wait = max(wait, m.call.Linger)
	case m.call.Deadline.IsZero() || left >= wait+admitBy:
	case f.RegionLost:
		wait = min(wait, left/2)
	case !f.Failing.IsZero() && !m.seat.heard():
		// The app allows too little time for the wait, so its calls' waits add up. Otherwise no retry would ever leave a dead seat.
		wait = min(wait, max(left/2, f.Failing.Add(wait).Sub(since)))
	}
	return since.Add(wait)
}

// heard reports whether the seat has sent this call a chunk of the answer that it waits for.
func (s *seat) heard() bool { return s.held && !s.recalled }

// Awaited returns what the next call must know of this one's wait: since when the seat has been out of reach while it may hold
// the answer, or zero, and whether it had sent any of that before. paid is as in Facts.
func (m *Machine) Awaited(paid time.Time) (since time.Time, heard bool) {
	if m.seat.strikes > 0 && (m.seat.held || !paid.IsZero()) {
		since = m.seat.struck
	}
	return since, m.seat.heard()
}

// resumes reports whether the next message only asks for the answer, with no envelope and whatever the view says of the seat.
func (m *Machine) resumes(now time.Time, f Facts) bool {
	return m.seat.held && !m.seat.leaving || (m.seat.leaving || m.seat.troubled() || f.View.Bars) && now.Before(m.lostAt(f))
}

func (m *Machine) resume(now time.Time, f Facts) Action {
	if m.wantView && !m.requests.bringsView() {
		return m.fetchView(now, f) // The gateway's key may have ended. The resume does not wait for the view.
	}
	// A view that has the seat out shortens the wait.
	withView := m.seat.troubled() || m.requests.silences > 0 && !m.delivered && !f.Strained
	return m.send(now, f, Send{Need: Message, Bare: true, WithView: withView && !f.View.Bars})
}

// waitForAnswer sets the wait of a question whose seat is out of reach, and reports whether its answer may yet come.
func (m *Machine) waitForAnswer(now time.Time, f Facts, fault Fault) bool {
	lost := m.lostAt(f)
	if !now.Before(lost) {
		return false
	}
	if f.View.Bars {
		// Most gateways have lost the seat, so no other relay is worth trying in a hurry.
		m.backOff.failures = max(m.backOff.failures, 2*quickTries)
	}
	if m.pause(now, f, "", fault); lost.Before(m.backOff.until) {
		m.backOff.until = lost
	}
	return true
}
