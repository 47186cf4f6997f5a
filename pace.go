package blindlot

import (
	"context"
	"sync"
	"time"
)

const (
	// A device may make retryBurst retries at once, and then one each retryEvery. Each answer earns it
	// retriesPerAnswer more, so when the servers recover its waiting questions soon all go.
	retryBurst       = 32
	retryEvery       = 250 * time.Millisecond
	retriesPerAnswer = 4
)

// A pacer spaces a device's retries, so that a device with many failing questions sends no more than
// one with a few. A question's first two retries do not wait for it.
type pacer struct {
	front  chan struct{} // holds a value while a question is first in line
	earned chan struct{} // wakes that question

	mu   sync.Mutex
	paid time.Time // when all retries so far will have been earned
}

func (p *pacer) start() { p.front, p.earned = make(chan struct{}, 1), make(chan struct{}, 1) }

// await returns once another retry may be made, or with ctx's error.
func (p *pacer) await(ctx context.Context) error {
	if len(p.front) == 0 && p.take() <= 0 {
		return nil
	}
	select {
	case p.front <- struct{}{}:
		defer func() { <-p.front }()
	case <-ctx.Done():
		return ctx.Err()
	}
	for wait := p.take(); wait > 0; wait = p.take() {
		select {
		case <-time.After(wait):
		case <-p.earned:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// take uses up a retry, or returns how long until there is one.
func (p *pacer) take() time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	now := time.Now()
	owed := max(p.paid.Sub(now), 0) + retryEvery
	if owed <= retryBurst*retryEvery {
		p.paid = now.Add(owed)
	}
	return owed - retryBurst*retryEvery
}

func (p *pacer) answered() {
	p.mu.Lock()
	p.paid = p.paid.Add(-retriesPerAnswer * retryEvery)
	p.mu.Unlock()
	select {
	case p.earned <- struct{}{}:
	default:
	}
}
