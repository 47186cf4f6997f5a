// Package sleep is time.Sleep for code that must stop when its context ends, and has the timers of
// servers' periodic work, which a simulated machine may put off while it is idle.
package sleep

import (
	"context"
	"time"

	"larchmere.example/blindlot/internal/base/machine"
)

// For waits for d. If ctx ends first, it returns ctx's error at once.
func For(ctx context.Context, d time.Duration) error {
	if d <= 0 {
		return ctx.Err()
	}
	select {
	case <-After(ctx, d):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// After is time.After for a server's periodic work.
func After(ctx context.Context, d time.Duration) <-chan time.Time {
	m := machine.Of(ctx)
	if m == nil {
		return time.After(d)
	}
	c := make(chan time.Time, 1)
	m.AfterFunc(d, func() { c <- time.Now() })
	return c
}
