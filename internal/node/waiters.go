package node

import (
	"container/list"
	"context"
	"sync"
	"time"

	"larchmere.example/blindlot/internal/wire/problem"
)

// waitingCost is the least that a question is charged for waiting for its parts. It covers its goroutine and its heartbeats.
const waitingCost = 64 << 10

var errTooManyWaiting = problem.New(problem.Busy, "the node has no room for another question that waits for its parts")

// waiters are the questions that wait for their parts. One can wait for minutes and holds no slot, so they have a budget.
// Nearly every question with a photo waits for a moment. So when the budget is full, those that have waited for over
// partWait make room, or a few tokens would close the seat to photos.
type waiters struct {
	mu     sync.Mutex
	memory budget
	order  list.List // of *waiter, the oldest first
}

type waiter struct {
	cost  int
	since time.Time
	end   context.CancelCauseFunc
	place *list.Element // nil once it has left
}

// join counts a question of that size as waiting until leave is called, or fails with errTooManyWaiting.
// The context that it returns ends with that error if the question has to make room.
func (w *waiters) join(ctx context.Context, size int) (_ context.Context, leave func(), _ error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	this := &waiter{cost: max(size, waitingCost), since: time.Now()}
	w.makeRoom(this.cost)
	if !w.memory.grow(0, this.cost) {
		return nil, nil, errTooManyWaiting
	}
	ctx, this.end = context.WithCancelCause(ctx)
	this.place = w.order.PushBack(this)
	return ctx, func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		w.remove(this)
	}, nil
}

// makeRoom ends the oldest questions so that a new one fits. It ends none if that would not be enough.
func (w *waiters) makeRoom(cost int) {
	var victims []*waiter
	over := w.memory.used.Load() + int64(cost) - w.memory.limitFor(cost)
	for place := w.order.Front(); over > 0; place = place.Next() {
		if place == nil {
			return
		}
		old, _ := place.Value.(*waiter)
		if time.Since(old.since) < partWait {
			return
		}
		victims, over = append(victims, old), over-int64(old.cost)
	}
	for _, old := range victims {
		w.remove(old)
	}
}

func (w *waiters) remove(old *waiter) {
	if old.place != nil {
		w.order.Remove(old.place)
		w.memory.free(old.cost)
		old.place = nil
		old.end(errTooManyWaiting)
	}
}
