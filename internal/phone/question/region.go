package question

import "slices"

// The Machine knows only the servers of one region at a time. Its driver chooses the region, by what this file reports.

// Misses returns how many requests have failed or gone silent since the question last heard from its seat, or without one had a good view.
func (m *Machine) Misses() int { return m.seat.misses }

// Hearing reports whether some request's server is giving signs of life.
func (m *Machine) Hearing() bool {
	return slices.ContainsFunc(m.requests.open, func(r *request) bool { return r.acknowledged && !r.doubted })
}

// Online reports that another region has given a good view, so faults of the present one need not last.
func (m *Machine) Online() { m.backOff.disprove(Offline, Untrusted, OldView) }

// RegionLost reports that the driver has turned to another region for views and draws.
// The question leaves its seat if it can pay for that, unless the app has part of its answer.
func (m *Machine) RegionLost() {
	if m.delivered {
		return
	}
	m.drop(func(r *request) bool { return r.need == ViewOnly || r.need == Opinion })
	m.requests.silences = 0
	m.poll = poll{}
	m.backOff = backOff{progress: m.backOff.progress}
	m.seat.leaving = m.seated
	m.seat.reserve = 0
}

// DropToken reports that any token which the question has or awaits is for another region than its present one.
func (m *Machine) DropToken() { m.token = noToken }
