package call

import (
	"time"

	"larchmere.example/blindlot/internal/phone/question"
	"larchmere.example/blindlot/internal/phone/seal"
	"larchmere.example/blindlot/internal/verify/attest/attested"
	"larchmere.example/blindlot/internal/wire/envelope/layout"
)

// This file lets a later turn leave out the prompt of an earlier one, which the node has kept under a key that only the phone has.
// A wrong guess at whether the node still has it costs time and nothing else, since the envelope also names parts that hold the same bytes.

// minHistory is the size below which a prompt is sent again. It takes 1 ms of a cellular uplink, which is not worth the risk of a round trip.
const minHistory = 1 << 10

// A history is a node's word that it keeps one of a chat's prompts. The zero history is none.
type history struct {
	layout.Kept
	size    int
	release attested.Measurement // the node's
	usedAt  time.Time            // by the wall clock
}

// alive returns h, or none if the node will have dropped it.
func (h history) alive(now Time) history {
	if within(h.Life, h.usedAt, now) {
		return h
	}
	return history{}
}

// divide has the question leave out a history, and lets the rest of the body travel as its own part.
func (c *Call) divide(h history, s *question.Seating) {
	c.seat.history, c.question.Request.History = h, nil
	rest := c.question.Request.Body[h.size:]
	c.prepared.span = rest[:min(len(rest), layout.MaxPart)]
	s.History, s.PartSize = seal.HistorySizes(h.size), len(c.prepared.span)
}

// sealHistory seals the history as parts, once for each seat.
func (c *Call) sealHistory() *seal.History {
	request, h := &c.question.Request, c.seat.history
	if request.History == nil {
		request.History = seal.NewHistory(c.seat.number(), h.Key, request.Body[:h.size])
	}
	return request.History
}

// checkHistory follows the admission of a bundle. A node of another release has no history, and nor has one
// that has lost the key which this question was sealed to. Asking either would only cost a round trip.
func (c *Call) checkHistory(newKey bool) {
	h := c.seat.history
	if h.size == 0 || !newKey && h.release == c.seat.recipient.Measurement() {
		return
	}
	c.seat.history, c.seat.turn.history = history{}, history{}
	var whole question.Seating
	// Only one stretch can travel apart, so an upload that has begun goes on only if it is the larger.
	if p := &c.prepared; c.question.Request.Part == nil || len(p.span) < h.size {
		p.stopUpload()
		c.question.Request.Part = nil
		c.divide(history{}, &whole)
	}
	c.machine.Divided(nil, whole.PartSize)
}

// noteKept follows each chunk of an answer whose head has come. isNew says that this chunk ended the head.
func (c *Call) noteKept(now Time, isNew bool) {
	t := c.seat.turn
	if t == nil {
		return
	}
	if isNew {
		// The node has dropped any earlier history in taking the question.
		t.history = history{}
		to := c.seat.sealed.last().to
		if kept, ok := layout.ParseKept(c.answer.decoder.Response.Header); ok && to != nil {
			t.history = history{Kept: kept, size: c.question.Request.Keep, release: to.Measurement()}
		}
	}
	t.at, t.history.usedAt = now.Wall, now.Wall
}
