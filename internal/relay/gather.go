package relay

import (
	"sync"
	"time"

	"larchmere.example/blindlot/internal/relay/front"
	"larchmere.example/blindlot/internal/server/hop"
	"larchmere.example/blindlot/internal/server/link"
	"larchmere.example/blindlot/internal/wire/outer"
	"larchmere.example/blindlot/internal/wire/problem"
)

const (
	// gatherSize holds two of a request's chunks of 16 KiB, with their framing. A gateway can open nothing shorter than one, unless it is the whole request.
	gatherSize = 33 << 10
	// gatherTime is the longest that bytes wait for more.
	gatherTime = 100 * time.Millisecond
)

// gathered makes accept get each request of a known length in a few large pieces. A phone's link delivers it a packet
// at a time, and passing each on would cost a write here and a wake-up at the gateway.
//
// A request of unknown length is still being made, so its sender may be waiting on what it has sent.
func gathered(accept hop.Acceptor) hop.Acceptor {
	return func(phone link.Stream, mode outer.Mode, size int64) link.Receiver {
		to := accept(phone, mode, size)
		if size < 0 {
			return to
		}
		return &gatherer{Receiver: to, phone: phone}
	}
}

// A gatherer holds back small pieces of one request.
type gatherer struct {
	link.Receiver
	phone link.Stream

	mu    sync.Mutex
	held  *link.Buffer // nil if there are none
	timer front.Timer  // runs while there are
}

func (g *gatherer) Data(b *link.Batch, p []byte, last bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.held == nil && (last || len(p) >= gatherSize) {
		g.Receiver.Data(b, p, last)
		return
	}
	if g.held == nil {
		g.held = link.GetBuffer(0)
		if g.timer == nil {
			g.timer = front.AfterFunc(g.phone, gatherTime, g.expire)
		} else {
			g.timer.Reset(gatherTime)
		}
	}
	g.held.B = append(g.held.B, p...)
	if last || len(g.held.B) >= gatherSize {
		g.Receiver.Data(b, g.held.B, last)
		g.drop()
	}
}

func (g *gatherer) expire() {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.held != nil {
		g.Receiver.Data(nil, g.held.B, false)
		g.drop()
	}
}

func (g *gatherer) Closed(b *link.Batch, cause *problem.Error) {
	g.mu.Lock()
	if g.held != nil {
		g.drop()
	}
	g.mu.Unlock()
	g.Receiver.Closed(b, cause)
}

// drop needs g.mu.
func (g *gatherer) drop() {
	g.timer.Stop()
	g.held.Free()
	g.held = nil
}
