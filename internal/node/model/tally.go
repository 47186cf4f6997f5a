package model

import (
	"errors"
	"math/bits"
	"slices"
	"sync"

	"larchmere.example/blindlot/internal/node/model/balance"
	"larchmere.example/blindlot/internal/wire/launch"
	"larchmere.example/blindlot/internal/wire/problem"
)

const (
	// batch is how many questions must end before the counts that the operator sees move.
	// The operator knows when each question ran, so counts that moved at once would show what became of it.
	batch = 16
	// mostTokens bounds what one question adds to a sum of tokens, so that a photo's bytes do not drown the sum in noise.
	mostTokens = 1 << 15
)

// A tally counts how answers end, as launch.Counts describes.
type tally struct {
	mu                         sync.Mutex
	finished, rejected, failed uint64

	truncated, empty, unfit                noisySum // of finished
	invalid, tooLong, unsupported, refused noisySum // of rejected
	firstToken                             [len(launch.FirstTokenBounds) + 1]noisySum
	wait, prompt, cached, written          noisySum

	unshown int
	shown   launch.Counts
}

// addInvalid counts a question that the node refused without asking its server.
func (t *tally) addInvalid() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.addRejected(&t.invalid)
	t.advance()
}

// add counts a job that has ended with err, for a question of size bytes.
func (t *tally) add(err error, j *job, size int, usage balance.Usage) {
	t.mu.Lock()
	defer t.mu.Unlock()
	cause := t.causeOf(err)
	// Once the model has written, a refusal is of what it wrote. The app sees "rejected", since another seat would do no better.
	unfit := cause == &t.refused && j.firstToken > 0 && j.shape.medium != vectorMedium || err == errBrokenCall //nolint:errorlint // Is compares codes
	truncated, empty := !unfit && (j.cutShort || errors.Is(err, problem.Truncated)), errors.Is(err, problem.EmptyAnswer)
	switch {
	case err == nil, unfit, truncated, empty:
		t.finished++
		t.unfit.count(unfit)
		t.truncated.count(truncated)
		t.empty.count(empty)
		t.addWork(j, size, usage)
	case cause != nil:
		t.addRejected(cause)
	default:
		t.failed++
	}
	t.advance()
}

// causeOf returns the sum that a rejection belongs in, or nil if err is none.
func (t *tally) causeOf(err error) *noisySum {
	switch {
	case !errors.Is(err, problem.Rejected):
		return nil
	case errors.Is(err, errContextExceeded.cause):
		return &t.tooLong
	case slices.ContainsFunc(causes, func(c knownRefusal) bool { return errors.Is(err, c.refusal.cause) }):
		return &t.unsupported
	default:
		return &t.refused
	}
}

func (t *tally) addRejected(cause *noisySum) {
	t.rejected++
	for _, sum := range []*noisySum{&t.invalid, &t.tooLong, &t.unsupported, &t.refused} {
		sum.count(sum == cause)
	}
}

// addWork counts a finished answer's wait and tokens. The gateway sees about how long the question and the answer are,
// so the noise hides only what lies within the next power of two.
func (t *tally) addWork(j *job, size int, usage balance.Usage) {
	bucket, _ := slices.BinarySearch(launch.FirstTokenBounds[:], j.firstToken)
	for i := range t.firstToken {
		t.firstToken[i].count(i == bucket && j.firstToken > 0)
	}
	t.wait.add(int(j.firstToken.Milliseconds()), int(launch.LongestFirstToken.Milliseconds()))
	t.prompt.add(usage.Prompt, roughly(size))
	t.cached.add(usage.Cached, roughly(size))
	t.written.add(usage.Output, roughly(usage.Output))
}

// roughly rounds a number of bytes or tokens up to a power of two, from 256 to mostTokens.
func roughly(n int) int { return min(1<<bits.Len(uint(max(n, 256)-1)), mostTokens) }

// advance shows the counts if a batch is full.
func (t *tally) advance() {
	if t.unshown++; t.unshown < batch {
		return
	}
	t.unshown = 0
	c := &t.shown
	c.Finished, c.Rejected = t.finished, t.rejected
	c.Truncated, c.Empty, c.Unfit = min(t.truncated.closeBatch(), t.finished), min(t.empty.closeBatch(), t.finished), min(t.unfit.closeBatch(), t.finished)
	c.Whole = max(c.Whole, t.finished-min(c.Truncated+c.Empty+c.Unfit, t.finished))
	c.Failed = t.failed + c.Unfit
	c.Invalid, c.TooLong = min(t.invalid.closeBatch(), t.rejected), min(t.tooLong.closeBatch(), t.rejected)
	c.Unsupported, c.Refused = min(t.unsupported.closeBatch(), t.rejected), min(t.refused.closeBatch(), t.rejected)
	for i := range t.firstToken {
		c.FirstToken[i] = t.firstToken[i].closeBatch()
	}
	c.FirstTokenMillis, c.Prompt, c.Cached, c.Written = t.wait.closeBatch(), t.prompt.closeBatch(), t.cached.closeBatch(), t.written.closeBatch()
}

func (t *tally) published() launch.Counts {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.shown
}
