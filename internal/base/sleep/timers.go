package sleep

import (
	"context"
	"time"

	"larchmere.example/blindlot/internal/base/machine"
)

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
