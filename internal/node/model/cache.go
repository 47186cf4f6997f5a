package model

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"

	"larchmere.example/blindlot/internal/wire/chat"
	"larchmere.example/blindlot/internal/wire/problem"
)

// A cacheGuard keeps llama.cpp from reusing one question's prompt for another's embeddings. A model that pools by its last
// token goes on from whatever a slot last held, and no option or field stops that. A right guess at another's question
// would then be embedded faster, and to slightly other numbers. Nor can a request for embeddings choose its slot.
// So it has the server to itself, and every slot is overwritten first.
//
// A nil guard lets everything through, for a server that needs none.
type cacheGuard struct {
	server      *server
	serverSlots int
	// A chat holds one of the places, and embeddings hold all. They are taken in turn, so that nobody starves.
	turn, places chan struct{}
	// last is the number of the question whose texts alone the slots may hold, or 0.
	last atomic.Uint64
}

// guardLlama returns the guard that a llama.cpp with these arguments needs.
func guardLlama(ctx context.Context, s *server, args []string, nodeSlots int) (*cacheGuard, error) {
	if poolsWholeText(args) {
		return nil, nil
	}
	_, err := s.embed(ctx, &chat.Embeddings{Input: chat.Inputs{testQuestion}})
	if declined(err) && !slices.ContainsFunc(args, func(arg string) bool { return arg == "--embeddings" || arg == "--embedding" }) {
		return nil, nil // it does not embed
	}
	var props struct {
		Slots int `json:"total_slots"`
	}
	if err := s.fetch(ctx, "/props", nil, &props); err != nil || props.Slots == 0 {
		return nil, fmt.Errorf("it does not say how many slots it has: %w", faultError)
	}
	g := &cacheGuard{server: s, serverSlots: props.Slots, turn: make(chan struct{}, 1), places: make(chan struct{}, nodeSlots)}
	if err := g.overwrite(ctx); declined(err) {
		return nil, nil // an encoder, which cannot go on from a prompt and so keeps none
	} else if err != nil {
		return nil, err
	}
	return g, nil
}

// poolsWholeText reports whether the arguments choose a pooling for which llama.cpp reads each text from its start.
func poolsWholeText(args []string) bool {
	pooling := ""
	for i, arg := range args[:max(len(args)-1, 0)] {
		if arg == "--pooling" {
			pooling = args[i+1]
		}
	}
	return pooling == "mean" || pooling == "cls"
}

// overwrite replaces the prompt in each of the server's slots. It waits for a slot that is still at work.
func (g *cacheGuard) overwrite(ctx context.Context) error {
	for slot := range g.serverSlots {
		request := fmt.Appendf(nil, `{"prompt":".","n_predict":0,"cache_prompt":false,"id_slot":%d}`, slot)
		if err := g.server.fetch(ctx, "/completion", request, new(struct{})); err != nil {
			return err
		}
	}
	return nil
}

var errTaken = problem.New(problem.Busy, "the model server is taken by other questions")

// take waits for so many places, and returns the function that gives them back.
func (g *cacheGuard) take(ctx context.Context, places int) (leave func(), err error) {
	ctx, cancel := context.WithTimeoutCause(ctx, g.server.stall, errTaken)
	defer cancel()
	select {
	case g.turn <- struct{}{}:
		defer func() { <-g.turn }()
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
	held := 0
	leave = func() {
		for range held {
			<-g.places
		}
	}
	for ; held < places; held++ {
		select {
		case g.places <- struct{}{}:
		case <-ctx.Done():
			leave()
			return nil, context.Cause(ctx)
		}
	}
	return leave, nil
}

// enterChat waits until no embeddings are under way.
func (g *cacheGuard) enterChat(ctx context.Context) (leave func(), err error) {
	if g == nil {
		return func() {}, nil
	}
	leave, err = g.take(ctx, 1)
	g.last.Store(0)
	return leave, err
}

// alone calls embed while the server's slots hold nothing of any other question.
func (g *cacheGuard) alone(ctx context.Context, question uint64, embed func(context.Context) error) error {
	if g == nil {
		return embed(ctx)
	}
	leave, err := g.take(ctx, cap(g.places))
	if err != nil {
		return err
	}
	defer leave()
	if g.last.Swap(0) != question {
		if err := g.overwrite(ctx); err != nil {
			return err
		}
	}
	// The server goes on with texts whose request was given up, and would put them in slots that had been overwritten.
	if err := embed(context.WithoutCancel(ctx)); err != nil {
		return err
	}
	g.last.Store(question)
	return nil
}
