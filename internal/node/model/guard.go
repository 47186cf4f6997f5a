package model

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"

	"larchmere.example/blindlot/internal/wire/chat"
	"larchmere.example/blindlot/internal/wire/launch"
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
	// turn lets one piece of embeddings at a time wait for the server or use it, in their order of arrival.
	turn chan struct{}

	mu sync.Mutex
	// chats counts those that run or wait. They come first, and so wait for one piece at most. noChats is closed when the last has left.
	chats   int
	noChats chan struct{}
	// piece is set while one runs, and closed when it has ended.
	piece chan struct{}
	// last is the number of the question whose texts alone the slots may hold, or 0.
	last uint64
}

var errRecurrentEmbeds = errors.New("llama.cpp aborts when a model with a recurrent state embeds one text twice: " +
	"remove --embeddings, or give it --pooling mean, or --swa-full if the model only has a sliding window")

// guardLlama returns the guard that a llama.cpp with these arguments needs.
func guardLlama(ctx context.Context, s *server, args []string, slots int) (*cacheGuard, error) {
	if poolsWholeText(args) {
		return nil, nil
	}
	if !embeds(args) {
		if _, err := s.embed(ctx, &chat.Embeddings{Input: chat.Inputs{testQuestion}}); declined(err) {
			return nil, nil // it does not embed
		}
	}
	if rewinds, err := s.rewinds(ctx); !rewinds {
		return nil, cmp.Or(err, errRecurrentEmbeds)
	}
	g := &cacheGuard{server: s, serverSlots: slots, turn: make(chan struct{}, 1)}
	if err := g.overwrite(ctx); errors.Is(err, errEncoder) {
		return nil, nil // an encoder, which cannot go on from a prompt and so keeps none
	} else if err != nil {
		return nil, err
	}
	return g, nil
}

func embeds(args []string) bool {
	return slices.Contains(args, "--embeddings") || slices.Contains(args, "--embedding")
}

// poolsWholeText reports whether the arguments choose a pooling for which llama.cpp reads each text from its start.
func poolsWholeText(args []string) bool {
	pooling := (&launch.Model{Args: args}).Option("--pooling")
	return pooling == "mean" || pooling == "cls"
}

// overwrite replaces the prompt in each of the server's slots. It waits for a slot that is still at work.
func (g *cacheGuard) overwrite(ctx context.Context) error {
	for slot := range g.serverSlots {
		if err := g.server.overwriteSlot(ctx, slot); err != nil {
			return err
		}
	}
	return nil
}

var errTaken = problem.New(problem.Busy, "the model server is taken by other questions")

// complete is s.complete for a user's chat.
func (g *cacheGuard) complete(ctx context.Context, s *server, r chat.Request, each func(*chat.Completion) error) error {
	if g == nil {
		return s.complete(ctx, r, each)
	}
	leave, err := g.enterChat(ctx)
	if err != nil {
		return err
	}
	defer leave()
	return s.completeAndStay(ctx, unshared(), r, each)
}

// enterChat waits until no piece of embeddings runs, and returns the function that ends the chat's stay.
func (g *cacheGuard) enterChat(ctx context.Context) (leave func(), err error) {
	g.mu.Lock()
	if g.chats == 0 {
		g.noChats = make(chan struct{})
	}
	g.chats, g.last = g.chats+1, 0
	piece := g.piece
	g.mu.Unlock()
	leave = func() {
		g.mu.Lock()
		defer g.mu.Unlock()
		g.chats, g.last = g.chats-1, 0
		if g.chats == 0 {
			close(g.noChats)
		}
	}
	if piece == nil {
		return leave, nil
	}
	select {
	case <-piece:
		return leave, nil
	case <-ctx.Done():
		leave()
		return nil, ctx.Err()
	}
}

// alone calls embed while the server's slots hold nothing of any other question.
func (g *cacheGuard) alone(ctx context.Context, question uint64, embed func(context.Context) error) error {
	if g == nil {
		return embed(ctx)
	}
	patience, cancel := context.WithTimeoutCause(ctx, g.server.stall, errTaken)
	defer cancel()
	select {
	case g.turn <- struct{}{}:
		defer func() { <-g.turn }()
	case <-patience.Done():
		return context.Cause(patience)
	}
	last, err := g.beginPiece(patience)
	if err != nil {
		return err
	}
	if last != question {
		err = g.overwrite(ctx)
	}
	if err == nil {
		// The server goes on with texts whose request was given up, and would put them in slots that had been overwritten.
		err = embed(context.WithoutCancel(ctx))
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	close(g.piece)
	g.piece, g.last = nil, 0
	if err == nil {
		g.last = question
	}
	return err
}

// beginPiece waits for a moment with no chat, and returns g.last as it was then.
func (g *cacheGuard) beginPiece(ctx context.Context) (last uint64, err error) {
	for {
		g.mu.Lock()
		free, noChats, last := g.chats == 0, g.noChats, g.last
		if free {
			g.piece = make(chan struct{})
		}
		g.mu.Unlock()
		if free {
			return last, nil
		}
		select {
		case <-noChats:
		case <-ctx.Done():
			return 0, context.Cause(ctx)
		}
	}
}
