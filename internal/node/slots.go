package node

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"larchmere.example/blindlot/internal/wire/nodestate"
	"larchmere.example/blindlot/internal/wire/problem"
)

// The expected waits from which a node is nodestate.Busy, nodestate.Full and nodestate.Packed.
const (
	busyWait = 40 * time.Millisecond
	fullWait = time.Second
	// A patient question that is refused would stay at this seat for about packedWait anyway, between its attempts.
	// There it has no place in line, and can lose to newer questions each time.
	packedWait = 4 * time.Second
)

var errNoMemory = problem.New(problem.Busy, "the node has no room for another upload")

// slots admits questions to the engine in order of arrival, and refuses at once
// those that would wait long.
type slots struct {
	total, maxQueue int
	// changed is called, with no lock held, after level has changed.
	changed func()
	// level holds a nodestate.Load. It rises when the queue reaches a level's limit, and falls when
	// the queue is half that. Gateways refuse questions meanwhile, before the token is spent,
	// and the half that is left keeps the engine busy until new ones come.
	level atomic.Uint32

	mu    sync.Mutex
	taken int
	queue []chan struct{}
	hold  time.Duration // a moving average of how long a slot is held
}

// limit returns the length of queue at which the node reaches a level of load.
func (s *slots) limit(level nodestate.Load) int {
	switch level {
	case nodestate.Packed:
		return max(s.total, s.queueFor(packedWait))
	case nodestate.Busy:
		return s.queueFor(busyWait)
	default:
		return s.queueFor(fullWait)
	}
}

// queueFor returns the length of queue that has an expected wait.
func (s *slots) queueFor(wait time.Duration) int {
	if s.hold == 0 {
		return s.maxQueue
	}
	return min(s.maxQueue, max(2, int(time.Duration(s.total)*wait/s.hold)))
}

// load returns how many slots are taken, and how many questions wait.
func (s *slots) load() (taken, queued int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.taken, len(s.queue)
}

// unlock brings level up to date.
func (s *slots) unlock() {
	was, now := nodestate.Load(s.level.Load()), nodestate.Free
	for level := nodestate.Busy; level <= nodestate.Packed; level++ {
		limit := s.limit(level)
		if len(s.queue) >= limit || (was >= level && len(s.queue) > limit/2) {
			now = level
		}
	}
	s.level.Store(uint32(now))
	s.mu.Unlock()
	if now != was {
		s.changed()
	}
}

// acquire waits for a slot. It fails at once with nodestate.ErrBusy if the node is well past the
// load at which this question is refused.
func (s *slots) acquire(ctx context.Context, refusedAt nodestate.Load) error {
	s.mu.Lock()
	if s.taken < s.total {
		s.taken++
		s.mu.Unlock()
		return nil
	}
	// Questions that were on their way when the queue filled have paid a token,
	// so there is some room for them.
	if limit := s.limit(refusedAt); len(s.queue) >= limit+limit/2 {
		s.unlock()
		return nodestate.ErrBusy
	}
	turn := make(chan struct{})
	s.queue = append(s.queue, turn)
	s.unlock()
	select {
	case <-turn:
		return nil
	case <-ctx.Done():
	}
	s.mu.Lock()
	defer s.unlock()
	if i := slices.Index(s.queue, turn); i >= 0 {
		s.queue = slices.Delete(s.queue, i, i+1)
	} else {
		s.pass()
	}
	return ctx.Err()
}

func (s *slots) release(held time.Duration) {
	s.mu.Lock()
	defer s.unlock()
	if s.hold == 0 {
		s.hold = held
	}
	s.hold += (held - s.hold) / 16
	s.pass()
}

// giveBack releases a slot that was not used, and so says nothing of how long slots are held.
func (s *slots) giveBack() {
	s.mu.Lock()
	defer s.unlock()
	s.pass()
}

// resize changes the number of slots. Questions that hold one keep it.
func (s *slots) resize(total int) {
	s.mu.Lock()
	defer s.unlock()
	s.total = total
	for s.taken < total && len(s.queue) > 0 {
		s.taken++
		s.pass()
	}
}

// pass gives a slot that is taken to the next in the queue, or frees it.
func (s *slots) pass() {
	if len(s.queue) == 0 || s.taken > s.total {
		s.taken--
		return
	}
	close(s.queue[0])
	s.queue = s.queue[1:]
}

// A question over photoSize may use five eighths of the budget, and one over
// textSize seven eighths, so that large uploads cannot shut out smaller ones.
const (
	textSize  = 256 << 10
	photoSize = 8 << 20
)

// A budget bounds the bytes that all questions hold together. It never makes
// an upload wait: uploads that each hold part of it could wait for ever.
type budget struct {
	limit int64
	used  atomic.Int64
}

// grow charges for a question's buffer going from one size to another.
func (b *budget) grow(from, to int) bool {
	if b.used.Add(int64(to-from)) > b.limitFor(to) {
		b.free(to - from)
		return false
	}
	return true
}

// limitFor returns how much of the budget may be in use with a question of that size.
func (b *budget) limitFor(size int) int64 {
	switch {
	case size > photoSize:
		return b.limit / 8 * 5
	case size > textSize:
		return b.limit / 8 * 7
	default:
		return b.limit
	}
}

func (b *budget) free(size int) { b.used.Add(-int64(size)) }
