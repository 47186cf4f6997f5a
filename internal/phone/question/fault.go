package question

import (
	"cmp"
	"slices"
	"time"

	"larchmere.example/blindlot/internal/wire/timing"
)

const (
	// A seat that holds no answer is left after this many refusals in a row, each through another relay:
	// one gateway may be cut off from a healthy seat.
	deadStrikes = 2
	// Only time tells a starved seat from a dead one. So if the device has scarceRedraws or fewer, a listed seat
	// must also have been out of reach for slowSeatWait.
	slowSeatWait, slowSeatPoll = time.Second, 300 * time.Millisecond
	scarceRedraws              = 2
	// deadMoves is how many dead seats in a row a question leaves before it waits for the manifest to drop the rest.
	deadMoves = 2
	// maxSearch is through how many relays a question looks for an answer that a gateway says is not held.
	maxSearch = 8
	// chatWait is how long a later turn bears a busy seat before it pays to move its conversation.
	chatWait = time.Second
	// dailyWait is the same for a sender's seat, whose moves are earned by one draw a day.
	dailyWait = 10 * time.Second
	// doubledTime is how long a copy that has won the token may take to reach the node.
	doubledTime = 2 * time.Second
	// maxRekeys is how often a seat may answer with a new key before it counts as dead.
	maxRekeys = 2
	// maxPartFailures is how often a part that an envelope counts on may fail before the body goes whole.
	maxPartFailures = 3
)

// moves is what a question remembers from seat to seat.
type moves struct {
	count          int
	evictedBy      time.Time // until then, the first dead seat that it met may be one of many
	engineFailures int
}

// BadView reports that the view in a request's reply was refused. The rest of the reply may still be of use.
func (m *Machine) BadView(now time.Time, f Facts, id ID, fault Fault) {
	r := m.requests.find(id)
	r.badView = true
	r.withView = false
	// The device's older view may still be within its time, but must not outrank a refusal of the newest.
	m.wantView = true
	if fault.Cause == Final {
		m.reason.note(fault)
		m.giveUp()
		return
	}
	if fault.Behind && f.View.Doubtful {
		m.poll.agree(r.relay)
	}
	if r.need != Message {
		m.failPath(now, f, r, fault)
	}
}

// NoToken reports that no issuer gave the token that TakeToken asked for.
func (m *Machine) NoToken(now time.Time, f Facts, fault Fault) {
	m.token = noToken
	m.tokens--
	// A token that the view has withdrawn is nobody's failure, and the next may follow at once.
	if m.seat.held || fault.Superseded {
		return
	}
	m.reason.note(fault)
	if fault.Cause == Final || m.call.Goal != Answer {
		m.giveUp()
		return
	}
	// Only the relays can show whether it is the issuers or the phone that is cut off.
	m.wantView = m.wantView || fault.Unreached || fault.Expired
	// Several issuers have failed already, so this is no first failure.
	m.backOff.failures = max(m.backOff.failures, quickTries)
	if fault.Cause == Overloaded {
		m.backOff.standing, m.backOff.visitPause = waiting, max(2*m.backOff.visitPause, time.Second)
	}
	m.pause(now, f, "", fault)
}

// Failed reports the failure of a request, or with ID 0 that of the last action.
func (m *Machine) Failed(now time.Time, f Facts, id ID, fault Fault) {
	surplus := m.Surplus(id, fault)
	r := m.requests.remove(id)
	if r.answered.IsZero() && (fault.Cause == Offline || fault.Cause == Path || fault.Reset) {
		// A relay's heartbeats hide an upload that does not reach it, until the relay gives that up.
		// A relay that resets TCP connections can read a priority only over QUIC.
		m.requests.transports.fail(r)
	}
	for _, other := range m.requests.open {
		other.noRoute = other.noRoute || fault.NoRoute && other.relay == r.relay
	}
	if fault.Spent && m.seat.sealed {
		m.token = consumed
	}
	if surplus {
		m.withdraw(now, r)
		return
	}
	if fault.Cause == Busy || fault.Cause == Overloaded {
		m.noRoom = fault.Err
	}
	if fault.Replaced {
		m.reconnect(r, fault.ByTCP)
		return
	}
	if id != 0 && fault.Cause >= Seat {
		m.backOff.disprove(Offline, OldView)
	}
	if r.need == Issuer && fault.Cause == Path {
		m.requests.silences = 0 // One issuer has replied, so the link is no reason to wait longer for a silent one.
	}
	if r.need == Room && !f.Short && !fault.Outage {
		m.room = granted // It asked only to rule out an outage.
	}
	m.seat.excused = fault.Starting || fault.Cause == Overloaded || fault.Cause == Offline && m.seat.excused
	if r.need == Part && fault.Cause != Final {
		m.failPart(now, f, r, fault)
		return
	}
	switch fault.Cause {
	case Final:
		m.reason.note(fault)
		m.giveUp()
	case Outdated:
	case Unguarded:
		m.noGuard = true
	case Seat:
		m.failSeat(now, f, r, fault)
	case Busy:
		m.failBusy(now, f, fault)
	case StaleKey:
		m.failKey(now, f, r, fault)
	case Token, Shard:
		m.failToken(now, f, r, fault)
	case NotHeld:
		m.failHeld(now, f, r, fault)
	case PartMissing:
		if m.missHistory() {
			return
		}
		if m.seat.part.stored = false; m.seat.held && !m.resumable(now, f) && m.requests.uploading() {
			m.backOff.progress = now.Add(-timing.ReaderWait) // The node still has the question, and needs no hurried resumes while it waits.
		}
		for _, other := range m.requests.open {
			if other.need == Part {
				other.missed = now
			}
		}
		// A relay that has withheld a message is not passing the part on either.
		m.drop(func(other *request) bool {
			return other.need == Part && other.relay != r.relay && m.requests.withheld(other)
		})
		m.failPart(now, f, r, fault)
	case Engine:
		m.failEngine(fault)
	case Nameless:
		m.lose(fault, true)
	default:
		m.failPath(now, f, r, fault)
	}
}

// failPath tries another relay. Nothing that a relay says costs a redraw or a token.
func (m *Machine) failPath(now time.Time, f Facts, r *request, fault Fault) {
	m.requests.shun(r.relay)
	m.poll.miss(r, true)
	// A node bounds how often its answer is fetched again. That says nothing against the region.
	if (!r.doubted || r.excused) && (!m.seat.held || !fault.ByGateway || fault.Cause != Overloaded) {
		m.seat.misses++
	}
	if fault.Cause == OldView {
		m.wantView = true
	}
	if fault.Cause == Offline && r.doubted && !fault.NoRoute {
		fault.Lasting = false // A phone with no signal fails at once. This may be a dial from its last address.
	}
	// A request that another has replaced fails when the node lets it go, which is no news.
	replaced := r.id != 0 && m.requests.alive(r.need) && !r.badView
	// A relay's refusal at the door is, however late. Or a question would go on hedging for as long as relays are behind.
	if replaced && !fault.Reset && (fault.Cause != Overloaded || m.letIn()) {
		return
	}
	m.reason.note(fault)
	switch {
	case fault.Reset && (m.countReset(now, f, r) || r.need == Issuer && m.backOff.standing == turnedAway):
		m.reason.RetryAfter = finalWait // so that issuers' resets also end the question that waits for their tokens
		m.giveUp()
	case r.need == Issuer && fault.Expired && m.backOff.standing == turnedAway:
		m.giveUp()
	case r.need == Issuer && fault.Expired:
		// Either this issuer or the phone has missed a new key. One other issuer has a brief say, and then a view must.
		m.backOff.standing = turnedAway
	case replaced && (fault.RetryAfter < finalWait || m.backOff.standing == unjudged || m.requests.acknowledged()):
		m.backOff.standing = m.backOff.standing.after(fault)
	default:
		m.pause(now, f, r.relay, fault)
	}
}

func (m *Machine) failSeat(now time.Time, f Facts, r *request, fault Fault) {
	if r.id == 0 && m.seat.cached {
		m.takeBundle(nil)
		return
	}
	m.reason.note(fault)
	switch {
	case r.id == 0:
		// The bad bundle came through the relay that served the question last.
		m.requests.shun(m.requests.relay)
	case f.View.Age > newsAge && !f.View.Bars && !m.seat.lookedUp && !r.stock && m.call.Goal == Answer:
		m.lookUp(now, f, r.relay)
		return
	default:
		m.noteRefuser(now, f, r.relay)
	}
	if m.call.Goal == Prepare {
		m.giveUp()
		return
	}
	if m.moves.evictedBy.IsZero() {
		if m.moves.evictedBy = now.Add(timing.Eviction); f.Elsewhere {
			m.moves.evictedBy = now.Add(2 * timing.Eviction) // which leaves time to find the region lost
		}
	}
	m.strike(now)

	if m.waitForAnswer(now, f, fault) {
		return
	}
	if !m.seat.held {
		// Asking for the bundle again tries the seat through another gateway, and costs no upload.
		m.takeBundle(nil)
	}
	switch {
	case m.delivered:
		m.giveUp()
	case m.seat.strikes < deadStrikes && !f.View.Bars:
		m.backOff.count(now, fault)
	case 0 < f.Redraws && f.Redraws <= scarceRedraws && !f.View.Bars && now.Sub(m.seat.struck) < slowSeatWait:
		m.backOff.count(now, fault)
		m.sleep(now, f, m.call.around(slowSeatPoll))
	case m.amongTheDead(now):
		m.seat.misses++ // The whole pool may be dead.
		m.leave(1)
	default:
		m.leave(0)
	}
}

// strike counts one more refusal in a row that blames the seat.
func (m *Machine) strike(now time.Time) {
	if m.seat.strikes == 0 {
		m.seat.struck = now
		m.seat.evictedFor = timing.EvictedWait + m.call.Jitter(deadFor-timing.EvictedWait)
	}
	m.seat.strikes++
}

// lookUp has the seat tried once more through the same relay, this time with a view. If that has the seat out,
// no other gateway need be asked, and the relays that outlive a zone are spared a handshake for each of its questions.
func (m *Machine) lookUp(now time.Time, f Facts, relay string) {
	m.seat.lookedUp = true
	m.requests.prefer(relay)
	if m.heldSince(f).IsZero() {
		m.takeBundle(nil)
	} else {
		// The question waits for its answer anyway, so it loses little by giving the manifest time.
		m.backOff.until = now.Add(m.call.around(nextResume))
	}
}

// noteRefuser has the seat tried through another relay than one whose gateway cannot reach it. While the seat
// seems dead only the last few are shunned, so that the question goes round connections that it has, and not round
// the fleet. A seat that the manifest keeps is reached by some gateways, so then the question goes round every relay.
func (m *Machine) noteRefuser(now time.Time, f Facts, relay string) {
	m.requests.shun(relay)
	refusers := slices.DeleteFunc(m.seat.refusers, func(other string) bool { return other == relay })
	seemsDead := f.View.Bars || now.Sub(m.seat.struck) < timing.Eviction
	if len(refusers) >= deadStrikes && seemsDead {
		m.requests.forgive(refusers[0])
		refusers = refusers[1:]
	}
	m.seat.refusers = append(refusers, relay)
}

func (m *Machine) leave(reserve int) {
	m.seat.leaving = true
	m.seat.reserve = reserve
}

// amongTheDead reports whether the question has just met dead seats in a row, as when a zone is lost.
// It then keeps its last redraw for the manifest that drops them.
func (m *Machine) amongTheDead(now time.Time) bool {
	return m.moves.count > 0 && now.Before(m.moves.evictedBy)
}

// awaitsEviction reports whether another draw from the same manifest is too likely to be wasted.
func (m *Machine) awaitsEviction(now time.Time) bool {
	lastChance := m.moves.count >= deadMoves || m.attempts+1 == m.call.MaxAttempts
	return m.seat.strikes > 0 && m.amongTheDead(now) && lastChance
}

// Stuck reports that the budget did not pay for a move. The question waits, and then tries its seat again.
func (m *Machine) Stuck(now time.Time, f Facts) {
	m.seat.leaving = false
	if f.View.Bars && !m.seat.held {
		m.wantView = true
		m.reason.noteIfNone(Fault{Cause: Seat, Err: ErrBarred})
	}
	m.waitForSeat(now, f)
}

// failBusy moves a new question at once, but keeps the last redraw for a seat that is dead: a busy one will have room.
func (m *Machine) failBusy(now time.Time, f Facts, fault Fault) {
	if m.seat.held {
		m.lose(fault, true)
	}
	m.reason.note(fault)
	m.endAttempt()
	m.seat.strikes = 0
	if m.seat.busySince.IsZero() {
		m.seat.busySince = now
	}
	waited := now.Sub(m.seat.busySince)
	switch {
	case m.attempts == m.call.MaxAttempts || m.call.Goal == Prepare:
		m.giveUp()
	case (m.later || m.daily) && waited < chatWait:
		m.backOff.until = now.Add(chatWait - waited)
	case m.daily && waited < dailyWait:
		// Each refusal costs an attempt, so the tries are spread over the wait, and two are kept for the next seat.
		m.backOff.until = now.Add((dailyWait - waited) / time.Duration(max(1, m.call.MaxAttempts-m.attempts-2)))
	default:
		m.leave(1)
	}
}

func (m *Machine) failKey(now time.Time, f Facts, r *request, fault Fault) {
	m.seat.rekeys++
	if m.seat.rekeys > maxRekeys || m.seat.held {
		m.failSeat(now, f, r, fault)
		return
	}
	m.reason.note(fault)
	m.endAttempt()
	m.takeBundle(fault.Bundle)
}

func (m *Machine) failToken(now time.Time, f Facts, r *request, fault Fault) {
	if fault.Expired {
		// Under the same view the wallet would give more tokens of that key.
		m.wantView, m.expiredAt = true, cmp.Or(m.expiredAt, now)
	}
	left := min(maxTokens-m.tokens, m.call.MaxAttempts-m.attempts)
	// A shard that has stopped or had a break is answered by a new key. The last two tokens wait for that while
	// there is time, one for each key, since a break beside a stopped shard brings two. So does the last attempt.
	// A gateway that says "expired" has seen the new key, so the question's view soon will.
	keyIsDue := fault.Cause == Shard || fault.Expired && now.Sub(m.expiredAt) < 2*timing.ViewLag
	keyCame := fault.Superseded || fault.Earlier && now.Sub(m.backOff.progress) >= timing.NewTokenKey
	awaitsKey := (left == 1 || left > 1 && m.tokens == maxTokens-2) && keyIsDue && !keyCame && m.limit(f).Sub(now) > admitBy
	if !m.seat.sealed || m.seat.held || awaitsKey || fault.Cause == Shard && (left == 0 || fault.LastToken && !keyCame) {
		misses := m.seat.misses
		if m.failPath(now, f, r, fault); !m.seat.held && now.Sub(m.backOff.progress) < timing.NewTokenKey {
			m.seat.misses = misses // The region serves, so the question pays no redraw to leave it.
		}
		return
	}
	m.reason.note(fault)
	m.token = consumed
	if fault.Cause == Token && (m.requests.alive(Message) || m.requests.has(Message) && !m.seat.raced) {
		// An earlier copy may have spent the token, and be about to start the answer. The question waits for that
		// copy like any other request, and once it has ended or gone silent asks with the same token once more.
		m.seat.raced = true
		m.requests.revive(now, Message)
		return
	}
	if r.replaces && m.seat.doubled.IsZero() {
		m.seat.doubled = now
	}
	if waited := now.Sub(m.seat.doubled); fault.Cause == Token && !fault.Expired && waited < doubledTime {
		// The same holds for a copy whose connection was replaced. No reply to that will come, so the question asks until the node has it.
		m.backOff.until = now.Add(min(max(waited, slack), nextResume))
		return
	}
	m.endAttempt()
	if fault.Cause == Token {
		m.deadTokens++
	}
	if m.tokens > 1 {
		// Two refusals may be one gateway's fault.
		m.requests.shun(r.relay)
	}
}

func (m *Machine) failHeld(now time.Time, f Facts, r *request, fault Fault) {
	m.strike(now)
	switch {
	case !m.seat.held:
		m.failPath(now, f, r, fault)
	case m.seat.strikes < max(deadStrikes, min(f.Relays, maxSearch)):
		// One gateway's word does not end an answer. One that has just started knows
		// only the seat's present node, and not the one that has vacated it.
		m.requests.shun(r.relay)
		m.reason.note(fault)
	default:
		m.seat.leaving = false // The seat is in reach after all.
		m.lose(fault, false)
	}
}

// failEngine gives one other seat a try, even with the last redraw. If that fails too, the question is the likely cause.
func (m *Machine) failEngine(fault Fault) {
	m.lose(fault, true)
	m.moves.engineFailures++
	if m.moves.engineFailures > 1 {
		m.giveUp()
	}
	if m.seat.retry { // It may be such a question, which must not empty the budget.
		m.leave(1)
	} else {
		m.leave(0)
	}
}

// failPart sends a part again if an envelope counts on it. Otherwise it is dropped, and the next seal decides how the body goes.
func (m *Machine) failPart(now time.Time, f Facts, r *request, fault Fault) {
	counted := m.seat.sealed || m.seat.held
	if _, owed := m.owedPart(); m.requests.alive(Part) || owed && counted && f.Gate >= Shut {
		// Another copy is on its way, or must wait for a view. A message that came before it waits a little, and is sent again.
		// A recall owes no part, since only the earlier call had it, so no view would help.
		if r.need == Message {
			m.pause(now, f, r.relay, fault)
		}
		return
	}
	// The phone's own loss of signal is no reason to give up a part that has been paid for.
	if !counted || fault.Cause != Offline {
		m.seat.part.failures++
	}
	switch {
	case !counted:
		m.dropPart()
	case m.insistsOnHistory(now) && m.seat.part.failures > maxPartFailures:
		// No server may make the question stay away until its node has dropped the envelope.
		m.seat.part.failures = maxPartFailures
		m.requests.shun(r.relay)
		m.sleep(now, f, m.call.around(seatPause))
	case m.seat.part.failures > maxPartFailures:
		m.dropPart()
		m.lose(fault, false) // The node lets the whole question take the waiting one's place.
	case fault.Cause != PartMissing:
		m.requests.shun(r.relay)
		m.pause(now, f, r.relay, fault)
	}
}

// lose gives up an answer that has started. The question starts again, unless the app has part of that answer.
func (m *Machine) lose(fault Fault, newSecret bool) {
	m.reason.note(fault)
	if m.delivered {
		m.giveUp()
		return
	}
	m.drop(func(r *request) bool { return r.need == Message })
	m.queue = append(m.queue, Restart{NewSecret: newSecret})
	m.seat.held, m.seat.recalled, m.seat.running = false, false, false
	m.seat.strikes = 0
	// The node forgets a part once its question has run.
	m.seat.part.stored = m.seat.part.stored && fault.Cause == NotHeld
	m.endAttempt()
}
