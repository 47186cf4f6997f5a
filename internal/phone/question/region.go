package question

import (
	"slices"
	"time"
)

// The Machine knows only the servers of one region at a time. Its driver chooses the region, by what this file reports.

// Misses returns how many requests have failed or gone silent since the question last heard from its seat, or without one had a good view.
func (m *Machine) Misses() int { return m.seat.misses }

// Hearing reports whether some request's server is giving signs of life.
func (m *Machine) Hearing() bool {
	return slices.ContainsFunc(m.requests.open, func(r *request) bool { return r.acknowledged && !r.doubted })
}

// HearsNode reports whether the answer's chunks are coming, if only of padding.
func (m *Machine) HearsNode() bool {
	return slices.ContainsFunc(m.requests.open, func(r *request) bool { return !r.answered.IsZero() && !r.doubted })
}

// Online reports that another region has given a good view, so faults of the present one need not last.
func (m *Machine) Online() { m.backOff.disprove(Offline, Untrusted, OldView) }

// BlamesRegion reports whether the call has given up for a fault that another region need not share.
func (m *Machine) BlamesRegion() bool {
	return m.over && !m.delivered && Offline <= m.reason.Cause && m.reason.Cause <= OldView && slices.ContainsFunc(m.queue, isFailure)
}

func isFailure(a Action) bool {
	done, _ := a.(Done)
	return done.Err != nil
}

// TryAgain has the call ask for any view afresh and at once, even if it BlamesRegion.
func (m *Machine) TryAgain() {
	if m.BlamesRegion() {
		m.over, m.queue = false, slices.DeleteFunc(m.queue, isFailure)
	}
	m.drop(func(r *request) bool { return r.need == ViewOnly || r.need == Opinion })
	m.requests.silences = 0
	m.poll = poll{}
	m.backOff = backOff{progress: m.backOff.progress}
}

// RegionLost reports that the driver has turned to another region for views and draws.
// The question leaves its seat if it can pay for that, unless the app has part of its answer.
func (m *Machine) RegionLost() {
	if !m.delivered {
		m.TryAgain()
		m.seat.leaving, m.seat.reserve = m.seated, 0
	}
}

// Postpone reports that a move must wait for another region's reply.
func (m *Machine) Postpone(until time.Time) { m.backOff.until = until }

// Rerouted reports that the call's region has changed. Any token that the question has or awaits is worth nothing there,
// and the last region's replies, past or still to come, say nothing of its seat.
func (m *Machine) Rerouted() {
	if m.token == ordered || m.token == unspent && m.attempts == 0 {
		m.tokens--
	}
	m.token, m.seat.leaving = noToken, false
	if s := &m.seat; !s.held {
		m.drop(func(r *request) bool { return r.need != ViewOnly && r.need != Opinion })
		s.lookedUp, s.excused, s.strikes, s.misses, s.cached = false, false, 0, 0, s.bundle != nil
	}
}
