package model

import (
	"bytes"
	"context"
	"encoding/binary"
	"regexp"
	"strconv"
	"time"
	"unicode/utf8"

	"larchmere.example/blindlot/internal/base/sleep"
	"larchmere.example/blindlot/internal/node"
	"larchmere.example/blindlot/internal/node/model/balance"
	"larchmere.example/blindlot/internal/wire/chat"
)

// This file tells a seat's balancer what its servers are doing, and holds a prompt back while the balancer says so.

// A station is an Engine's place among its seat's servers.
type station struct {
	balancer *balance.Balancer
	number   int
}

// join makes the engine one of a balancer's servers.
func (e *Engine) join(b *balance.Balancer, number int) {
	e.station = station{b, number}
	b.Describe(number, e.limits)
	e.tester.stopwatch.batch, e.tester.stopwatch.slots = func() (int, bool) { return b.Batch(number) }, e.spare.slots
}

func anyServer(int) bool { return true }

// Crowded implements node.Bounded.
func (e *Engine) Crowded() bool { return e.station.balancer.Crowded(anyServer) }

// TurnsAway implements node.Bounded.
func (e *Engine) TurnsAway(secret [32]byte) bool {
	return e.station.balancer.TurnsAway(chatFor(secret), anyServer)
}

func chatFor(secret [32]byte) balance.Chat {
	owner := saltOf(secret)
	return balance.Chat(binary.BigEndian.Uint64(owner[:]))
}

// estimateTokens returns about how many tokens a question's prompt has. It parses nothing, since it runs before a server is chosen.
func estimateTokens(q *node.Question) int {
	const bytesEach, perMedium = 4, 1024
	if q.Path != chat.Path && !utf8.Valid(q.Body) {
		return perMedium
	}
	size, media := len(q.Body), 0
	for _, start := range []string{`;base64,`, `"input_audio":{"data":"`} {
		for _, rest, found := bytes.Cut(q.Body, []byte(start)); found; _, rest, found = bytes.Cut(rest, []byte(start)) {
			var data []byte
			data, rest, _ = bytes.Cut(rest, []byte(`"`))
			size, media = size-len(data), media+1
		}
	}
	return 1 + max(size, 0)/bytesEach + media*perMedium
}

// A scheduled is a question's turn at the balancer, and what the server has counted of it.
type scheduled struct {
	turn  *balance.Turn
	usage balance.Usage
}

type scheduledKey struct{}

// answerIn answers a question in the turn that it has been given, and leaves that.
func (e *Engine) answerIn(ctx context.Context, turn *balance.Turn, q *node.Question, a node.Answer) error {
	s := &scheduled{turn: turn}
	defer func() { turn.Leave(s.usage) }()
	return e.answer(context.WithValue(ctx, scheduledKey{}, s), q, a)
}

// complete is completeNow for the question of answerIn, once its prompt may be read.
func (e *Engine) complete(ctx context.Context, owner salt, r chat.Request, each func(*chat.Completion) error) error {
	s := ctx.Value(scheduledKey{}).(*scheduled)
	defer s.turn.Read()
	// vLLM compiles a grammar before it reads the prompt, for as long as the schema makes it. Other prompts must not wait for that.
	if r.Grammar == "" {
		awaitStart(ctx, s.turn)
	}
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	isRead := false
	return e.completeNow(ctx, owner, r, func(event *chat.Completion) error {
		// llama.cpp reports its progress through a prompt. Any other event shows that the prompt has been read.
		if !isRead && len(event.PromptProgress) == 0 {
			isRead = true
			s.turn.Read()
		}
		if u := event.Usage; u != nil {
			s.usage = balance.Usage{Prompt: u.PromptTokens, Cached: u.PromptDetails.CachedTokens, Output: u.CompletionTokens}
		}
		return each(event)
	})
}

// awaitStart waits until a turn's prompt may go to its server, or ctx ends.
func awaitStart(ctx context.Context, turn *balance.Turn) {
	started := make(chan struct{})
	turn.Queue(time.Now(), func() { close(started) })
	defer time.AfterFunc(balance.MaxHold, turn.Hurry).Stop()
	select {
	case <-started:
	case <-ctx.Done():
	}
}

var (
	cacheSize = regexp.MustCompile(`\nvllm:cache_config_info\{[^\n]*\bkv_cache_size_tokens="(\d+)"`)
	cacheUse  = regexp.MustCompile(`\nvllm:kv_cache_usage_perc\{[^\n]*\} (\S+)`)
)

// gauge returns one of vLLM's metrics.
func (e *Engine) gauge(ctx context.Context, metric *regexp.Regexp) (_ float64, found bool) {
	// A server whose model hangs still gives its metrics, so this request must not count as its work.
	apart := server{transport: e.server.transport, stall: e.server.stall}
	c, err := apart.call(ctx, "/metrics", nil)
	if err != nil {
		return 0, false
	}
	defer c.end()
	page, _ := c.readAll() // which is empty after an error
	match := metric.FindSubmatch(page)
	if match == nil {
		return 0, false
	}
	value, err := strconv.ParseFloat(string(match[1]), 64)
	return value, err == nil
}

// learnLimits returns what the balancer must know of the server. llama.cpp has only slots, of which the balancer knows.
func (e *Engine) learnLimits(ctx context.Context, chunk int) balance.Limits {
	if !e.server.isVLLM {
		return balance.Limits{}
	}
	memory, _ := e.gauge(ctx, cacheSize)
	return balance.Limits{Memory: int(memory), Context: e.server.contextTokens, Chunk: chunk, Forgets: !e.salted}
}

// watchMemory tells the balancer how full the server is while it has turns, until ctx ends. Only the server knows what its answers take.
func (e *Engine) watchMemory(ctx context.Context) {
	for at := e.station; e.limits.Memory > 0 && sleep.For(ctx, balance.MemoryPoll) == nil; {
		if at.balancer.IsIdle(at.number) {
			continue
		}
		if share, found := e.gauge(ctx, cacheUse); found {
			at.balancer.NoteMemory(at.number, share)
		}
	}
}
