// Package timing gives the drill the clocks that package time lacks: the CPU time of one thread, and of the process.
package timing

import (
	"context"
	"time"

	"golang.org/x/sys/unix"
)

// Sleep waits until t on the runtime's own timers, which can be a millisecond late.
// It returns early, with the context's error, if ctx ends.
func Sleep(ctx context.Context, t time.Time) error {
	if d := time.Until(t); d > 0 {
		timer := time.NewTimer(d)
		defer timer.Stop()
		select {
		case <-timer.C:
		case <-ctx.Done():
		}
	}
	return ctx.Err()
}

// ThreadCPU is the CPU time that the calling thread has used. The caller locks itself to the thread.
func ThreadCPU() time.Duration { return cpu(unix.CLOCK_THREAD_CPUTIME_ID) }

// ProcessCPU is the CPU time that this process has used.
func ProcessCPU() time.Duration { return cpu(unix.CLOCK_PROCESS_CPUTIME_ID) }

func cpu(clock int32) time.Duration {
	var ts unix.Timespec
	clockGettime(clock, &ts)
	return time.Duration(ts.Nano())
}
