package sock

import (
	"context"
	"time"

	"larchmere.example/blindlot/internal/base/sleep"
)

const (
	// StuckAfter is how long a peer must have owed an answer before Overtaken is worth its packets.
	StuckAfter = 200 * time.Millisecond
	// resendWait lets the kernel send the old bytes again after the new connection has got through. Its timeout doubles
	// from at most about 200 ms, so one such time falls between StuckAfter and the end of this wait.
	resendWait = 350 * time.Millisecond
	// connectTime, with two round trips, is all that the new connection gets. One that needs a second SYN may only have seen a cut end.
	connectTime = 250 * time.Millisecond
)

// Overtaken reports whether a connection that Connect made is dead although its route works, as it is once a firewall has lost
// its state, or one of several equal paths has failed. That is so if a new connection to the same address gets through, and the
// bytes that were sent before it stay unacknowledged. A queue or a cut holds the new connection up too, and
// a paused peer's kernel acknowledges. The new connection takes one of turns while it is made, unless that is nil.
// If it gets through too soon for a queue to be holding the old one up, noQueue is called ahead of the verdict.
func (c *Conn) Overtaken(ctx context.Context, turns chan struct{}, noQueue func()) bool {
	if c.dialled == "" || !c.stuckFor(StuckAfter/2) {
		return false
	}
	began := time.Now()
	if !c.routeWorks(ctx, turns) {
		return false
	}
	if time.Since(began) < StuckAfter/2 {
		noQueue()
	}
	return sleep.For(ctx, resendWait) == nil && c.stuckFor(time.Since(began))
}

func (c *Conn) routeWorks(ctx context.Context, turns chan struct{}) bool {
	if turns != nil {
		turns <- struct{}{}
		defer func() { <-turns }()
	}
	if !c.stuckFor(StuckAfter / 2) {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, connectTime+2*c.silence().trip)
	defer cancel()
	fresh, err := Connect(ctx, c.dialled)
	if err == nil {
		fresh.Abort()
	}
	return err == nil
}

// stuckFor reports whether bytes are on their way, and nothing has come from the peer's kernel for d.
func (c *Conn) stuckFor(d time.Duration) bool {
	h := c.silence()
	return !c.Closed() && h.inFlight && h.quiet >= d
}
