package question

import (
	"slices"
	"time"

	"larchmere.example/blindlot/internal/wire/timing"
)

// This file holds the one back-off, and the limits of a call's patience.

const (
	// The first quickTries failures in a row are each followed at once by a request to another relay. Then the wait
	// doubles from firstPause to maxPause, and is half to one and a half times that.
	quickTries = 2
	firstPause = 200 * time.Millisecond
	maxPause   = 2 * time.Second
	// Waits are strainedPauses times as long while servers are overloaded. The questions that gather in an outage
	// would otherwise keep them so.
	strainedPauses = 4
	// keyPoll, give or take a quarter, bounds the wait of a question that a break of the ledger may be holding up.
	// It must be answered 10 s after the shard's return, of which the new key takes 2 and a visit to the issuers over 5.
	keyPoll = 2 * time.Second
	// seatPause bounds the wait of a question that looks whether its seat is back, or has been dropped.
	seatPause = time.Second
	// evictionPoll replaces it just after a zone's loss, when the next manifest is due at any moment.
	evictionPoll = 400 * time.Millisecond
	// A device lets freeWaiters of its questions back off as they like. Each further one waits crowdPause longer,
	// so that a proxy with many failing questions sends little more than a phone does.
	freeWaiters = 8
	crowdPause  = 250 * time.Millisecond
	// tooLate is too little time to be worth halving for one more try.
	tooLate = 500 * time.Millisecond

	// patience is how long a call without a deadline goes on trying, after its start or its last chunk.
	patience = 30 * time.Second
	// shortPatience replaces it for lasting faults, and for views that cannot be trusted even if there is a deadline.
	shortPatience = 3 * time.Second
	// fewTries is how many requests may fail a call that no user is waiting for.
	fewTries = 3
)

type backOff struct {
	failures  int // in a row, at this seat
	standing  standing
	until     time.Time     // nothing new is sent before
	progress  time.Time     // when the call began, or its last chunk came
	slept     time.Duration // how long the app has been suspended since then, up to its linger
	lasting   time.Time     // when the present run of lasting faults began, or zero
	lastingAs Cause         // that of the last of them

	resets       []*request // those whose connections were reset
	slowestReset time.Duration
	// visitPause doubles without bound with each visit that full issuers refuse, since each costs them up to three connections.
	visitPause time.Duration
}

// count notes one more failure in a row.
func (b *backOff) count(now time.Time, fault Fault) {
	b.failures++
	switch {
	case !fault.Lasting:
		b.lasting = time.Time{}
	case b.lasting.IsZero():
		b.lasting = now
	}
	b.lastingAs = fault.Cause
}

// disprove ends a run of lasting faults, if its cause is one that a request has just shown not to last.
func (b *backOff) disprove(causes ...Cause) {
	if slices.Contains(causes, b.lastingAs) {
		b.lasting = time.Time{}
	}
}

// pause sets the wait that follows a failure at a relay.
func (m *Machine) pause(now time.Time, f Facts, relay string, fault Fault) {
	b := &m.backOff
	b.count(now, fault)
	if m.call.Goal != Answer && b.failures >= fewTries && !f.Elsewhere {
		m.giveUp()
		return
	}
	wait := m.call.around(max(doubled(b.failures-quickTries), b.visitPause))
	if f.Strained && fault.Cause != Overloaded && fault.Cause != PartMissing { // A node that waits for a part shows that there is no outage.
		wait *= strainedPauses
	}
	if fault.Cause == Shard || fault.Expired || fault.Outage || f.EmptyWallet && m.token == noToken && fault.Cause == Path {
		wait = min(wait, keyPoll*3/4+m.call.Jitter(keyPoll/2))
	}
	switch {
	case m.resumable(now, f):
		// No server may make the question stay away until its node has stopped the answer.
		b.until = now.Add(min(wait, nextResume))
		if fault.Cause == Overloaded {
			b.standing = b.standing.after(fault) // Any view that it needs then goes first too.
		}
	case fault.Cause == Overloaded:
		m.stayAway(now, f, relay, wait, fault)
	default:
		m.sleep(now, f, wait)
	}
}

// waitForSeat sets the wait of a question that would move and cannot.
func (m *Machine) waitForSeat(now time.Time, f Facts) {
	m.backOff.failures++
	wait := m.call.around(min(doubled(m.backOff.failures), seatPause))
	switch left := m.call.MaxAttempts - m.attempts; {
	case m.resumable(now, f):
		m.backOff.until = now.Add(min(wait, nextResume))
		return
	case m.seat.strikes > 0 && m.amongTheDead(now):
		wait = min(wait, evictionPoll, m.moves.evictedBy.Sub(now))
	case m.seat.strikes > 0 || f.View.Bars || left == 0:
	case m.attempts == 1 && m.backOff.failures == 1:
		// The seat was busy, and the next message may join its long queue.
		wait = 0
	case m.attempts > 1:
		// Each refusal of a busy seat costs an attempt, so the last ones are spread over the time that is left.
		wait = max(wait, m.limit(f).Sub(now)/time.Duration(3*left*left))
	}
	m.sleep(now, f, wait)
}

// sleep waits for about the given time, but keeps some of what is left for later tries.
func (m *Machine) sleep(now time.Time, f Facts, wait time.Duration) {
	if wait > 0 {
		wait = max(wait, crowding(f))
	}
	if left := m.limit(f).Sub(now); left > tooLate {
		wait = min(wait, left/2+m.call.Jitter(left/4))
	} else if !m.limit(f).Equal(m.call.Deadline) {
		wait = min(wait, left)
	}
	m.backOff.until = now.Add(wait)
}

func crowding(f Facts) time.Duration {
	return time.Duration(max(0, f.Waiting-freeWaiters)) * crowdPause
}

// doubled returns the nth wait of the back-off, from 1.
func doubled(n int) time.Duration {
	if n < 1 {
		return 0
	}
	return min(firstPause<<min(n-1, 8), maxPause)
}

// around returns half to one and a half times d, which keeps devices that failed together from returning together.
func (c *Call) around(d time.Duration) time.Duration { return d/2 + c.Jitter(d) }

// Limit returns when the call gives up, unless a chunk comes first.
func (m *Machine) Limit() time.Time {
	kept := max(timing.Retention, m.call.Linger+timing.ReaderWait) // a node takes some seconds to miss its reader
	switch deadline, progress := m.call.Deadline, m.backOff.progress; {
	case m.seat.heard() && (deadline.IsZero() || deadline.Sub(progress) > kept):
		return progress.Add(kept)
	case deadline.IsZero():
		return progress.Add(patience + m.backOff.slept)
	default:
		return deadline
	}
}

// limit returns the time after which no request is started. Lasting faults bring it forward.
func (m *Machine) limit(f Facts) time.Time {
	b, limit := &m.backOff, m.Limit()
	short := m.call.Deadline.IsZero() && (!m.seat.held || m.seat.recalled) || m.reason.Cause == Untrusted
	// The phone is not known to be offline while a request has yet to fail. But with no route to its server, one on a kept TCP connection only goes silent.
	pending := slices.ContainsFunc(m.requests.open, func(r *request) bool { return !r.doubted || !r.noRoute })
	short = short && (b.lastingAs != Offline || !pending)
	end := b.lasting.Add(shortPatience)
	if stopped := f.Paid.Add(timing.ReaderWait); b.lastingAs == Offline && end.Before(stopped) {
		end = stopped // The signal may come back while the node still runs the answer.
	}
	if short && !b.lasting.IsZero() && end.Before(limit) {
		return end
	}
	return limit
}

func (m *Machine) outOfPatience(now time.Time, f Facts) bool {
	tries := m.backOff.failures + m.requests.silences
	return !now.Before(m.limit(f)) || m.call.Goal != Answer && tries > 2*fewTries
}
