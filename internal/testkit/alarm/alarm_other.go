//go:build !linux

package alarm

import (
	"context"
	"time"

	"larchmere.example/blindlot/internal/base/sleep"
)

// Until waits until t, or until ctx ends. The runtime rounds its timers only on Linux.
func Until(ctx context.Context, t time.Time) error { return sleep.For(ctx, time.Until(t)) }
