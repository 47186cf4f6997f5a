// Package periodic has the timers of a server's periodic work, such as probes and polls. A simulated machine may put them off while it is idle.
package periodic

import (
	"context"
	"sync/atomic"
	"time"

	"larchmere.example/blindlot/internal/base/machine"
)

// AfterFunc is time.AfterFunc for a server's periodic work. It does not stop when ctx ends.
func AfterFunc(ctx context.Context, d time.Duration, f func()) (stop func() bool) {
	if m := machine.Of(ctx); m != nil {
		return m.AfterFunc(d, f)
	}
	return time.AfterFunc(d, f).Stop
}

// A Ticker is a time.Ticker for a server's periodic work.
type Ticker struct {
	C    <-chan time.Time
	Stop func()
}

// NewTicker returns a Ticker, which the caller must stop.
func NewTicker(ctx context.Context, d time.Duration) Ticker {
	m := machine.Of(ctx)
	if m == nil {
		t := time.NewTicker(d)
		return Ticker{t.C, t.Stop}
	}
	t := &simulatedTicker{machine: m, every: d, c: make(chan time.Time, 1)}
	t.arm()
	return Ticker{t.c, func() { t.stopped.Store(true) }}
}

type simulatedTicker struct {
	machine machine.Machine
	every   time.Duration
	c       chan time.Time
	stopped atomic.Bool
}

func (t *simulatedTicker) arm() {
	if !t.stopped.Load() {
		t.machine.AfterFunc(t.every, t.tick)
	}
}

func (t *simulatedTicker) tick() {
	select {
	case t.c <- time.Now():
	default:
	}
	t.arm()
}
