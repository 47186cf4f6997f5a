package issuer

import (
	"context"
	"sync/atomic"
	"time"

	"larchmere.example/blindlot/internal/operator/signer"
	"larchmere.example/blindlot/internal/wire/problem"
	"larchmere.example/blindlot/internal/wire/token"
)

const (
	// maxBacklog is the longest that admitted work should wait for a core.
	maxBacklog = 500 * time.Millisecond
	// turn is how many signatures a request makes before it queues again, so that a
	// phone's first few tokens do not wait behind a whole large batch.
	turn = 16
	// firstGuess is the cost of a signature until one has been timed.
	firstGuess = time.Millisecond
)

// workers shares the cores among requests, and refuses what they cannot do soon.
type workers struct {
	cores   chan struct{}
	backlog atomic.Int64 // signatures admitted and not yet released
	waiting atomic.Int64 // those of them that wait for a core
	cost    atomic.Int64 // a moving average of nanoseconds a signature
}

func newWorkers(cores int) *workers {
	w := &workers{cores: make(chan struct{}, cores)}
	w.cost.Store(int64(firstGuess))
	return w
}

var errOverloaded = problem.New(problem.Overloaded, "the issuer has too much to sign; try another, or later")

// admit reserves room for n signatures, which release gives back.
func (w *workers) admit(n int) error {
	ahead := w.backlog.Add(int64(n)) - int64(n)
	if time.Duration(ahead*w.cost.Load()/int64(cap(w.cores))) > maxBacklog {
		w.release(n)
		return errOverloaded
	}
	return nil
}

// delay is how long a signature would wait for a core.
func (w *workers) delay() time.Duration {
	return time.Duration(w.waiting.Load() * w.cost.Load() / int64(cap(w.cores)))
}

func (w *workers) release(n int) { w.backlog.Add(-int64(n)) }

func (w *workers) sign(ctx context.Context, key *signer.Key, blinded []token.Block) ([]token.Block, error) {
	signatures := make([]token.Block, 0, len(blinded))
	for len(blinded) > 0 {
		n := min(turn, len(blinded))
		if !w.awaitCore(ctx, n) {
			return nil, errOverloaded
		}
		start := time.Now()
		part, err := key.Sign(blinded[:n])
		// The cap keeps one pause of the whole process from reading as a slow core.
		cost := w.cost.Load()
		w.cost.Store(cost + (min(int64(time.Since(start))/int64(n), 4*cost)-cost)/16)
		<-w.cores
		if err != nil {
			return nil, err
		}
		signatures, blinded = append(signatures, part...), blinded[n:]
	}
	return signatures, nil
}

func (w *workers) awaitCore(ctx context.Context, n int) bool {
	if ctx.Err() != nil { // The select would give a free core to half of the phones that have left.
		return false
	}
	w.waiting.Add(int64(n))
	defer w.waiting.Add(-int64(n))
	select {
	case w.cores <- struct{}{}:
		return true
	case <-ctx.Done():
		return false
	}
}
