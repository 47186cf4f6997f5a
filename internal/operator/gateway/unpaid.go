package gateway

import (
	"sync/atomic"

	"golang.org/x/time/rate"
)

const (
	// unpaidRate is how many parts a second one gateway passes to one node, and how many at once. Cancels have as
	// many again. The node stores both, so they need a rate.
	unpaidRate = 2000
	// maxUnanswered is how many resumes one gateway lets wait for one node. That is ten times what the loss of a full
	// node's relay causes. Resumes have no rate: only the node can tell a forged one, so a stranger could use it up,
	// and refusing one costs the node far less than opening it costs the gateway.
	maxUnanswered = 2000
)

// unpaidLimits bounds what reaches a seat's node with no token spent. No kind of request takes from another's share.
type unpaidLimits struct {
	parts, cancels *rate.Limiter
	unanswered     atomic.Int32
}

func newUnpaidLimits() *unpaidLimits {
	return &unpaidLimits{parts: rate.NewLimiter(unpaidRate, unpaidRate), cancels: rate.NewLimiter(unpaidRate, unpaidRate)}
}

// admitResume reports whether the request's resume may go to the node without an envelope.
func (q *request) admitResume() bool {
	if q.cancels {
		return q.seat.unpaid.cancels.Allow()
	}
	q.inWindow = true
	return q.seat.unpaid.unanswered.Add(1) <= maxUnanswered
}

// leaveWindow notes that the request no longer waits for the node's first word.
func (q *request) leaveWindow() {
	if q.inWindow {
		q.inWindow = false
		q.seat.unpaid.unanswered.Add(-1)
	}
}
