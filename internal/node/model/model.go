package model

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"slices"
	"strconv"
	"time"

	"larchmere.example/blindlot/internal/node"
	"larchmere.example/blindlot/internal/node/model/balance"
	"larchmere.example/blindlot/internal/wire/chat"
	"larchmere.example/blindlot/internal/wire/launch"
	"larchmere.example/blindlot/internal/wire/problem"
	"larchmere.example/blindlot/internal/wire/transcription"
)

// An Engine puts questions to a model server.
type Engine struct {
	server    server
	socket    string      // its path, for one of several servers
	names     []chat.Name // that the server lists
	maxTokens int
	// contextTokens is how many tokens a question may have, or 0 if a development fleet's stand-in does not say.
	contextTokens int
	dialect       dialect
	easels        easels
	guard         *cacheGuard
	spare         spareSlot
	tester        tester
	tally         tally
	intake        intake
	// slots is set if llama.cpp keeps each chat's prompt for its next turn, and salted if vLLM does.
	slots   *slotTable
	salted  bool
	limits  balance.Limits
	station station
}

// Connect waits until the server that the platform has launched lists its models, which may be
// minutes later, and then until it has answered a test question.
//
// Only a development fleet's node takes a configuration that fails its check. The platform says which fleet this is, by a file that the operator
// could edit. That gains the operator nothing unseen: the configuration is measured, and one that passes is held to every check in any fleet.
func Connect(ctx context.Context, boot launch.Boot, config *launch.Model, slots int) (*Engine, error) {
	if _, err := config.Check(); err != nil && !boot.Development {
		return nil, err
	}
	return connect(ctx, asLaunched(config, boot), slots, dialer(boot.ModelSocket))
}

// asLaunched adds to a configuration what the platform has added that the node must know.
func asLaunched(config *launch.Model, boot launch.Boot) *launch.Model {
	if boot.NoCheckpoints {
		return config.WithoutCheckpoints()
	}
	return config
}

// A Dial opens a connection to a model server.
type Dial func(context.Context) (net.Conn, error)

// ConnectVia is Connect for a simulation, whose server has no socket and no measured files.
func ConnectVia(ctx context.Context, config *launch.Model, slots int, dial Dial) (*Engine, error) {
	return connect(ctx, config, slots, func(ctx context.Context, _, _ string) (net.Conn, error) { return dial(ctx) })
}

type dialFunc func(ctx context.Context, network, address string) (net.Conn, error)

func dialer(socket string) dialFunc {
	return func(ctx context.Context, _, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "unix", socket)
	}
}

// connect takes the server to have as many slots as the node has for it, unless the server or its arguments say otherwise.
func connect(ctx context.Context, config *launch.Model, slots int, dial dialFunc) (*Engine, error) {
	e := &Engine{maxTokens: config.TokenLimit(), easels: newEasels(), spare: spareSlot{slots: slots, tokenTime: config.Test.TokenTime()}}
	if ofVLLM, err := strconv.Atoi(config.Option("--max-num-seqs")); err == nil {
		e.spare.slots = ofVLLM
	}
	e.server.stall = config.StallTime()
	e.server.transport = &http.Transport{
		DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
			conn, err := dial(ctx, network, address)
			if err != nil {
				return nil, err
			}
			return &serverConn{Conn: conn}, nil
		},
		DisableCompression: true,
		ReadBufferSize:     readSize,
		// llama.cpp hangs up unannounced after a streamed answer, which would fail a request that had just taken that connection.
		// And stopWritingAfter must reach no other call.
		DisableKeepAlives: true,
	}
	models, err := e.server.awaitModels(ctx)
	if err != nil {
		return nil, err
	}
	for _, model := range models {
		e.names = append(e.names, model.ID)
	}
	var first listedModel
	if len(models) > 0 {
		first = models[0]
	}
	e.server.contextTokens, e.contextTokens = first.ContextTokens, cmp.Or(first.ContextTokens, first.Meta.ContextTokens)
	if err := e.tester.start(ctx, &e.server, first, config); err != nil {
		return nil, fmt.Errorf("the model server lists its models, but %w", err)
	}
	want, _ := config.Check() // zero for a development fleet's stand-in
	if e.dialect, err = learnDialect(ctx, &e.server, first, config, e.tester.serves[textMedium]); err != nil {
		return nil, err
	}
	if e.server.isVLLM {
		e.intake.outlives = vLLMOutlives
	}
	if d := e.dialect.llama; d != nil {
		d.heed(config)
		if e.spare.slots, err = e.server.countSlots(ctx); err != nil {
			return nil, fmt.Errorf("the model server lists its models, but %w", err)
		}
		if e.guard, err = guardLlama(ctx, &e.server, config.Args, e.spare.slots); err != nil {
			return nil, fmt.Errorf("keeping the model server from reusing prompts: %w", err)
		}
		if err := e.keepTextsApart(ctx, config); err != nil {
			return nil, fmt.Errorf("finding whether the model is an encoder: %w", err)
		}
	}
	if err := e.startCache(ctx, config, want.Kind != ""); err != nil {
		return nil, fmt.Errorf("checking the model server's prompt cache: %w", err)
	}
	e.limits = e.learnLimits(ctx, config.PromptChunk())
	e.join(balance.New(1, slots), 0)
	return e, nil
}

// name returns the server's name for the model that an app asked for. The release decides which model answers, so any name will do.
func (e *Engine) name(asked chat.Name) chat.Name {
	if len(e.names) == 0 || slices.Contains(e.names, asked) {
		return asked
	}
	return e.names[0]
}

// Watch implements node.Watcher.
func (e *Engine) Watch(ctx context.Context) error {
	watching, stop := context.WithCancel(ctx)
	defer stop()
	if e.slots != nil {
		go e.slots.tidy(watching)
	}
	go e.watchMemory(watching)
	return e.tester.watch(ctx)
}

// Health implements node.Watcher.
func (e *Engine) Health() launch.EngineHealth {
	return launch.EngineHealth{Counts: e.tally.published(), FailedTests: e.tester.failures.Load(), Doubted: e.tester.doubtsSeat()}
}

// Answer implements node.Engine. When the phone goes, the connection closes,
// which is how these servers are told to stop work.
func (e *Engine) Answer(ctx context.Context, q *node.Question, a node.Answer) error {
	return e.answerIn(ctx, e.station.balancer.Enter(chatFor(q.Chat), estimateTokens(q), anyServer), q, a)
}

func (e *Engine) answer(ctx context.Context, q *node.Question, a node.Answer) error {
	size := len(q.Body)
	var j *job
	var err error
	switch q.Method + " " + q.Path {
	case "POST /v1/ask":
		j, err = e.askJob(ctx, q, a)
	case "POST " + chat.Path:
		j, err = e.chatJob(ctx, q, a)
	case "POST " + chat.EmbeddingsPath:
		j, err = e.embeddingsJob(q, a)
	case "POST " + transcription.Path:
		j, err = e.transcriptionJob(q, a)
	default:
		return problem.New(problem.NotFound, "this node serves /v1/ask, %s, %s and %s", chat.Path, chat.EmbeddingsPath, transcription.Path)
	}
	if ctx.Err() != nil {
		return ctx.Err()
	}
	if errors.Is(err, problem.Busy) {
		return err
	}
	if err != nil {
		e.tally.addInvalid()
		return problem.New(problem.Rejected, "%v", err)
	}
	err = e.run(ctx, j)
	if ctx.Err() != nil {
		return ctx.Err()
	}
	e.tally.add(err, j, size, ctx.Value(scheduledKey{}).(*scheduled).usage)
	return err
}

// A job is one question on its way through the server.
type job struct {
	// try puts the question to the server once, and passes on what comes. It may be called again while firstToken is zero.
	try func(context.Context) error
	// pixels are those of the question's photos, and as many as its recordings count for, until the server has decoded them.
	pixels uint64
	// constrained says that a grammar picks the answer's tokens, which is where servers hang.
	constrained bool
	shape       shape
	// place is a chat's claim to a slot, for its latest try.
	place *place

	// number is the place of the latest try among all that have gone to the server, from 1.
	number uint64
	// began is when the first try was sent. The latest was sent at sentAt, and ended at endedAt.
	began, sentAt, endedAt time.Time
	// firstToken is how long the server took to show any work on the answer, or zero before that.
	firstToken time.Duration
	// cutShort says that the answer met its limit of tokens, which a chat passes on with no error.
	cutShort bool
}

// progressed notes that the server has begun the answer, and so has got through the question.
func (e *Engine) progressed(j *job) {
	if j.firstToken == 0 {
		j.firstToken = max(time.Since(j.began), 1)
		e.intake.decoded(j)
	}
}
