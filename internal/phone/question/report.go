package question

import (
	"cmp"
	"time"
)

// This file holds the reports of things that went well. fault.go has the others.

// A Seating describes the seat that a question has come to hold.
type Seating struct {
	// Later says that the seat is that of the question's conversation, and Retry that the app has asked the question before.
	Later, Retry bool
	// Recalled says that the seat may hold an earlier call's answer to it.
	Recalled bool
	// Daily says that it is its sender's seat for the day, which can be left only twice.
	Daily bool
	// Ahead says that it was drawn from an old view, so a new one must have the chance to veto it.
	Ahead bool
	// AskRoom says that the servers may all be down, so the question asks a gateway for room before it names the seat.
	AskRoom bool
	// Bundle is the seat's, if the device has kept one for this conversation or this prepared draw.
	Bundle []byte
	// Part says that a part of the body is to go ahead, or has gone, and PartStored that the seat has it.
	Part, PartStored bool
	// PartSize, if it is not zero, is that part's. It replaces the Call's.
	PartSize int
	// History has the sizes of the parts that hold what the seat's node has kept of the body, if anything.
	History []int
}

// Seated reports that the question holds a seat, or a new one. A seat that is claimed with no view
// is reported before the first call of Next.
func (m *Machine) Seated(s Seating) {
	if m.seated {
		m.moves.count++
		m.endAttempt()
		m.drop(func(r *request) bool { return r.need != ViewOnly })
		m.backOff.failures = 0      // What the last seat's requests met says little about the relays that carried them,
		m.backOff.disprove(Offline) // or about the phone's own link.
		for _, relay := range m.seat.refusers {
			m.requests.prefer(relay)
		}
	}
	if m.requests.last == 0 {
		// The seat was the question's before it asked, so it needs no admission.
		m.wantView = m.call.NewView || s.Ahead
	}
	m.call.PartSize = cmp.Or(s.PartSize, m.call.PartSize)
	m.seated = true
	m.later, m.daily = s.Later, s.Daily
	if m.ahead = s.Ahead; !s.Ahead && !s.AskRoom {
		m.room = granted
	}
	m.seat = seat{askRoom: s.AskRoom, retry: s.Retry, bundle: s.Bundle, cached: s.Bundle != nil, part: partState{used: s.Part, stored: s.PartStored}}
	m.seat.history.sizes, m.seat.held, m.seat.recalled = s.History, s.Recalled, s.Recalled
}

// spacingPoll is how often a question that waits for a spaced draw looks whether an answer has ended the alarm.
const spacingPoll = 500 * time.Millisecond

// Spaced reports that no draw may be made for the given time. err is what the app is told if the call cannot wait.
func (m *Machine) Spaced(now time.Time, f Facts, wait time.Duration, err error) {
	m.reason.note(Fault{Cause: Final, Err: err})
	if m.call.Goal != Answer || wait >= m.limit(f).Sub(now) {
		m.giveUp()
		return
	}
	m.backOff.until = now.Add(min(wait, spacingPoll))
}

// Admitted reports that the bundle is good. newKey says that the present envelope, if any, is sealed to another key.
func (m *Machine) Admitted(newKey bool) {
	m.seat.admitted = true
	m.catchUp()
	if newKey {
		m.endAttempt()
	} else if m.seat.sealed {
		m.Sealed()
	}
}

// catchUp notes that the view's age is no longer what holds the question back. A newer view alone does not show that.
func (m *Machine) catchUp() {
	m.backOff.disprove(OldView)
	if m.reason.Cause == OldView {
		m.reason = reason{}
	}
}

// GotToken reports that the question has the token that TakeToken asked for.
func (m *Machine) GotToken() { m.token, m.backOff.visitPause = unspent, 0 }

// Sealed reports that the envelope may leave.
func (m *Machine) Sealed() {
	if !m.seat.sealed {
		m.attempts++
	}
	m.seat.sealed, m.room = true, granted
	// A bundle that was refused before this one no longer shortens the wait, or explains a failure.
	m.backOff.disprove(Seat)
	if m.reason.Cause == Seat && m.reason.Lasting {
		m.reason = reason{}
	}
}

// endAttempt makes the next message need a new envelope, and a new token unless the present one is unspent.
func (m *Machine) endAttempt() {
	m.seat.sealed = false
	m.seat.raced = false
	m.seat.history.missed = false
	m.seat.doubled, m.seat.replaced = time.Time{}, false
	if m.token == consumed {
		m.token = noToken
	}
}

// Sent reports the server that a request went to. stock says that it gives no heartbeats, and no view beside a reply.
func (m *Machine) Sent(id ID, relay string, stock bool) {
	r := m.requests.find(id)
	r.relay = relay
	r.stock = stock
	r.withView = r.withView && (r.need == ViewOnly || !stock)
	if _, owed := m.owedPart(); r.need == Bundle || r.need == Message && owed {
		// A part follows this request to its relay.
		m.requests.relay = relay
	}
}

// Dialed reports that a request's connection has been accepted. Its handshake takes another round trip, but the kernel
// of a paused server accepts too, so this is no sign of life.
func (m *Machine) Dialed(now time.Time, id ID) {
	r := m.requests.find(id)
	r.heard, r.accepted = now, true
}

// Heard reports a sign of life from a request's server: a handshake, a heartbeat or some bytes of the reply.
func (m *Machine) Heard(now time.Time, id ID) {
	r := m.requests.find(id)
	r.acknowledged = true
	r.signs++
	m.requests.hear(r, now)
	if r.need == Part && now.Sub(r.sent) < transfer(r.size, slowestLink) {
		m.keepOneUpload(r)
	}
}

// Receiving reports how many bytes a request has had since its last chunk, and when the last of them came.
// On a slow link they arrive for seconds before TLS or a chunk's seal lets any be read.
func (m *Machine) Receiving(id ID, bytes int, last time.Time) {
	r := m.requests.find(id)
	r.arrived = bytes
	if last.After(r.heard) {
		m.requests.hear(r, last)
	}
}

// Sending reports when the transport last took some of a request's body.
func (m *Machine) Sending(id ID, last time.Time) {
	if r := m.requests.find(id); last.After(r.moved) {
		r.moved = last
	}
}

// Viewed reports that a request has brought a good view. doubtful is as in View, for the best that the device now has.
func (m *Machine) Viewed(id ID, doubtful bool) {
	m.wantView = false
	m.ahead = false
	r := m.requests.find(id)
	r.withView = false
	m.reason.forget(Untrusted)
	m.backOff.disprove(Offline, Path, Untrusted)
	// After a doubtful view, the requests to other servers may yet bring a better one.
	m.drop(func(other *request) bool {
		return other.need == ViewOnly && other != r && (!doubtful || other.relay == r.relay)
	})
	if !doubtful {
		m.poll = poll{}
		return
	}
	m.poll.agree(r.relay)
	m.requests.shun(r.relay)
}

// Replied reports that a request for a view, an opinion, a bundle or a part has ended well.
func (m *Machine) Replied(now time.Time, id ID, bundle []byte) {
	r := m.requests.remove(id)
	m.backOff.standing = unjudged
	if m.reason.Reset {
		m.backOff.until = now // It was only a guess that all relays are overloaded.
	}
	m.backOff.disprove(Offline)
	m.reason.forget(Offline)
	if r.need == Opinion {
		m.poll.hearGateway(r)
		return
	}
	if r.need == ViewOnly && m.poll.isOpen() {
		// The question still waits for the other servers. Shunning this one has the next request go round them.
		m.requests.shun(r.relay)
		return
	}
	m.drop(func(other *request) bool { return other.need == r.need })
	m.requests.silences = 0
	if !m.poll.isOpen() && !r.badView {
		m.requests.prefer(r.relay)
	}
	switch r.need {
	case Issuer:
		m.finish(nil)
	case Room:
		m.room = granted
	case Bundle:
		m.takeBundle(bundle)
		m.seat.misses = 0
	case ViewOnly:
		if !m.seated && !r.badView {
			m.seat.misses = 0
		}
	case Part:
		if r.history > 0 {
			m.seat.history.owed &^= 1 << (r.history - 1)
		} else {
			m.seat.part.stored = true
		}
		// The part may have held the message up until now.
		if m.requests.revive(now, Message); !r.missed.IsZero() {
			m.backOff = backOff{progress: now} // The node was waiting for this.
		}
	default:
	}
}

func (m *Machine) takeBundle(bundle []byte) {
	m.seat.excused = false
	m.seat.bundle = bundle
	m.seat.cached = false
	m.seat.admitted = false
}

// Chunk reports an authentic chunk, which shows that the node is sending the answer this way.
// delivered says that content of the answer has now been passed to the app.
func (m *Machine) Chunk(now time.Time, id ID, delivered bool) {
	m.Heard(now, id)
	r := m.requests.find(id)
	r.answered = now
	m.requests.silences = 0
	m.requests.prefer(r.relay)
	// The node obeys only the newest message. So an older one is dead, and a newer one may yet take the answer over.
	m.drop(func(other *request) bool { return other.id < id && other.need != Part })

	m.seat.held, m.seat.recalled = true, false
	m.seat.strikes = 0
	m.seat.misses = 0
	m.seat.lookedUp = false
	m.seat.leaving = false
	if m.seat.sealed {
		m.token = consumed
	}
	m.delivered = m.delivered || delivered
	if delivered {
		m.Running()
	}
	m.backOff = backOff{progress: now}
	m.reason = reason{}
}

// Running reports content of the answer, which shows that the node has the whole question.
func (m *Machine) Running() {
	m.seat.running, m.seat.part.stored, m.seat.history.owed = true, m.seat.part.used, 0
	m.drop(func(r *request) bool { return r.need == Part })
}

// Answered reports that the answer is whole.
func (m *Machine) Answered() { m.finish(nil) }

// fullPause is how long an answer waits at its node for the app to make room. It is well under timing.ReaderWait.
const fullPause = 3 * time.Second

// Full reports an authentic chunk for which the app has no room. The question lets its connection go,
// and resumes often enough for the node to keep the answer.
func (m *Machine) Full(now time.Time) {
	m.drop(func(r *request) bool { return r.need == Message })
	m.requests.silences = 0
	m.seat.strikes = 0
	m.backOff = backOff{progress: now, until: now.Add(fullPause)}
}

// Yielded reports that the question has waited on the device since its seat was busy. It tries that seat again, with all its patience.
func (m *Machine) Yielded(now time.Time) {
	m.seat.leaving, m.seat.busySince = false, now
	m.backOff.until, m.backOff.progress, m.wake = now, now, now
}
