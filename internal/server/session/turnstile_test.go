package session

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
)

func TestABacklogAndTheServersOtherWorkDoNotStarveEachOther(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	const messages = 10_000
	gate := make(turnstile, turnstileWidth)
	var passed atomic.Int64
	var all sync.WaitGroup
	for range turnstileWidth {
		gate <- struct{}{}
	}
	var begun sync.WaitGroup
	for range messages {
		begun.Add(1)
		all.Go(func() { begun.Done(); gate.pass(); passed.Add(1) })
	}
	begun.Wait()
	for range turnstileWidth {
		<-gate
	}
	turns := 0
	for ; passed.Load() < messages; turns++ {
		runtime.Gosched()
	}
	if all.Wait(); turns < messages/1000 || turns > messages/10 {
		t.Errorf("other work had %d turns among %d messages", turns, messages)
	}
}
