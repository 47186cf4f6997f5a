// Package question decides what one question does next: which request to send, how long to wait for it,
// and when to leave a seat or give up. It has no I/O, clock, lock or goroutine.
//
// A driver calls [Machine.Next], performs the [Action], reports what came of it through the Machine's other
// methods, and calls Next again. Requests run in the background, and the driver reports on them while it waits.
//
// The Machine is policy, and cannot break a promise: package draw decides whether a draw or a move
// is allowed, and packages view and seal whether anything may be sealed.
// docs/protocol/client-tuning.md gives the policy in words.
package question

import (
	"cmp"
	"slices"
	"time"

	"larchmere.example/blindlot/internal/wire/timing"
)

const (
	// maxTokens is the most that one question takes from the wallet: its own, and three more after refusals.
	maxTokens = 4
	// defaultAttempts bounds the envelopes of a call that sets no limit.
	defaultAttempts = 8
	// earlySize is the size above which a body is worth a request of its own, while the bundle is fetched.
	// A smaller one, with its padding, takes about 4 ms of a cellular uplink.
	earlySize = 4 << 10
	// apartSize is the size above which a body travels as a part even if there is nothing to wait for. Its messages
	// are then small, so a lost connection costs one more upload at most, and no token.
	apartSize = 64 << 10
	// newsAge is the age above which a view is worth asking for again, beside a message that follows a failure.
	newsAge = 500 * time.Millisecond
)

// A Machine is the state of one call.
type Machine struct {
	call Call

	wantView bool // a view must come from the network before the next draw or envelope
	poll     poll
	noGuard  bool // a relay would not vouch for the view

	room   roomState
	seated bool
	ahead  bool // it drew ahead of its view, which has yet to come
	later  bool // the question is a later turn, and still at its conversation's seat
	daily  bool // as in its Seating
	seat   seat
	moves  moves

	token    tokenState
	tokens   int // taken from the wallet
	attempts int
	// deadTokens counts those that a gateway has called spent, expired or invalid.
	deadTokens int
	expiredAt  time.Time // when a gateway first called one expired, or zero

	delivered bool // part of the answer has reached the app, so the question can never start again

	requests requests
	backOff  backOff
	reason   reason
	noRoom   error // the last refusal for lack of room, if there has been one

	queue []Action  // decided already, and to be done before anything else
	wake  time.Time // when Next is due again, or zero if only a report ends the wait
	over  bool
}

// seat is all that a question forgets when it moves.
type seat struct {
	bundle         []byte // nil until one has come
	cached         bool   // it came before this call, so it may simply have expired
	admitted       bool   // it is verified
	askRoom, retry bool   // as in its Seating
	rekeys         int

	sealed bool // there is an envelope that later messages repeat
	raced  bool // a copy of the message has lost the token to another
	// doubled is when a refusal first showed that a copy whose connection was replaced may have won the token, or zero.
	doubled  time.Time
	replaced bool // that has just happened to a message
	// held says that a chunk of the answer has come, or with recalled that an earlier call has asked for it.
	// Messages then carry no envelope and need no view.
	held, recalled bool
	running        bool // content of the answer has come too

	part    partState
	history historyState

	lookedUp   bool          // a refusal has had the question ask whether the manifest still lists the seat
	excused    bool          // the last failure may be that of a fleet that is starting, and no bundle has come since
	misses     int           // see Misses
	strikes    int           // refusals in a row that blame the seat
	struck     time.Time     // when the first of them came
	evictedFor time.Duration // how long after that an answer is given up, if the manifest has the seat out
	refusers   []string      // the relays that brought them, and are shunned for that alone
	busySince  time.Time
	// restartUntil is how long the question waits for the seat to come back with a later release, once it has begun to.
	restartUntil time.Time
	leaving      bool // the question should move, if the budget then still holds reserve
	reserve      int
}

// troubled reports whether a gateway has failed to reach the seat, so that a new view may have it out.
func (s *seat) troubled() bool { return s.lookedUp || s.strikes > 0 }

// wouldMove reports whether only the wait for an answer keeps the question at the seat. A bar alone ends no answer that has begun.
func (s *seat) wouldMove(f Facts) bool { return s.leaving || f.View.Bars && !s.held }

type tokenState uint8

const (
	noToken  tokenState = iota
	ordered             // the driver is getting one
	unspent             // as far as is known
	consumed            // a gateway has tried to spend it, so it can serve no other envelope
)

type partState struct {
	used     bool // a part is on its way or stored, and an envelope may leave its bytes out
	stored   bool
	failures int
	tried    bool // one has been dropped, so no other goes ahead of the envelope
}

// New returns the Machine of a call that begins now.
func New(call Call, now time.Time) *Machine {
	call.MaxAttempts = cmp.Or(call.MaxAttempts, defaultAttempts)
	m := &Machine{call: call, wantView: call.NewView || call.Admission}
	m.backOff.progress = now
	return m
}

// Next returns what the driver must do now.
func (m *Machine) Next(now time.Time, f Facts) Action {
	if !m.wake.IsZero() && now.After(m.wake) {
		m.backOff.slept = min(m.backOff.slept+now.Sub(m.wake), m.call.Linger)
	}
	if m.wake = now; !m.over {
		m.followPoll(now, f.View)
		m.doubtSilentRequests(now, f)
	}
	if len(m.queue) == 0 {
		if action := m.plan(now, f); action != nil {
			if wait, ok := action.(Wait); ok {
				m.wake = wait.Until
			}
			return action
		}
	}
	action := m.queue[0]
	if _, last := action.(Done); !last {
		m.queue = m.queue[1:]
	}
	return action
}

// plan returns the next step on the way to the goal, or nil if it has queued some.
func (m *Machine) plan(now time.Time, f Facts) Action {
	settle, expects := m.poll.settle(now, f), m.expectsAnswer(now, f)
	_, owed := m.owedPart()
	// An upload can outlast the view that it began under, so the question gets the next one meanwhile.
	renews := f.Gate >= Closing && f.Gate != Revoked && (owed || m.requests.sending(now))
	switch {
	case m.obeyGate(f):
		return nil
	case now.Before(m.backOff.until):
		return Wait{Until: m.backOff.until, BackingOff: true}
	case m.partIsDue(f):
		history, _ := m.owedPart()
		return m.send(now, f, Send{Need: Part, History: history})
	case expects && !renews:
		return m.await(now, f)
	case !expects && m.resumes(now, f):
		return m.resume(now, f)
	case m.call.Goal == Issue:
		return m.need(now, f, Send{Need: Issuer})
	case settle != nil:
		m.closePoll()
		return settle
	case m.poll.isOpen() && m.requests.alive(Opinion):
		return m.await(now, f)
	case m.poll.wantsGateway(now, f):
		return m.askGateway(now, f)
	case expects, m.call.Goal == Refresh && !m.proven(f, timing.DrawAge):
		return m.fetchView(now, f)
	case m.call.Goal == Refresh:
		return m.finish(nil)
	case m.issuerFirst(f) && !m.seat.leaving && (!f.View.Bars || !f.View.Leaves):
		return m.planIssuer(now, f)
	case m.wantsRoom(f):
		m.room = asking
		return m.need(now, f, Send{Need: Room})
	case !m.seated:
		return m.planDraw(now, f)
	case m.seat.leaving || f.View.Bars:
		return m.planMove(now, f)
	default:
		return m.planSeat(now, f)
	}
}

// expectsAnswer reports whether a message is worth waiting for. None is once the question may leave its seat, having waited in vain
// for an answer that the node may hold. If the node can hold none, no older copy is at a seat that the manifest has out.
func (m *Machine) expectsAnswer(now time.Time, f Facts) bool {
	underWay := m.requests.alive(Message) || m.behindPart() && m.requests.has(Message)
	if lost := m.lostAt(f); !lost.IsZero() {
		return underWay && (now.Before(lost) || !m.seat.wouldMove(f))
	}
	return underWay && (!m.seat.leaving || !f.View.Bars)
}

// obeyGate ends the uploads that may not go on, and reports whether that has queued an action.
func (m *Machine) obeyGate(f Facts) bool {
	switch _, owed := m.owedPart(); {
	case f.Gate == Revoked && (owed || !m.seat.held):
		m.dropPart()
		m.seat.part = partState{}
		m.takeBundle(nil)
		m.lose(Fault{Cause: Seat, Err: ErrBarred}, true)
	case f.Gate >= Shut:
		m.drop(func(r *request) bool { return r.need == Part || r.size > apartSize && r.answered.IsZero() })
	}
	return len(m.queue) > 0
}

// issuerFirst reports whether the question must have its token before it names a seat. The issuer knows the account,
// and could otherwise match its visit with the gateway's.
func (m *Machine) issuerFirst(f Facts) bool {
	return f.EmptyWallet && !f.FirstContact && (m.token == noToken || m.token == ordered)
}

func (m *Machine) planIssuer(now time.Time, f Facts) Action {
	switch {
	case m.token == ordered:
		return m.await(now, f)
	case !m.proven(f, timing.SealAge):
		return m.fetchView(now, f)
	default:
		return m.takeToken(now, f)
	}
}

func (m *Machine) planDraw(now time.Time, f Facts) Action {
	if !m.recent(f, timing.DrawAge) {
		return m.fetchView(now, f)
	}
	return Draw{}
}

func (m *Machine) planMove(now time.Time, f Facts) Action {
	if f.View.Bars {
		m.catchUp()
	}
	switch {
	case !m.proven(f, timing.DrawAge):
		return m.fetchView(now, f)
	case m.call.Goal == Prepare:
		return m.finish(nil)
	case m.attempts == m.call.MaxAttempts && f.View.Bars && !m.seat.held:
		m.reason.note(Fault{Cause: Seat, Err: ErrBarred})
		return m.giveUp()
	case m.awaitRestart(now, f):
		return m.plan(now, f)
	case f.View.Bars && !m.seat.held && f.View.Gateway && m.poolMayBeDead(f) && !m.issuerFirst(f):
		// Other seats may be down too, so the question asks a gateway before it pays for one.
		return m.need(now, f, Send{Need: Bundle})
	case f.View.Bars:
		return Move{}
	case m.attempts == m.call.MaxAttempts || m.awaitsEviction(now) && !f.View.Leaves:
		m.Stuck(now, f)
		return m.plan(now, f)
	default:
		return Move{Reserve: m.seat.reserve}
	}
}

// poolMayBeDead reports whether a move would be within a pool of which no gateway has shown that it serves.
// That is worth a round trip if there is cause for doubt, or if the move would be the last.
func (m *Machine) poolMayBeDead(f Facts) bool {
	unasked := !m.seat.troubled() && (m.seat.bundle == nil || m.seat.cached)
	return !f.View.Leaves && (m.seat.excused || unasked && (f.View.AtFloor || f.Redraws < 2))
}

// planSeat takes a question from a seat that it may use to the message that asks for the answer.
func (m *Machine) planSeat(now time.Time, f Facts) Action {
	sealable := m.proven(f, timing.SealAge)
	guarded := !sealable && m.mayGuard(f)
	switch {
	case (sealable || guarded) && m.token == noToken && (m.call.Goal == Answer || f.EmptyWallet):
		return m.takeToken(now, f)
	case m.seat.bundle == nil && f.View.Gateway && !m.awaitsOpinion(f):
		withView := !m.proven(f, timing.DrawAge) || m.seat.troubled()
		if withView && m.requests.alive(Bundle) && !m.requests.bringsView() && !m.proven(f, timing.SealAge) {
			// A stock relay brings no view, so that is fetched from elsewhere at the same time.
			return m.fetchView(now, f)
		}
		return m.need(now, f, Send{Need: Bundle, WithView: withView})
	case m.seat.bundle == nil || !sealable && !guarded:
		return m.fetchView(now, f)
	case !m.seat.admitted:
		return Admit{Bundle: m.seat.bundle}
	case m.call.Goal == Prepare && m.requests.has(Part), m.token == ordered:
		return m.await(now, f)
	case m.call.Goal == Prepare:
		return m.finish(nil)
	case !m.seat.sealed:
		return m.seal(now, f)
	}
	return m.send(now, f, Send{
		Need:  Message,
		Guard: guarded,
		// A low budget shows only once the seat has been busy, or it would mark all of the device's questions.
		Patient: m.later || m.attempts == m.call.MaxAttempts || (m.daily || f.Redraws < 2) && !m.seat.busySince.IsZero(),
		// A later turn keeps the view fresh for the next one. After a failure, the view may show that the seat is out, or a new key.
		WithView: guarded || m.later && f.View.Age > timing.DrawAge || m.backOff.failures > 0 && f.View.Age > newsAge && (!f.Strained || m.reason.Cause == Shard),
	})
}

func (m *Machine) takeToken(now time.Time, f Facts) Action {
	if m.tokens == maxTokens || m.attempts == m.call.MaxAttempts {
		return m.giveUpOnceQuiet(now, f)
	}
	if m.outOfPatience(now, f) {
		return m.giveUp()
	}
	m.tokens++
	m.token = ordered
	last := m.tokens == maxTokens || m.attempts+1 == m.call.MaxAttempts
	return TakeToken{Newest: m.deadTokens > 0 || m.reason.Cause == Shard, FromIssuer: m.deadTokens > 0 && last && m.deadTokens >= m.tokens-1}
}

func (m *Machine) seal(now time.Time, f Facts) Action {
	if m.attempts == m.call.MaxAttempts {
		return m.giveUpOnceQuiet(now, f)
	}
	if m.seat.part.used && !m.seat.part.stored && !m.requests.trusted(Part) {
		m.dropPart()
	}
	if m.call.PartSize > apartSize && m.seat.part.failures <= maxPartFailures {
		m.seat.part.used = true
	}
	return Seal{WithPart: m.seat.part.used, WithHistory: m.leavesOutHistory()}
}

// giveUpOnceQuiet ends a question that may seal no more. If an earlier message is still on its way, the node may
// yet start the answer, so the question goes on asking for that, a few times.
func (m *Machine) giveUpOnceQuiet(now time.Time, f Facts) Action {
	if !m.requests.has(Message) || m.backOff.failures > 2*fewTries {
		return m.giveUp()
	}
	return m.send(now, f, Send{Need: Message, Bare: true})
}

func (m *Machine) fetchView(now time.Time, f Facts) Action {
	if m.requests.bringsView() {
		return m.overlap(now, f)
	}
	// Only a draw can use a view that has no proof, and only the first request can gain a round trip by it.
	unproven := m.requests.last == 0 && !m.seated && m.call.Goal != Refresh && !m.issuerFirst(f)
	return m.send(now, f, Send{Need: ViewOnly, WithView: true, AcceptUnproven: unproven})
}

// need sends a request unless one for the same thing is still showing signs of life.
func (m *Machine) need(now time.Time, f Facts, s Send) Action {
	if !m.requests.alive(s.Need) {
		return m.send(now, f, s)
	}
	return m.overlap(now, f)
}

// overlap waits for the open requests, and uses the time to upload the body if that is worthwhile.
func (m *Machine) overlap(now time.Time, f Facts) Action {
	if m.startsPart(f) {
		m.seat.part.used = true
		return m.send(now, f, Send{Need: Part})
	}
	return m.await(now, f)
}

// startsPart reports whether a body should travel now, while the question waits for something else.
func (m *Machine) startsPart(f Facts) bool {
	part := m.seat.part
	untroubled := !m.issuerFirst(f) && !m.seat.troubled() && !m.seat.leaving && !f.View.Bars && !f.Strained
	return m.seated && untroubled && f.View.Gateway && m.call.PartSize > earlySize && !m.seat.sealed && !part.used && !part.tried
}

// partIsDue reports whether a part must be sent that somebody is counting on.
func (m *Machine) partIsDue(f Facts) bool {
	switch _, owed := m.owedPart(); {
	case !owed || m.seat.leaving || m.requests.alive(Part) || !f.View.Gateway || f.Gate >= Shut || m.issuerFirst(f):
		return false
	case m.seat.sealed || m.seat.held:
		// The message goes first. Behind a long upload, it could come after the node has stopped waiting for a reader.
		return m.requests.alive(Message)
	default:
		// Until an envelope counts on it, a silent part is not sent again: the body may still go whole.
		return m.call.Goal == Prepare || !m.requests.has(Part)
	}
}

// behindPart reports whether a question's first message may be queued behind its part, and so have had no chance to be heard.
// At a stock relay the message is first tried a few times, since only a message that gets through can show that it is stuck.
func (m *Machine) behindPart() bool {
	return !m.seat.held && slices.ContainsFunc(m.requests.open, func(r *request) bool {
		return r.need == Part && !r.doubted && !m.requests.withheld(r) && (!r.stock || m.requests.silences > stockHedges)
	})
}

// recent reports whether the view may be drawn from, and was fetched within the given time.
func (m *Machine) recent(f Facts, age time.Duration) bool {
	return f.View.Fresh && !f.View.Doubtful && !f.View.Lapsed && !m.wantView && 0 <= f.View.Age && f.View.Age <= age
}

func (m *Machine) proven(f Facts, age time.Duration) bool { return f.View.Proven && m.recent(f, age) }

// awaitsOpinion reports whether other servers must be asked for a view before the seat is named again.
func (m *Machine) awaitsOpinion(f Facts) bool { return f.View.Doubtful && m.poll.isOpen() }

func (m *Machine) mayGuard(f Facts) bool {
	view := f.View
	usable := view.Fresh && view.Proven && !view.Doubtful && view.Cosigned <= timing.GuardedAge
	return m.later && m.seat.cached && usable && !m.noGuard && !m.wantView
}

func (m *Machine) giveUp() Action { return m.finish(m.Reason()) }

// finish queues the end of the call, which Next then returns for ever.
func (m *Machine) finish(err error) Action {
	if !m.over {
		m.over = true
		m.queue = append(m.queue, Done{Err: err})
	}
	return nil
}

// Attempts returns the number of envelopes that have been sealed.
func (m *Machine) Attempts() int { return m.attempts }
