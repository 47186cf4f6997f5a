package model

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"larchmere.example/blindlot/internal/base/sleep"
	"larchmere.example/blindlot/internal/wire/chat"
	"larchmere.example/blindlot/internal/wire/launch"
)

// A GPU that has slowed still passes the least rate, which allows for a full batch. So the node also times its tests' tokens,
// and the controller compares that with other seats whose batches are as large. No user's answer is timed.

const (
	// A GPU's server is asked for timedTokens once in timeEvery, or less often if that would keep one of its slots for over a share of the time.
	timedTokens, timeEvery, timedShare = 32, 10 * time.Second, 8
	// A timing needs leastGaps between tokens, and is reported for timingLife.
	leastGaps, timingLife = 6, 90 * time.Second
	// A batch is reported in steps of batchStep tokens. Noise alone can move it by one.
	batchStep = 1 << 14
)

// A stopwatch keeps the last two timings of a server's test questions.
type stopwatch struct {
	// batch returns the tokens of users' contexts on the server, and whether it has a prompt to read. It is nil until the server takes questions.
	batch func() (tokens int, reading bool)
	// slots is how many questions the server works on at once.
	slots int

	mu       sync.Mutex
	timings  [2]timing
	reported launch.Speed
}

type timing struct {
	launch.Speed
	at time.Time
}

// A lap times one test question.
type lap struct {
	watch *stopwatch
	// last is when its latest token came, or zero if the server then had a prompt to read.
	last time.Time
	gaps []launch.Speed
}

// note takes an event with so many tokens. A step that reads a prompt takes many times as long, and any user can cause one, so such steps are left out.
func (l *lap) note(tokens int) {
	batch, reading := 0, false
	if l.watch.batch != nil {
		batch, reading = l.watch.batch()
	}
	now := time.Now()
	if !reading && !l.last.IsZero() {
		l.gaps = append(l.gaps, launch.Speed{Token: now.Sub(l.last) / time.Duration(tokens), Batch: batch})
	}
	if l.last = now; reading {
		l.last = time.Time{}
	}
}

// end keeps the median gap. Its batch gets noise before it is rounded. An operator could otherwise fill
// the batch with its own questions up to the edge of a step, and so find the exact length of one more.
func (l *lap) end() {
	if len(l.gaps) < leastGaps {
		return
	}
	slices.SortFunc(l.gaps, func(a, b launch.Speed) int { return cmp.Compare(a.Token, b.Token) })
	median := l.gaps[len(l.gaps)/2]
	if median.Batch > 0 {
		median.Batch += rand.N(batchStep)
	}
	median.Token, median.Batch = median.Token.Round(10*time.Microsecond), (median.Batch+batchStep-1)/batchStep*batchStep
	l.watch.mu.Lock()
	defer l.watch.mu.Unlock()
	l.watch.timings = [2]timing{l.watch.timings[1], {median, time.Now()}}
}

// speed returns the quicker of the two timings, so that one hiccup rests no seat. It is zero unless both are recent.
// It repeats its last result while that is close, so that a steady seat's heartbeats stay the same.
func (w *stopwatch) speed() launch.Speed {
	w.mu.Lock()
	defer w.mu.Unlock()
	quicker := slices.MinFunc(w.timings[:], func(a, b timing) int { return cmp.Compare(a.Token, b.Token) })
	switch was := w.reported; {
	case time.Since(w.timings[0].at) > timingLife:
		w.reported = launch.Speed{}
	case !isClose(quicker.Token, was.Token) || !isClose(quicker.Batch, was.Batch) && max(quicker.Batch-was.Batch, was.Batch-quicker.Batch) > batchStep:
		w.reported = quicker.Speed
	}
	return w.reported
}

func isClose[N ~int | ~int64](a, b N) bool { return 8*max(a, b) <= 9*min(a, b) }

// keepTiming asks for a few tokens now and then, until ctx ends. Their failure counts for nothing, since users can fill a server.
// Only a continuous batch on a GPU has room for that at no cost to users.
func (t *tester) keepTiming(ctx context.Context) {
	if !t.onGPU || !t.users.isVLLM || !t.serves[textMedium] {
		return
	}
	for wait := timeEvery; sleep.For(ctx, wait) == nil; {
		began := time.Now()
		// These tokens must not pass for the progress of a test that is under way.
		if !t.unproven.isSet() && t.users.open.Load() < int64(t.stopwatch.slots) {
			_, _ = t.complete(ctx, &chat.Content{Text: testQuestion}, timedTokens, timedTokens)
		}
		wait = max(timeEvery-time.Since(began), (timedShare-1)*time.Since(began))
	}
}

// Speed implements node.Timed.
func (e *Engine) Speed() launch.Speed { return e.tester.stopwatch.speed() }

// Speed implements node.Timed. It is that of the slowest server which takes questions.
func (rs *replicas) Speed() (slowest launch.Speed) {
	for _, r := range rs.all {
		if r.takesQuestions() {
			if speed := r.engine.Load().Speed(); speed.Token > slowest.Token {
				slowest = speed
			}
		}
	}
	return slowest
}
