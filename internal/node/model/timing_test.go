package model

import (
	"context"
	"encoding/json"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"larchmere.example/blindlot/internal/base/sleep"
	"larchmere.example/blindlot/internal/node"
	"larchmere.example/blindlot/internal/testkit/mockvllm"
	"larchmere.example/blindlot/internal/wire/chat"
	"larchmere.example/blindlot/internal/wire/launch"
)

// A timedServer is a vLLM whose tokens take step. It takes ten minutes to read a prompt that starts with "heavy".
type timedServer struct {
	*Engine
	step, tests atomic.Int64
	users       sync.WaitGroup
}

func newTimedServer(t *testing.T, onGPU bool) *timedServer {
	s, folder := new(timedServer), t.TempDir()
	pipes := &standIn{conns: make(chan net.Conn), closed: make(chan struct{})}
	s.step.Store(int64(10 * time.Millisecond))
	pipes.http.Handler = &mockvllm.Server{Script: func(ctx context.Context, _ time.Time, _ string, messages []json.RawMessage) ([]string, time.Duration) {
		switch text := string(messages[0]); {
		case strings.Contains(text, `"`+testQuestion):
			s.tests.Add(1)
			return slices.Repeat([]string{" 1"}, timedTokens), time.Duration(s.step.Load())
		case strings.Contains(text, `"heavy`):
			_ = sleep.For(ctx, 10*time.Minute)
		}
		return nil, 0
	}}
	go pipes.http.Serve(pipes)
	t.Cleanup(func() { pipes.http.Close() })
	err := mockvllm.WriteModel(folder)
	config := &launch.Model{
		GPU: onGPU, MaxTokens: 100_000, Stall: 1 << 50, Files: []launch.File{{Path: folder}}, Env: []string{"VLLM_XGRAMMAR_CACHE_MB=0"},
		Args: []string{"serve", folder, "--uds", "{socket}", "--mm-processor-cache-gb", "0", "--enable-prompt-tokens-details"},
	}
	if err == nil {
		s.Engine, err = connect(t.Context(), config, 8, pipes.dial)
	}
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(s.users.Wait)
	s.users.Go(func() { _ = s.Watch(t.Context()) })
	s.ask(t, strings.Repeat("word ", 20_000)+mockvllm.Order{Tokens: 50_000}.String())
	return s
}

func (s *timedServer) ask(t *testing.T, text string) {
	s.users.Go(func() {
		_ = s.Answer(t.Context(), &node.Question{Method: "POST", Path: chat.Path, Body: []byte(chatOf(text, `"stream":true`))}, new(recorded))
	})
}

func (s *timedServer) want(t *testing.T, after, token time.Duration) {
	t.Helper()
	time.Sleep(after)
	if got := s.Speed(); got.Token != token || token > 0 && got.Batch != 2<<14 && got.Batch != 3<<14 {
		t.Errorf("the speed is %+v, want %v a token beside the user's 25,000", got, token)
	}
}

func TestABusyGPUIsTimedAndOneHiccupIsLeftOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newTimedServer(t, true)
		s.want(t, 25*time.Second, 10*time.Millisecond)
		s.step.Store(int64(20 * time.Millisecond))
		s.want(t, 10*time.Second, 10*time.Millisecond)
		s.want(t, 10*time.Second, 20*time.Millisecond)
		s.step.Store(int64(21 * time.Millisecond)) // which is not worth a report
		s.want(t, 30*time.Second, 20*time.Millisecond)
	})
}

func TestStepsThatReadAUsersPromptAreNotTimed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newTimedServer(t, true)
		s.want(t, 25*time.Second, 10*time.Millisecond)
		s.ask(t, "heavy")
		s.step.Store(int64(90 * time.Millisecond))
		s.want(t, time.Minute, 10*time.Millisecond)
		s.want(t, time.Minute, 0)
	})
}

func TestABusyServerWithNoGPUGetsNoFurtherQuestion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newTimedServer(t, false)
		before := s.tests.Load()
		if s.want(t, 2*time.Minute, 0); s.tests.Load() != before {
			t.Errorf("it was asked %d times", s.tests.Load()-before)
		}
	})
}

func TestOneTokenMoreAtTheEdgeOfAStepDoesNotShowInTheBatch(t *testing.T) {
	const edge, tries = 1 << 14, 2000
	higher := func(batch int) (n int) {
		for range tries {
			l := lap{watch: new(stopwatch), gaps: slices.Repeat([]launch.Speed{{Token: time.Millisecond, Batch: batch}}, leastGaps)}
			if l.end(); l.watch.timings[1].Batch > edge {
				n++
			}
		}
		return n
	}
	for _, batch := range []int{edge / 2, edge} {
		if less, more := higher(batch), higher(batch+1); max(less-more, more-less) > tries/8 {
			t.Errorf("a batch of %d was reported above the edge %d times, and one of a token more %d times", batch, less, more)
		}
	}
}

func TestASeatReportsItsSlowestServer(t *testing.T) {
	rs := new(replicas)
	for _, ms := range []time.Duration{10, 30, 20, 90} {
		e, r := new(Engine), new(replica)
		took := timing{launch.Speed{Token: ms * time.Millisecond}, time.Now()}
		e.tester.stopwatch.timings = [2]timing{took, took}
		r.engine.Store(e)
		r.up.Store(ms < 90)
		rs.all = append(rs.all, r)
	}
	if got := rs.Speed().Token; got != 30*time.Millisecond {
		t.Errorf("a token takes %v", got)
	}
}
