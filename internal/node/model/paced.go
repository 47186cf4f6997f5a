package model

import (
	"context"
	"time"

	"larchmere.example/blindlot/internal/server/economy"
)

// Nothing leaves a node between an answer's ticks. So once an answer flows, the node reads the server's socket only just before each tick,
// or when the server hangs up. The server's writes then wake nothing.

// readLead is how long before a tick the socket is read. The reader's timer may be late by the node's slack, which the wheel's never is.
// The rest is time for one core to read a thousand answers that share the tick.
const readLead = economy.TimerSlack + 10*time.Millisecond

// A pacer says when the node next needs the events of one user's answer.
type pacer struct {
	// nextTick is the question's.
	nextTick func(after time.Time) time.Time
	// flows is set once no event needs to be read as soon as it comes.
	flows bool
}

type pacerKey struct{}

// in returns a context in which the reads of a chat's answer follow p.
func (p *pacer) in(ctx context.Context) context.Context {
	if p.nextTick == nil {
		return ctx
	}
	return context.WithValue(ctx, pacerKey{}, p)
}

// pacing returns the context for a chat's call, and a function for its reader to call before each read.
// The reader never sleeps for longer than longest.
func pacing(ctx context.Context, longest time.Duration) (_ context.Context, beforeRead func()) {
	p, ok := ctx.Value(pacerKey{}).(*pacer)
	if !ok {
		return ctx, func() {}
	}
	var conn *serverConn
	return onConn(ctx, func(c *serverConn) { conn = c }), func() {
		if p.flows && conn != nil {
			conn.pace(func(now time.Time) time.Duration {
				return min(p.nextTick(now.Add(readLead)).Sub(now)-readLead, longest)
			})
			conn = nil
		}
	}
}
