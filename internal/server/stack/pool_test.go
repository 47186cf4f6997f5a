package stack

import (
	"sync"
	"testing"
	"testing/synctest"
)

// The bubble fails the test if any goroutine is left.
func TestAPoolRunsJobsAtOnceAndLeavesNothingBehind(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var p Pool
		for range 2 {
			var begun sync.WaitGroup
			begun.Add(2 * maxIdle)
			for range 2 * maxIdle {
				p.Go(func() { begun.Done(); begun.Wait() })
			}
			begun.Wait()
			if synctest.Wait(); len(p.idle) != maxIdle {
				t.Fatalf("%d goroutines wait, want %d", len(p.idle), maxIdle)
			}
		}
		late := make(chan struct{})
		p.Go(func() { <-late })
		p.Stop()
		close(late)
	})
}
