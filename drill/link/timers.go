package link

import (
	"container/heap"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"larchmere.example/blindlot/internal/testkit/alarm"
)

// A timers runs short functions at their times, in order. The runtime's own timers can be a
// millisecond late, which would count as the product's wait at every crossing of a link.
type timers struct {
	mu      sync.Mutex
	pending timerHeap
	added   uint64
	sooner  chan struct{} // a new timer is now the first
}

// timerLoops lets a busy process send packets on more than one core.
const timerLoops = 2

var (
	allTimers = sync.OnceValue(func() (all [timerLoops]*timers) {
		for i := range all {
			all[i] = &timers{sooner: make(chan struct{}, 1)}
			go all[i].run()
		}
		return all
	})
	timersShared atomic.Uint64
	timerGrain   atomic.Int64
)

// Coarsen makes all of this process's links move their packets together, once in each grain.
// That spares it most of its wakings, and adds up to grain to each crossing, so it suits only phones whose waits are not measured.
func Coarsen(grain time.Duration) { timerGrain.Store(int64(grain)) }

func sharedTimers() *timers { return allTimers()[timersShared.Add(1)%timerLoops] }

func (t *timers) at(due time.Time, do func()) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.added++
	heap.Push(&t.pending, &timer{due, t.added, do})
	if t.pending[0].order == t.added {
		select {
		case t.sooner <- struct{}{}:
		default:
		}
	}
}

func (t *timers) sleep(ctx context.Context, until time.Time) error {
	done := make(chan struct{})
	t.at(until, func() { close(done) })
	select {
	case <-done:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// exactWithin is how close to its time a timer is waited for on the exact alarm, which nothing interrupts.
const exactWithin = 1500 * time.Microsecond

func (t *timers) run() {
	rough := time.NewTimer(time.Hour)
	for {
		do, next := t.takeDue()
		switch wait, grain := time.Until(next), time.Duration(timerGrain.Load()); {
		case do != nil:
			do()
		case grain > 0:
			time.Sleep(grain - time.Duration(time.Now().UnixNano())%grain)
		case wait <= exactWithin:
			_ = alarm.Until(context.Background(), next) // after a failure, the loop spins until then
		default:
			rough.Reset(wait - exactWithin)
			select {
			case <-rough.C:
			case <-t.sooner:
			}
		}
	}
}

// takeDue returns the first function if it is due, and otherwise when to look again.
func (t *timers) takeDue() (do func(), next time.Time) {
	t.mu.Lock()
	defer t.mu.Unlock()
	now := time.Now()
	switch {
	case len(t.pending) == 0:
		return nil, now.Add(time.Hour)
	case t.pending[0].due.After(now):
		return nil, t.pending[0].due
	}
	return heap.Pop(&t.pending).(*timer).do, now
}

type timer struct {
	due   time.Time
	order uint64
	do    func()
}

type timerHeap []*timer

func (h timerHeap) Len() int      { return len(h) }
func (h timerHeap) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h *timerHeap) Push(x any)   { *h = append(*h, x.(*timer)) }

func (h timerHeap) Less(i, j int) bool {
	if c := h[i].due.Compare(h[j].due); c != 0 {
		return c < 0
	}
	return h[i].order < h[j].order
}

func (h *timerHeap) Pop() any {
	old := *h
	last := old[len(old)-1]
	old[len(old)-1], *h = nil, old[:len(old)-1]
	return last
}
