package question

import (
	"time"

	"larchmere.example/blindlot/internal/wire/timing"
)

const (
	// moveTime is how much of its patience a call without a deadline keeps for moving.
	moveTime = 10 * time.Second
)

// awaitRestart has a chat's turn wait for a seat that is out by plan, and reports whether it does. Moving would cost
// a redraw, and show the chat to another node. A call keeps some of its time for moving after all, unless it is Attended.
// A new question has only the redraw to save, so it waits only for a switch.
func (m *Machine) awaitRestart(now time.Time, f Facts) bool {
	waits := m.later || m.daily
	if !waits && !f.View.Switching || !f.View.Restarting || m.seat.held {
		return false
	}
	if m.seat.restartUntil.IsZero() {
		wait := timing.Restart
		switch {
		case !m.call.Deadline.IsZero():
			wait = min(wait, m.call.Deadline.Sub(now)/2)
		case !m.call.Attended:
			wait = m.Limit().Sub(now) - moveTime
		}
		if !waits {
			wait = min(wait, timing.Switch)
		}
		m.seat.restartUntil = now.Add(wait)
	}
	if !now.Before(m.seat.restartUntil) {
		return false
	}
	if m.call.Attended {
		m.backOff.progress = now
	}
	// What the seat refused while it was down says nothing of the node that is starting.
	m.seat.strikes = 0
	m.Stuck(now, f)
	if m.seat.restartUntil.Before(m.backOff.until) {
		m.backOff.until = m.seat.restartUntil
	}
	return true
}
