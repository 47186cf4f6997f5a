package front

import (
	"net/http"
	"time"

	"larchmere.example/blindlot/internal/wire/outer"
)

// largeBody is the size from which a request has its first pulse at once. Its phone then knows to expect
// more, and need not allow for a slow upload if they stop.
const largeBody = 32 << 10

var (
	pulseWaiting = []byte("HTTP/1.1 102 Processing\r\n\r\n")
	pulseReading = []byte("HTTP/1.1 102 Processing\r\n" + outer.UploadField + ": " + outer.UploadOpen + "\r\n\r\n")
	receipt      = []byte("HTTP/1.1 100 Continue\r\n\r\n")
	receiptPulse = append(receipt[:len(receipt):len(receipt)], pulseReading...)
)

// greet sends what a request wants ahead of its body, and starts its pulse if it asks for one.
// Most answers begin before the first is due, and cost only the timer.
func (r *reply) greet(req *http.Request, wantsReceipt bool) {
	pulses := req.Header.Get(outer.PulseField) == outer.Pulse
	switch large := pulses && (req.ContentLength < 0 || req.ContentLength >= largeBody); {
	case large && wantsReceipt:
		r.write(receiptPulse)
	case large:
		r.write(pulseReading)
	case wantsReceipt:
		r.write(receipt)
	}
	if pulses {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.pulse = time.AfterFunc(outer.PulseEvery, r.beat)
	}
}

func (r *reply) beat() {
	r.mu.Lock()
	defer r.mu.Unlock()
	switch {
	case r.pulse == nil:
		return
	case r.sock.Backlog() > 0: // they must not pile up for a phone that does not read
	case r.conn.reading.Load():
		r.write(pulseReading)
	default:
		r.write(pulseWaiting)
	}
	r.pulse.Reset(outer.PulseEvery)
}

// stopPulse needs r.mu.
func (r *reply) stopPulse() {
	if r.pulse != nil {
		r.pulse.Stop()
		r.pulse = nil
	}
}
