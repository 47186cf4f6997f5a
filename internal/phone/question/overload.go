package question

import (
	"slices"
	"time"

	"larchmere.example/blindlot/internal/wire/refusal"
	"larchmere.example/blindlot/internal/wire/timing"
)

// This file holds what a question does when servers say that they have no room.

const (
	// admitBy is the time that a question needs once overloaded relays let it in. One that drew a seat with less
	// to go would waste their work, and count toward the steering alarm.
	admitBy = 3 * time.Second
	// giveUpWait is the Retry-After by which a relay says that its overload will outlast a user's patience.
	giveUpWait = refusal.MaxWait * time.Second

	// The least wait between refusals for overload doubles from 1 s to maxLeastWait.
	maxLeastWait = 4 * time.Second
	// It gives up after maxResets too, so within 2 s. Questions that waited out so deep an overload would prolong it.
	maxResets = 3
	// A reset takes two round trips, and a reply on a new connection three. So a relay that has been silent
	// for replyFactor times as long as another took to reset is not just far away.
	replyFactor = 3
)

// countReset takes the reset of r's connection, whether or not r has been hedged since.
// It reports whether that ends the question.
func (m *Machine) countReset(now time.Time, f Facts, r *request) bool {
	m.backOff.resets = append(m.backOff.resets, r)
	m.backOff.slowestReset = max(m.backOff.slowestReset, now.Sub(r.sent))
	// The requests for each need go round the relays by themselves.
	round := slices.DeleteFunc(slices.Clone(m.backOff.resets), func(other *request) bool { return other.need != r.need })
	return len(round) >= maxResets && !m.letIn() && !m.someRelayMayWork(now, f)
}

// someRelayMayWork reports whether the resets may be those of dead relays' balancers, and not of a fleet in overload.
// That is so if a relay has given the device a view during the call, is answering, or has yet to have its say.
func (m *Machine) someRelayMayWork(now time.Time, f Facts) bool {
	if f.View.Fresh && 0 <= f.View.Age && f.View.Age < now.Sub(m.backOff.progress) {
		return true
	}
	resets := m.backOff.resets
	hearing := replyFactor * m.backOff.slowestReset
	return slices.ContainsFunc(m.requests.open, func(r *request) bool {
		hasReset := slices.ContainsFunc(resets, func(other *request) bool { return other.relay == r.relay })
		return (r.acknowledged || !hasReset) && (!r.doubted || now.Sub(r.sent) < hearing)
	})
}

// stayAway obeys Retry-After, but for a question's first: the next relay may have room.
func (m *Machine) stayAway(now time.Time, f Facts, wait time.Duration, fault Fault) {
	asked := fault.RetryAfter
	m.backOff.overloads++
	letIn := m.letIn()
	hopeless := asked >= giveUpWait
	if hopeless {
		asked = 0 // A question that must go on trying gains nothing by so long a wait.
	}
	room := m.limit().Sub(now) - admitBy
	if n := m.backOff.overloads - 2; n >= 0 && (!letIn || hopeless) {
		// Not every server can say how long to wait, so the least wait doubles.
		least := min(time.Second<<min(n, 8), maxLeastWait)
		if now.Sub(m.backOff.progress) > 2*maxLeastWait {
			least = max(min(least, room/4), time.Second) // It has waited long for its turn, and so uses all of its time.
		}
		asked = max(asked, least)
	}
	switch {
	case !letIn && m.backOff.overloads > 1 && hopeless:
		m.giveUp()
	case m.backOff.overloads == 1:
		m.sleep(now, f, wait)
	case m.backOff.overloads == 2 && fault.Reset:
		// A reset names no wait. So the time that the call has taken counts toward this one, which yields to the deadline.
		rest := asked + m.call.Jitter(asked/2) - now.Sub(m.backOff.progress)
		m.sleep(now, f, max(wait, min(rest, room)))
	case asked+tooLate <= room && m.call.Goal == Answer:
		spread := crowding(f)
		if !letIn {
			spread = min(spread, maxLeastWait) // Those at the door share their requests, so more would only run down their deadlines.
		}
		wait = max(wait, asked+m.call.Jitter(min(asked/2, time.Second)), spread)
		m.backOff.until = now.Add(min(wait, room))
	case letIn && m.call.Goal == Answer, fault.Reset && m.someRelayMayWork(now, f):
		// A question that was let in goes on trying. One that drew ahead is still at the door. It keeps its seat
		// for a retry and counts toward the alarm, so ending it gains the servers nothing.
		m.sleep(now, f, max(wait, asked))
	default:
		m.giveUp()
	}
}

// priorities returns those of the call's next request.
func (m *Machine) priorities() (connection, view refusal.Priority) {
	switch {
	case m.letIn() && m.backOff.overloads == 0:
		// The device's new questions could draw from this view. So it passes an overloaded relay only once the device knows of that.
		return refusal.Begun, refusal.Spare
	case m.letIn():
		return refusal.Begun, refusal.Begun
	case m.call.Goal == Refresh:
		return refusal.Spare, refusal.Unstated // It needs no node.
	case m.call.Goal != Answer:
		return refusal.Spare, refusal.Spare
	case m.backOff.overloads > 1:
		return refusal.Waiting, refusal.Waiting
	default:
		return refusal.New, refusal.New
	}
}

// letIn reports whether the question is past the servers' admission. One that drew ahead is still at the door.
func (m *Machine) letIn() bool { return m.room == granted || m.room == unasked && m.seated && !m.ahead }

// A roomState says how far a question has come with asking a gateway for room in its pool.
type roomState uint8

const (
	unasked roomState = iota
	asking
	granted // a gateway has said that there is room, or the question has gone on without asking
)

// AsksRoom reports whether the question is waiting for a gateway to say that there is room.
func (m *Machine) AsksRoom() bool { return m.room == asking }

// wantsRoom reports whether the question must ask for room now. Before a draw, only a recent view shows its pool.
func (m *Machine) wantsRoom(f Facts) bool {
	return m.room != granted && f.View.Gateway && (m.seat.askRoom || (f.Short || f.Wary) && m.recent(f, timing.DrawAge))
}

// acknowledged reports whether a relay has given a sign for any open request, and so may yet let the question in.
func (rs *requests) acknowledged() bool {
	return slices.ContainsFunc(rs.open, func(r *request) bool { return r.acknowledged })
}
