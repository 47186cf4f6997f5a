package front

import (
	"crypto/rand"
	"net/http"
	"sync"

	"larchmere.example/blindlot/internal/server/link"
	"larchmere.example/blindlot/internal/wire/handshake"
	"larchmere.example/blindlot/internal/wire/problem"
)

var errNoHandover = problem.New(problem.NotFound, "this relay has no such response to hand over")

// handovers holds the responses that are streaming over QUIC, and that their phones may move to TCP.
// A chunk costs a third as much there, and the phone is left with a connection for its next turn.
type handovers struct {
	mu      sync.Mutex
	replies map[string]*reply
}

// offer returns the secret by which r's phone can take it.
func (h *handovers) offer(r *reply) string {
	secret := rand.Text()
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.replies == nil {
		h.replies = map[string]*reply{}
	}
	h.replies[secret] = r
	return secret
}

// take ends an offer, and returns its reply, or nil.
func (h *handovers) take(secret string) *reply {
	h.mu.Lock()
	defer h.mu.Unlock()
	r := h.replies[secret]
	delete(h.replies, secret)
	return r
}

// continues makes r the rest of the response that req names.
func (r *reply) continues(req *http.Request) {
	old := r.server.handovers.take(req.Header.Get(handshake.HandoverField))
	if old == nil || !old.handOver(r) {
		r.Reset(nil, errNoHandover)
	}
}

// handOver ends r's body with a trailer that says so, and passes all that follows to next. It reports whether it could.
func (r *reply) handOver(next *reply) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.ended.Load() || r.congested || !r.uploaded.Load() || !next.takeOver(r.to) {
		return false
	}
	r.write([]byte("0\r\n" + handshake.HandoverField + ": " + handshake.HandedOver + "\r\n\r\n"))
	r.end()
	r.next = next
	r.channel = nil // so that the QUIC connection's memory can go
	r.server.counts.handedOver.Add(1)
	return true
}

// takeOver begins the response, unless its phone has gone.
func (r *reply) takeOver(to link.Receiver) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.ended.Load() {
		return false
	}
	r.to = to
	buf := link.GetBuffer(0)
	defer buf.Free()
	buf.B = appendField(append(buf.B, statusOK...), bufferingField, noBuffering)
	r.emit(buf, nil, false)
	return true
}
