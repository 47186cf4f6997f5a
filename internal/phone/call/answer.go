package call

import (
	"errors"
	"fmt"
	"net/http"

	"larchmere.example/blindlot/internal/phone/question"
	"larchmere.example/blindlot/internal/phone/seal"
	"larchmere.example/blindlot/internal/wire/bhttp/framed"
	"larchmere.example/blindlot/internal/wire/exchange/asks"
	"larchmere.example/blindlot/internal/wire/problem"
)

// MaxAnswer is the size of the largest answer that a call will hold. A streamed one has no limit.
const MaxAnswer = 64 << 20

type answerState uint8

const (
	answerOpen    answerState = iota // it has yet to end, or the node failed and another try may do better
	answerWhole                      // it has ended well
	answerRefused                    // the node has had its last word on the question, so asking again would be a new one
)

// An answer is the node's response, as far as it has come. Only one that is not delivered may be forgotten.
type answer struct {
	state     answerState
	ended     bool // the node has sealed its last chunk, so there is nothing to cancel
	delivered bool // Chunk has returned some of it
	decoder   *framed.Decoder
	content   []byte // what Chunk has not returned
}

func newAnswer() answer { return answer{decoder: framed.NewResponseDecoder()} }

// Whole reports whether the answer has ended well.
func (c *Call) Whole() bool { return c.answer.state == answerWhole }

// Delivered reports whether Chunk has returned some of the answer.
func (c *Call) Delivered() bool { return c.answer.delivered }

// Response returns the head of an answer that is delivered or whole, and the content of one that is not streamed.
func (c *Call) Response() (*framed.Response, []byte) {
	return &c.answer.decoder.Response, c.answer.content
}

// Chunk reports a chunk in a request's reply. content, unless it is nil, is the next of a streamed answer for the app.
// more says whether to report the chunks that came with this one.
func (c *Call) Chunk(now Time, r *Request, chunk seal.Chunk) (content []byte, more bool) {
	if !c.seat.sealed.Made(r.Message) || !c.seat.sealed.Take(chunk) {
		c.machine.Heard(now.Steady, r.ID)
		return nil, true
	}
	if r.Server != c.requests.relay || chunk.Last {
		c.served(now, r)
	}
	if c.attempt.state == attemptSealed {
		c.attempt.state = attemptStarted
	}
	c.lap(now, false)
	hadHead := c.answer.decoder.HasHead()
	content, failure := c.answer.take(chunk, &c.question, func(head framed.Fields) bool {
		changed, known := c.seat.sealed.opened(head)
		if changed && c.question.Named {
			c.enqueue(c.seat.sealed.keep(c.seat.seating)) // with the receipt of that seal
		}
		return known
	})
	if c.answer.decoder.HasHead() {
		c.noteKept(now, !hadHead)
	}
	c.machine.Chunk(now.Steady, r.ID, c.answer.delivered)
	if len(chunk.Content) > 0 {
		c.advanced = now.Steady
		c.machine.Running()
	}
	if c.question.Named && (failure != nil || c.Whole() && failedStatus(c.answer.decoder.Response.Status)) {
		c.enqueue(KeepAnswer{}) // Or each retry would read this failure again.
	}
	if failure != nil {
		if failure.Cause == question.Final {
			c.answer.state = answerRefused
		}
		c.fail(now, r.ID, *failure)
		return nil, false
	}
	if c.Whole() {
		c.machine.Answered()
	}
	return content, !c.Whole()
}

// Full reports, in place of Chunk, one for which the app has no room.
func (c *Call) Full(now Time) {
	c.advanced = now.Steady
	c.machine.Full(now.Steady)
}

// take adds a chunk to the answer, and returns the content for the app or the fault that it shows, if either.
// opened is given a new head, and reports whether that shows who has written the answer.
func (a *answer) take(chunk seal.Chunk, q *Question, opened func(framed.Fields) bool) (content []byte, _ *question.Fault) {
	a.ended = chunk.Last || chunk.Failure != nil
	if chunk.Failure != nil {
		return nil, new(nodeFault(chunk.Failure))
	}
	var err error
	hadHead := a.decoder.HasHead()
	a.content, err = a.decoder.Append(a.content, chunk.Content, chunk.Last)
	if err != nil {
		return nil, new(fault(question.Engine, Unavailable, fmt.Errorf("the node's response: %w", err)))
	}
	if !a.decoder.HasHead() {
		return nil, nil
	}
	head := &a.decoder.Response
	switch isProblem := head.Header.Get("content-type") == problem.ContentType; {
	case isProblem && (chunk.Last || len(a.content) > asks.ReplySize):
		return nil, new(nodeFault(problem.Parse(head.Status, a.content)))
	case isProblem:
		return nil, nil
	case !hadHead && !opened(head.Header):
		return nil, new(fault(question.Nameless, Unavailable, errors.New("the node did not say which envelope it had opened")))
	case head.Status >= http.StatusMultipleChoices && !q.AnyStatus:
		return nil, new(statusFault(head.Status))
	case !q.Streamed && len(a.content) > MaxAnswer:
		return nil, new(Final(Errorf(TooLarge, "the answer is over %d bytes, so it must be streamed", MaxAnswer)))
	case q.Streamed && len(a.content) > 0:
		content, a.content, a.delivered = a.content, nil, true
	case q.Streamed && chunk.Last:
		content, a.delivered = []byte{}, true
	}
	if chunk.Last {
		a.state = answerWhole
	}
	return content, nil
}

func failedStatus(status int) bool {
	return status >= http.StatusInternalServerError || status == http.StatusTooManyRequests
}

func statusFault(status int) question.Fault {
	err := fmt.Errorf("the node answered with status %d", status)
	if failedStatus(status) {
		return fault(question.Engine, Unavailable, err)
	}
	return fault(question.Final, Rejected, err)
}
