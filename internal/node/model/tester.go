package model

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"larchmere.example/blindlot/internal/base/sleep"
	"larchmere.example/blindlot/internal/wire/chat"
	"larchmere.example/blindlot/internal/wire/launch"
)

const (
	// A server is tested once no answer has kept the release's rate for testEvery, or for busyTestEvery while answers were open.
	// If the release has questions of its own, it is tested each testEvery in any case.
	testEvery, busyTestEvery = 30 * time.Second, 10 * time.Second
	lookEvery                = 5 * time.Second
	// A seat leaves the draw once questions have been held back for this long, while the server did no useful work or gave wrong answers.
	doubtAfter = 10 * time.Second
	// A server is dead once this many tests in a row have failed, testPause apart, while users' questions were held back.
	testsBeforeDeath, testPause = 3, time.Second
	// doubtFor is how long after a failed test the node puts no failure down to its question. A server may fail only now and then.
	doubtFor = time.Minute
)

// A tester puts the node's own question to the server. Only that can show that the server is at fault:
// anyone can write questions that fail.
type tester struct {
	// server is the tester's own way to the model server, so that users counts only users' requests and their progress.
	server, users *server
	name          chat.Name
	// serves says in which media the server answered the test when the node started.
	serves [media]bool

	// longestRead is how many bytes of padding filled the server's context when the node started.
	longestRead int

	config    launch.Test
	onGPU     bool
	stopwatch stopwatch
	// nextQuestion counts the release's questions that watch has seen answered rightly.
	nextQuestion int

	// wanted holds a request for a test, with the shape of the question that failed.
	wanted chan shape
	// failing is set from a failed test of watch until a passed one.
	failing instant
	// unproven is when watch began the first test since the last that passed, and wrong when the first of those got a wrong answer.
	unproven, wrong instant
	failures        atomic.Uint64
	failed          instant
}

// start checks that the server does all that its release says: it answers chats of any length that fits its context, or else it embeds or transcribes.
// It must answer fast enough and rightly, and keep no cache of prompts. Whether a model that chats also embeds or reads photos is found by asking.
func (t *tester) start(ctx context.Context, s *server, model listedModel, release *launch.Model) error {
	config := release.Test
	t.server, t.users = &server{transport: s.transport, stall: s.stall, contextTokens: s.contextTokens}, s
	t.name, t.wanted, t.config, t.onGPU = model.ID, make(chan shape, 1), config, release.GPU
	t.server.progress.tokenTime, s.progress.tokenTime = config.TokenTime(), config.TokenTime()
	var err error
	if release.Chats() {
		err = t.askCold(ctx, textMedium)
	}
	switch {
	case release.OnlyTranscribes:
		if err := t.askSpeech(ctx); err != nil {
			return fmt.Errorf("fails a recording to transcribe: %w", err)
		}
		t.serves[speechMedium] = true
	case !release.Chats() || errors.Is(err, errEncoder):
		if err := t.askVector(ctx); err != nil {
			return fmt.Errorf("fails a text to embed: %w", err)
		}
		t.serves[vectorMedium] = true
	case err != nil && !errors.Is(err, faultStalled) && !errors.Is(err, faultSlow) && t.askVector(ctx) == nil:
		return fmt.Errorf(`fails a test question: %w. If its model is only meant to embed, set "model.only_embeds"`, err)
	case err != nil:
		return fmt.Errorf("fails a test question: %w", err)
	default:
		t.serves = [media]bool{textMedium: true, vectorMedium: t.askVector(ctx) == nil, photoMedium: t.askCold(ctx, photoMedium) == nil}
		if err := t.askCold(ctx, textMedium); err != nil {
			return fmt.Errorf("fails a test question: %w", err)
		}
		if err := t.fillContext(ctx, model.context()); err != nil {
			return fmt.Errorf(`fails a test question that fills its context: %w. Lower --ctx-size or --max-model-len, or raise "model.stall"`, err)
		}
	}
	for i := range config.Questions {
		if err := t.askKnown(ctx, i); err != nil {
			return fmt.Errorf(`fails "model.test.questions[%d]": %w`, i, err)
		}
	}
	return nil
}

// askCold bears with a slow answer or two, since a server that has just started may still be compiling kernels or paging in weights.
func (t *tester) askCold(ctx context.Context, in medium) (err error) {
	for range testsBeforeDeath {
		if err = t.askChat(ctx, shape{medium: in}); !errors.Is(err, faultSlow) {
			break
		}
	}
	return err
}

// ask puts the test question in the given shape. For a medium that the model has never served, it takes one that the model has.
func (t *tester) ask(ctx context.Context, like shape) error {
	if t.serves[speechMedium] {
		return t.askSpeech(ctx)
	}
	if !t.serves[like.medium] {
		like.medium = textMedium
	}
	if like.medium == vectorMedium || !t.serves[textMedium] {
		return t.askVector(ctx)
	}
	return t.askChat(ctx, like)
}

// test asks in a shape whose size no user has chosen, so that a failure is held against the server.
func (t *tester) test(ctx context.Context, in medium) error {
	return t.count(ctx, t.ask(ctx, shape{medium: in}))
}

// testFully is test, followed by a long prompt if the shape has one, and by one of the release's questions. It stays with a question until that is answered rightly.
// The prompt is no longer than the one that the server answered at its start, so no user can pick a length that a sound server fails.
func (t *tester) testFully(ctx context.Context, like shape) error {
	if !t.unproven.isSet() {
		t.unproven.mark()
	}
	err := t.test(ctx, like.medium)
	if err == nil {
		err = t.count(ctx, t.askLong(ctx, min(like.text, t.longestRead)))
	}
	if known := len(t.config.Questions); err == nil && known > 0 {
		err = t.count(ctx, t.askKnown(ctx, t.nextQuestion%known))
	}
	switch {
	case err == nil:
		t.nextQuestion++
		t.unproven.clear()
		t.wrong.clear()
	case errors.Is(err, errWrong) && !t.wrong.isSet():
		t.wrong.mark()
	}
	return err
}

func (t *tester) count(ctx context.Context, err error) error {
	if err != nil && ctx.Err() == nil {
		t.failures.Add(1)
		t.failed.mark()
	}
	return err
}

// inDoubt reports whether a test has failed lately.
func (t *tester) inDoubt() bool { return t.failed.within(doubtFor) }

// stuckFor reports whether no test has passed for that long since one began, while the server did no useful work for anybody.
func (t *tester) stuckFor(d time.Duration) bool {
	return t.unproven.olderThan(d) && !t.users.progress.worked.within(d) && !t.server.progress.keptRate.within(d)
}

// starved reports whether a test has waited for so long that it must have a slot now, or questions will be held back.
func (t *tester) starved() bool { return t.stuckFor(t.config.FirstTokenTime() / 2) }

// holdsBack reports whether users' questions must stay away from the server.
func (t *tester) holdsBack() bool { return t.failing.isSet() || t.stuckFor(t.config.FirstTokenTime()) }

// doubtsSeat reports whether phones should stop drawing the seat until a test passes. That need not wait for the open answers, which on a
// server that crawls or hangs last for minutes. A sound server may pause for the first token's time, and fail a test by that.
func (t *tester) doubtsSeat() bool {
	pause := t.config.FirstTokenTime()
	return t.stuckFor(pause+doubtAfter) || t.failing.olderThan(doubtAfter) && t.stuckFor(pause) || t.wrong.olderThan(doubtAfter)
}

// request asks watch for a test, unless one is already asked for.
func (t *tester) request(in shape) {
	select {
	case t.wanted <- in:
	default:
	}
}

// watch runs the tests until the server is dead, or ctx ends. Users can fill a server, so a failed test at first only holds their
// questions back. It counts against the server once that is so, and the answers that were open have ended or stand still.
func (t *tester) watch(ctx context.Context) error {
	watching, stop := context.WithCancel(ctx)
	defer stop()
	go t.keepTiming(watching)
	in, steps, steppedAt := shape{}, t.users.steps.Load(), time.Now()
	for strikes := 0; ; {
		held := t.failing.isSet()
		var err error
		if held {
			err = sleep.For(ctx, testPause)
		} else {
			in, err = t.awaitCause(ctx)
			steppedAt = time.Now()
		}
		if err != nil {
			return err
		}
		if now := t.users.steps.Load(); now != steps {
			steps, steppedAt = now, time.Now()
		}
		// An answer stands still for so long only if its phone does not read it.
		alone := t.users.open.Load() == 0 || time.Since(steppedAt) >= t.server.stall
		err = t.testFully(ctx, in)
		if err == nil || ctx.Err() != nil {
			t.failing.clear()
		} else if !held {
			t.failing.mark()
		}
		switch {
		case err == nil:
			strikes = 0
		case errors.Is(err, faultStalled) && t.users.steps.Load() == steps: // it has had no token for anybody, so it has hung
			strikes = testsBeforeDeath
		case alone && held, errors.Is(err, errCached):
			strikes++
		}
		if strikes >= testsBeforeDeath {
			_ = sleep.For(ctx, testPause) // so that open questions get their errors
			return fmt.Errorf("the model server fails the node's test question: %w", err)
		}
	}
}

// awaitCause returns once a test is asked for, or is due.
func (t *tester) awaitCause(ctx context.Context) (shape, error) {
	every := min(testEvery, t.server.stall/4)
	for began, busySince := time.Now(), time.Now(); ; {
		select {
		case <-ctx.Done():
			return shape{}, ctx.Err()
		case in := <-t.wanted:
			return in, nil
		case <-time.After(min(lookEvery, every)):
		}
		if t.users.open.Load() == 0 {
			busySince = time.Now()
		}
		keptRate := &t.users.progress.keptRate
		if time.Since(began) >= every && (len(t.config.Questions) > 0 || !keptRate.within(every)) ||
			time.Since(busySince) >= busyTestEvery && !keptRate.within(busyTestEvery) {
			return shape{}, nil
		}
	}
}
