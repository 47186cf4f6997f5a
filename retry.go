package blindlot

import (
	"math/rand/v2"
	"time"

	"larchmere.example/blindlot/internal/wire/refusal"
)

const (
	// patience is how long a call without a deadline goes on starting new tries.
	patience = 30 * time.Second
	// shortPatience replaces it for failures that waiting seldom mends: no signal, and refusals.
	shortPatience = 3 * time.Second

	// tooLate is too little time for another try.
	tooLate = 50 * time.Millisecond

	// admitBy is the time that a question needs once overloaded relays have admitted it. One that drew
	// a seat with less to go would waste their work, and count toward the steering alarm.
	admitBy = 3 * time.Second

	firstBackoff = 200 * time.Millisecond
	maxBackoff   = 4 * time.Second
	// seatPoll is the longest backoff of a question that waits for its seat, while that uses no attempt.
	seatPoll = time.Second
	// evictionTime is about how long the manifest takes to drop seats that have died.
	evictionTime = 3 * time.Second
	// maxTokens is the most that one call uses up, unless MaxAttempts says otherwise.
	maxTokens = 6
	// logTries is how many rounds of the relays must show an untrustworthy view before the client refuses.
	logTries = 3
)

// A plan decides, from the faults so far, when a question tries again and whether at another seat.
// It only ever asks to move: whether it may is for the draw's budget to say.
type plan struct {
	deadline    time.Time
	appDeadline bool // the deadline is the caller's
	maxAttempts int  // or 0
	seated      bool // the question has a seat

	attempts       int   // sealed and sent
	spent          int   // attempts that used up a token
	wasted         int   // attempts that came to nothing, other than for a stale key or token
	wastedOn       blame // the last of them
	persists       bool  // and the one before it
	failures       int   // since the last move
	strikes        int   // against the present seat
	retries        int
	overloads      int // times that it was turned away
	moves          int
	engineFailures int
	refusals       int
	move           bool      // the next try should be at another seat
	reserve        int       // redraws that such a move must leave in the budget
	firstStrike    time.Time // against any seat
	since          time.Time // when the present run of failures that get short patience began
}

// next returns how long to wait before the next try, or false to give up.
// sent says whether the failed try used an attempt.
func (p *plan) next(f *fault, sent bool, now time.Time) (wait time.Duration, ok bool) {
	left := p.deadline.Sub(now)
	if f.blame == hopeless || left < tooLate || p.attemptsLeft() <= 0 || p.outOfPatience(f, now) {
		return 0, false
	}
	if p.retries++; f.blame == blameLoad {
		return p.afterOverload(f.retryAfter, sent, left)
	}
	p.failures++
	if sent && f.blame != blameKey && f.blame != blameToken {
		p.waste(f.blame)
	}
	moving := false
	switch f.blame {
	case blameLog:
		if p.refusals++; p.refusals == logTries {
			return 0, false
		}
	case blameSeat:
		// One gateway may be cut off from a healthy seat, so a second relay is asked first, if attempts allow.
		p.strikes++
		moving = p.strikes >= 2 || p.attemptsLeft() <= 2
		if p.reserve = 0; p.firstStrike.IsZero() {
			p.firstStrike = now
		}
		if p.amongTheDead(now) {
			p.reserve = 1
		}
	case blameEngine:
		// One other seat is worth trying. If that fails too, the question is the cause.
		if p.engineFailures++; p.engineFailures == 2 {
			return 0, false
		}
		moving, p.reserve = true, 1
	case blameBusy:
		// A busy seat will have room soon and a dead one will not, so the last redraw is kept for the dead.
		moving, p.reserve = true, 1
	default:
	}
	p.move = p.move || moving

	switch {
	case moving && p.failures <= 2 && (p.moves == 0 || f.blame == blameBusy || f.blame == blameSeat && p.amongTheDead(now)):
	case moving && p.failures <= 2:
		wait = backoff(p.moves)
	case p.failures > 2 || f.blame == blameBudget:
		if wait = backoff(p.failures - 2); !sent && (f.blame == blameSeat || f.blame == blameBudget) {
			wait = min(wait, jitter(seatPoll))
		}
	}
	if sent && !moving || f.blame == blameBudget && !p.amongTheDead(now) {
		wait = max(wait, p.spread(left))
	}
	if f.blame == blameSeat && p.attemptsLeft() == 1 && p.amongTheDead(now) {
		wait = max(wait, evictionTime-now.Sub(p.firstStrike))
	}
	if !p.appDeadline && !p.since.IsZero() {
		wait = min(wait, shortPatience-now.Sub(p.since))
	}
	return min(wait, left/2), true
}

// amongTheDead reports whether the question has just met dead seats in a row, as when a zone has failed.
// It then moves without a pause, but keeps the last redraw and the last attempt until the manifest has had time to drop them.
func (p *plan) amongTheDead(now time.Time) bool {
	return p.moves > 0 && now.Sub(p.firstStrike) < evictionTime
}

func (p *plan) waste(b blame) {
	p.wasted++
	p.wastedOn, p.persists = b, b == p.wastedOn
}

// spread is the least wait before the next attempt. Few attempts must outlast an outage,
// so the last ones are spread over the time that is left.
func (p *plan) spread(left time.Duration) time.Duration {
	switch attempts := p.attemptsLeft(); {
	case p.wasted < 2 || attempts > 2 || attempts == 2 && !p.persists:
		return 0
	case attempts == 2:
		return left / 12
	default:
		return left / 3
	}
}

// afterOverload is next for a server that is overloaded, and asked for the given wait.
func (p *plan) afterOverload(asked time.Duration, sent bool, left time.Duration) (wait time.Duration, ok bool) {
	if sent {
		p.waste(blameLoad)
		wait = p.spread(left)
	}
	switch p.overloads++; {
	case p.overloads == 1:
		return wait, true // one server's word does not delay a question: the next may have room
	case p.seated:
		// The servers may know its seat, so what they ask for must not end it or hold it back.
		return min(max(wait, backoff(p.overloads-1)), jitter(left/2)), true
	case left < admitBy+min(asked, admitBy) || asked == refusal.MaxWait*time.Second && left < 2*asked:
		return 0, false
	default:
		// Any shorter wait is a guess at an overload that may end sooner, so the question tries again in time.
		return min(max(backoff(p.overloads-1), jitter(asked)), jitter(left/2)), true
	}
}

// lastChance is when it is too late to start another try.
func (p *plan) lastChance() time.Time {
	if end := p.since.Add(shortPatience); !p.appDeadline && !p.since.IsZero() && end.Before(p.deadline) {
		return end
	}
	return p.deadline
}

func (p *plan) attemptsLeft() int {
	if p.maxAttempts > 0 {
		return p.maxAttempts - p.attempts
	}
	return maxTokens - p.spent
}

func (p *plan) outOfPatience(f *fault, now time.Time) bool {
	if f.blame != blameLink && !f.err.Code.Refusal() {
		p.since = time.Time{}
		return false
	}
	if p.since.IsZero() {
		p.since = now
	}
	return !p.appDeadline && now.Sub(p.since) >= shortPatience
}

// moved records that the question is at a new seat.
func (p *plan) moved() {
	p.moves++
	p.failures, p.strikes, p.move = 0, 0, false
}

// backoff doubles with n, from 1.
func backoff(n int) time.Duration { return jitter(min(firstBackoff<<min(max(n-1, 0), 8), maxBackoff)) }

// jitter returns from half to one and a half times d, so that devices that failed together do not return together.
func jitter(d time.Duration) time.Duration { return d/2 + rand.N(d+1) } // keeps no secret
