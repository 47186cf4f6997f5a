// Package sleep is time.Sleep for code that must stop when its context ends.
package sleep

import (
	"context"
	"time"
)

// For waits for d. If ctx ends first, it returns ctx's error at once.
func For(ctx context.Context, d time.Duration) error {
	if d <= 0 {
		return ctx.Err()
	}
	timer := time.NewTimer(d)
	defer timer.Stop()
	select {
	case <-timer.C:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
