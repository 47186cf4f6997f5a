package blindlot

import (
	"context"
	"sync/atomic"
	"time"

	"larchmere.example/blindlot/internal/base/sleep"
)

const (
	// A device may make retryBurst retries at once, and then one each slowRetry, or each quickRetry
	// while answers are coming. So the questions that gathered in an outage do not all return at its end.
	retryBurst = 32
	slowRetry  = 250 * time.Millisecond
	quickRetry = 50 * time.Millisecond
	// freeRetries is how many a question makes outside those limits, unless others are waiting their turn.
	freeRetries = 2
)

// A pacer spaces a device's retries, so that a device with many failing questions sends little more
// than one with a few.
type pacer struct {
	front  chan struct{} // holds a value while a question is first in line, and guards credit and at
	credit float64
	at     time.Time
	jammed atomic.Bool               // the first in line is waiting
	answer atomic.Pointer[time.Time] // when the latest began
}

func (p *pacer) start() { p.front, p.credit = make(chan struct{}, 1), retryBurst }

// await returns once a question may make its nth retry, or with ctx's error.
func (p *pacer) await(ctx context.Context, n int) error {
	if n <= freeRetries && !p.jammed.Load() {
		return nil
	}
	select {
	case p.front <- struct{}{}:
		defer func() { <-p.front }()
	case <-ctx.Done():
		return ctx.Err()
	}
	p.credit = min(p.credit+float64(time.Since(p.at))/float64(slowRetry), retryBurst)
	if p.at = time.Now(); p.credit >= 1 {
		p.credit--
		return nil
	}
	wait := slowRetry
	if at := p.answer.Load(); at != nil && time.Since(*at) < time.Second {
		wait = quickRetry
	}
	p.jammed.Store(true)
	defer p.jammed.Store(false)
	err := sleep.For(ctx, wait)
	p.at = time.Now()
	return err
}

func (p *pacer) answered() { p.answer.Store(new(time.Now())) }
