package call

import (
	"errors"
	"net/http"
	"time"

	"larchmere.example/blindlot/internal/phone/device"
	"larchmere.example/blindlot/internal/phone/draw"
	"larchmere.example/blindlot/internal/phone/question"
)

// This file decides what is recorded of a question's end. The record follows what the app was told, since that decides
// whether the same words will come again as a retry or as a new question.

// stalled is how long the servers must have kept a user waiting for the user's giving up to count against them.
const stalled = 2 * time.Second

// An Ending is what the app has had of a question.
type Ending struct {
	Failure *Error        // what it is told, or nil
	Text    string        // of a chat's answer, as far as it has read that
	Waited  time.Duration // how long it had been waiting for more
	// Taken says that it left a stream by itself, when it had what it could take for a whole answer.
	// Teased says that it had that much, and yet was left to wait for the end.
	Taken, Teased bool
	NoSignIn      bool // the question never had a token, since the app's own sign-in failed or did not return
}

// A Record is what must be stored of a question's end. If that fails, the question stays on record as in flight,
// which is the safe side. One that is stored as answered may be stored again with another How.
type Record struct {
	How draw.Ending
	// Content is the question's, for device.UpdateFor. It is nil if the call had no question.
	Content *draw.Content

	device  *Device
	seating draw.Seating // of Kind None if the question never had a seat
	wait    *time.Time   // zero once it is ended, since another call's may have the same time
}

// Apply changes a state. It may run after the call is closed.
func (r Record) Apply(now Time, st *device.State) {
	if r.seating.Kind != draw.None {
		st.Draws.End(r.seating, r.How, now.Wall)
	}
	st.Draws.EndWait(*r.wait)
	*r.wait = time.Time{}
	st.Overloaded = r.device.routes.noteOverload(now, st.Overloaded)
}

// Alarm returns that of the question's pool, or of that pool's senders.
func (r Record) Alarm(st *device.State) draw.Alarm { return st.Draws.In(r.seating.Account()).Alarm }

// End ends a call that is Done, or whose first Update failed. It returns the record to store, and any request
// that tells the node to stop at once. If that is lost, the node stops when it has had no reader for a while.
func (c *Call) End(now Time, e Ending) (_ Record, cancel *Request) {
	if c.goal != question.Answer {
		return Record{device: c.device, wait: new(time.Time)}, nil
	}
	a := &c.attempt
	// The gate is now shut to all of the call's envelopes. A token of which no transport has had a byte is as good as new.
	for _, t := range append(c.sealedAway, c.token) {
		if t.state == tokenSealed && firstLeft(t.copies).IsZero() {
			c.dropped = append(c.dropped, t.Token)
		}
	}
	mayRun := a.state == attemptStarted || a.state == attemptSealed && a.unsettled > 0 && !firstLeft(a.token.copies).IsZero()
	if mayRun && !c.answer.ended && !c.question.Named {
		send := question.Send{Need: question.Message, Relay: c.requests.relay, QUIC: c.machine.UsesQUIC()}
		if cancel, _ = c.newRequest(now, send); cancel != nil {
			cancel.Inner = c.seat.sealed.Cancel().Pieces
			send.Relay, send.Avoid = "", []string{cancel.Server} // A relay that is stopping finishes its answers, and takes no cancel.
			if cancel.Else, _ = c.newRequest(now, send); cancel.Else != nil {
				cancel.Else.Inner = cancel.Inner
			}
		}
	}
	if e.Failure != nil {
		c.endAttempt(e.Failure)
	} else {
		c.endAttempt(nil)
	}
	if c.question.Chat && c.seat.recipient != nil {
		c.device.kept.keep(now, c.seat.seating.Tie, c.seat.recipient, c.seat.turn)
	}
	r := Record{How: c.ending(e), Content: new(c.question.Content), device: c.device, seating: c.seat.seating, wait: new(c.seat.waitsUntil)}
	c.seat.turn.hear(c.question.Said+e.Text, c.question.Sampled && c.question.Said == "")
	c.seat.turn = nil // A request that saw the answer open must not undo that.
	since, heard := c.machine.Awaited(c.seat.sealed.paidAt())
	if r.seating.Heard, r.seating.FailingSince = heard, (time.Time{}); !since.IsZero() {
		r.seating.FailingSince = now.Wall.Add(since.Sub(now.Steady))
	}
	return r, cancel
}

// ending says whether a question's tie ends, and whether its failure counts toward the steering alarm.
func (c *Call) ending(e Ending) draw.Ending {
	if e.Failure == nil || e.Taken {
		switch status := c.answer.decoder.Response.Status; {
		case failedStatus(status):
			return draw.Unanswered
		case status >= http.StatusMultipleChoices:
			return draw.Settled
		default:
			return draw.Answered
		}
	}
	code := e.Failure.Code
	hasty := code == Canceled && e.Waited < stalled && !e.Teased
	// An open chat that was stopped before it named its seat was not failed for that seat, and made no draw that servers saw.
	atDoor := !c.seat.asked && (c.seat.seating.Continues || c.seat.seating.Daily) && (c.machine.AsksRoom() || c.token.state == noToken && c.driver.Stock().Empty)
	switch {
	case c.answer.state == answerRefused && code != Canceled && code != Interrupted:
		return draw.Settled
	case !c.requests.reached || code == StorageFailed || hasty || e.NoSignIn || atDoor:
		return draw.Abandoned
	default:
		return draw.Unanswered
	}
}

// Err returns the error for the app, given the steering alarm as the question's Record left it. A claim of overload cannot be
// told from a lie, so it hides no alarm. A wary device rules out an outage before it names a seat, so only an Unavailable after that is suspect.
func (r Record) Err(e Ending, alarm draw.Alarm) error {
	switch failure := e.Failure; {
	case failure == nil:
		return nil
	case alarm.Raised() && !e.NoSignIn && !errors.Is(failure, errStranded) &&
		(failure.Code == Busy || failure.Code == Unavailable && r.seating.Warned && r.How == draw.Unanswered):
		return Errorf(SteeringSuspected, "many questions have gone unanswered, this one as %w: %w", failure.Code, failure.Err)
	default:
		return failure
	}
}

// Close follows the storing of a question's or a preparation's Record.
func (c *Call) Close(Time) {
	if p := c.prepared.work; c.goal == question.Prepare {
		p.wakeFollower()
		p.over, p.follower = true, nil
		return
	}
	c.device.asking--
	c.prepared.stopUpload()
}

// Interruption returns the error for an answer that ended early, after part of it had reached the app.
func Interruption(cause error) error {
	if code := CodeOf(cause); cause == nil || code == Truncated || code == EmptyAnswer || code == Rejected || code == ModelFailed {
		return cause
	}
	return &Error{Interrupted, causeOf(cause)}
}
