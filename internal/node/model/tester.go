package model

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"larchmere.example/blindlot/internal/base/sleep"
	"larchmere.example/blindlot/internal/wire/chat"
)

// testQuestion is longer than a block of vLLM's prompt cache, so that asking it twice shows whether a cache is in use.
const testQuestion = "This is a test, and not a user's question. Count: 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12. What comes next?"

const (
	// testEvery is how long the server may show no progress before it is tested.
	testEvery = 30 * time.Second
	// A server is dead once this many tests in a row have failed, testPause apart, with no progress on any answer.
	testsBeforeDeath, testPause = 3, time.Second
)

// A tester puts the node's own question to the server. Only that can show that the server is at fault:
// anyone can write questions that fail.
type tester struct {
	server *server
	name   chat.Name
	// ask is a chat, or for a model that can only embed, a request for a vector.
	ask      func(context.Context) error
	wanted   chan struct{}
	failures atomic.Uint64

	mu   sync.Mutex
	next *test // that has not begun, and that questions wait for
}

type test struct {
	done chan struct{}
	err  error
}

// start finds out which kind of request the server answers, and that it keeps no cache of prompts.
func (t *tester) start(ctx context.Context, s *server, name chat.Name) error {
	t.server, t.name, t.wanted = s, name, make(chan struct{}, 1)
	t.ask = t.askChat
	err := t.ask(ctx)
	if err == nil {
		err = t.ask(ctx)
	} else if !errors.Is(err, faultStalled) && t.askVector(ctx) == nil {
		t.ask, err = t.askVector, nil
	}
	if err != nil {
		return fmt.Errorf("fails a test question: %w", err)
	}
	return nil
}

var errCached = errors.New("it has reused an earlier prompt, which would let one phone read another's question: turn its prompt cache off")

func (t *tester) askChat(ctx context.Context) error {
	r := chat.Request{
		Model: t.name, MaxTokens: new(1), Stream: true,
		Messages: chat.List[chat.Message]{{Role: chat.User, Content: &chat.Content{Text: testQuestion}}},
	}
	return t.server.complete(ctx, r, func(event *chat.Completion) error {
		if event.Usage != nil && event.Usage.PromptDetails.CachedTokens > 0 {
			return errCached
		}
		return nil
	})
}

func (t *tester) askVector(ctx context.Context) error {
	_, err := t.server.embed(ctx, &chat.Embeddings{Model: t.name, Input: chat.Inputs{testQuestion}})
	return err
}

// request asks for a test that begins after this call, and returns it. All who ask before it begins share it.
func (t *tester) request() *test {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.next == nil {
		t.next = &test{done: make(chan struct{})}
		select {
		case t.wanted <- struct{}{}:
		default:
		}
	}
	return t.next
}

// await returns the result of a fresh test.
func (t *tester) await(ctx context.Context) error {
	next := t.request()
	select {
	case <-next.done:
		return next.err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// run runs one test, for whoever has asked for it.
func (t *tester) run(ctx context.Context) error {
	t.mu.Lock()
	this := t.next
	t.next = nil
	select {
	case <-t.wanted:
	default:
	}
	t.mu.Unlock()
	err := t.ask(ctx)
	if err != nil {
		t.failures.Add(1)
	}
	if this != nil {
		this.err = err
		close(this.done)
	}
	return err
}

// watch runs the tests until the server is dead, or ctx ends. Progress on any answer shows that the server lives,
// so a test that waits behind them, or finds the server full, does not count.
func (t *tester) watch(ctx context.Context) error {
	every := min(testEvery, t.server.stall/4)
	for failed := 0; ; {
		steps := t.server.steps.Load()
		// After a failure the pause is not cut short, so that a burst of questions cannot turn a moment's trouble into a death.
		pause, wanted := every, t.wanted
		if failed > 0 {
			pause, wanted = testPause, nil
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-wanted:
		case <-time.After(pause):
			if failed == 0 && t.server.steps.Load() != steps {
				continue
			}
		}
		steps = t.server.steps.Load()
		err := t.run(ctx)
		if err == nil || t.server.steps.Load() != steps && !errors.Is(err, errCached) {
			failed = 0
			continue
		}
		failed++
		if failed >= testsBeforeDeath || errors.Is(err, faultStalled) {
			_ = sleep.For(ctx, testPause) // so that open questions get their errors
			return fmt.Errorf("the model server fails the node's test question: %w", err)
		}
	}
}
