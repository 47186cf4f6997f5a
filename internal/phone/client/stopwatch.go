package client

import (
	"sync/atomic"
	"time"
)

// startStopwatch measures the time for which this process runs. One that is suspended, or waits for a core, misses ticks.
// The storage is blamed only for time that passed while the process could have used it.
func startStopwatch() (stop func() time.Duration) {
	const tick = 25 * time.Millisecond
	var total atomic.Int64
	ticker, stopped := time.NewTicker(tick), make(chan struct{})
	go func() {
		for {
			select {
			case <-ticker.C:
				total.Add(int64(tick))
			case <-stopped:
				return
			}
		}
	}()
	return func() time.Duration {
		close(stopped)
		return time.Duration(total.Load())
	}
}
