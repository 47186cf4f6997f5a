package node

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"larchmere.example/blindlot/internal/server/hop"
	"larchmere.example/blindlot/internal/wire/problem"
)

// maxQueueWait is the expected wait beyond which a question is better off
// elsewhere, however much room the queue has.
const maxQueueWait = time.Second

var errNoMemory = problem.New(problem.Busy, "the node has no room for another upload")

// slots admits questions to the engine in order of arrival, and refuses at once
// those that would wait long.
type slots struct {
	total, maxQueue int
	// changed is called, with no lock held, after full has changed.
	changed func()
	// full turns on when the queue fills and off when it is half empty. Gateways
	// refuse questions meanwhile, before the token is spent, and the half that
	// is left keeps the engine busy until new ones come.
	full atomic.Bool

	mu    sync.Mutex
	taken int
	queue []chan struct{}
	hold  time.Duration // a moving average of how long a slot is held
}

func (s *slots) queueLimit() int {
	if s.hold == 0 {
		return s.maxQueue
	}
	return min(s.maxQueue, max(2, int(time.Duration(s.total)*maxQueueWait/s.hold)))
}

// load returns how many slots are taken, and how many questions wait.
func (s *slots) load() (taken, queued int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.taken, len(s.queue)
}

// unlock brings full up to date.
func (s *slots) unlock() {
	was, limit := s.full.Load(), s.queueLimit()
	now := len(s.queue) >= limit || (was && len(s.queue) > limit/2)
	s.full.Store(now)
	s.mu.Unlock()
	if now != was {
		s.changed()
	}
}

// acquire waits for a slot, or fails at once with hop.ErrBusy.
func (s *slots) acquire(ctx context.Context) error {
	s.mu.Lock()
	if s.taken < s.total {
		s.taken++
		s.mu.Unlock()
		return nil
	}
	// Questions that were on their way when the queue filled have paid a token,
	// so there is some room for them.
	if limit := s.queueLimit(); len(s.queue) >= limit+limit/2 {
		s.unlock()
		return hop.ErrBusy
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
	s.hold += (held - s.hold) / 16
	s.pass()
}

func (s *slots) pass() {
	if len(s.queue) == 0 {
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
	limit := b.limit
	if to > photoSize {
		limit = limit / 8 * 5
	} else if to > textSize {
		limit = limit / 8 * 7
	}
	if b.used.Add(int64(to-from)) > limit {
		b.free(to - from)
		return false
	}
	return true
}

func (b *budget) free(size int) { b.used.Add(-int64(size)) }
