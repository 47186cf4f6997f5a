// Package model is the engine that fronts a local OpenAI-compatible model
// server, such as vLLM or llama.cpp, which the platform has measured and launched.
//
// The server is reached only through a Unix socket, and gets only requests that were rebuilt from package chat's
// allow-list, within the measured limit of tokens. The engine always streams from it, and so sees whether an answer
// makes progress and how it ends: one that is cut short or empty ends in a typed error. The server's own words about a failure
// go nowhere, since they may quote a question. Test questions tell a question's fault from the server's.
package model

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"larchmere.example/blindlot/internal/node"
	"larchmere.example/blindlot/internal/wire/chat"
	"larchmere.example/blindlot/internal/wire/launch"
	"larchmere.example/blindlot/internal/wire/problem"
)

// An Engine puts questions to a model server.
type Engine struct {
	server    server
	names     []chat.Name // that the server lists
	maxTokens int
	tester    tester
	tally     tally
	// sent counts the questions that have gone to the server.
	sent atomic.Uint64
}

// Connect waits until the server at socket lists its models, which may be
// minutes after its launch, and then until it has answered a test question.
func Connect(ctx context.Context, socket string, slots int, config *launch.Model) (*Engine, error) {
	return connect(ctx, slots, config, func(ctx context.Context, _, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "unix", socket)
	})
}

func connect(ctx context.Context, slots int, config *launch.Model, dial func(context.Context, string, string) (net.Conn, error)) (*Engine, error) {
	e := &Engine{maxTokens: config.TokenLimit()}
	e.server.stall = config.StallTime()
	e.server.transport = &http.Transport{
		DialContext:         dial,
		DisableCompression:  true,
		MaxIdleConnsPerHost: slots,
		// Shorter than the servers' own limit, so that none closes a connection in use.
		IdleConnTimeout: 2 * time.Second,
	}
	var err error
	if e.names, err = e.server.awaitModels(ctx); err != nil {
		return nil, err
	}
	if err := e.tester.start(ctx, &e.server, e.name("")); err != nil {
		return nil, fmt.Errorf("the model server lists its models, but %w", err)
	}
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
func (e *Engine) Watch(ctx context.Context) error { return e.tester.watch(ctx) }

// Health implements node.Watcher.
func (e *Engine) Health() launch.EngineHealth {
	health := e.tally.published()
	health.FailedTests = e.tester.failures.Load()
	return health
}

// Answer implements node.Engine. When the phone goes, the connection closes,
// which is how these servers are told to stop work.
func (e *Engine) Answer(ctx context.Context, q *node.Question, a node.Answer) error {
	var j *job
	var err error
	switch q.Method + " " + q.Path {
	case "POST /v1/ask":
		j, err = e.askJob(q.Body, a)
	case "POST " + chat.Path:
		j, err = e.chatJob(q.Body, a)
	case "POST " + chat.EmbeddingsPath:
		j, err = e.embeddingsJob(q.Body, a)
	default:
		return problem.New(problem.NotFound, "this node serves /v1/ask, %s and %s", chat.Path, chat.EmbeddingsPath)
	}
	if err != nil {
		err = problem.New(problem.Rejected, "%v", err)
		e.tally.add(err, &job{})
		return err
	}
	err = e.run(ctx, j)
	if ctx.Err() != nil {
		return ctx.Err()
	}
	e.tally.add(err, j)
	return err
}

// A job is one question on its way through the server.
type job struct {
	// try puts the question to the server once, and passes on what comes. It may be called again while firstToken is zero.
	try func(context.Context) error
	// intricate says that the server must decode media or compile a grammar, which is where servers crash.
	intricate bool
	// constrained says that a grammar picks the answer's tokens, which is where servers hang.
	constrained bool

	began time.Time
	// firstToken is how long the server took to show any work on the answer, or zero before that.
	firstToken time.Duration
	// cutShort says that the answer met its limit of tokens, which a chat passes on with no error.
	cutShort bool
}

// deathNotice is how long the platform takes to end a node whose server was killed from outside.
// A node that lives longer has a server that crashed by itself.
const deathNotice = 250 * time.Millisecond

var (
	errFailed  = problem.New(problem.EngineFailed, "the model server failed")
	errCannot  = problem.New(problem.Rejected, "the model cannot answer this question, though it answers others: check its photos, schemas and tools")
	errHung    = problem.New(problem.Rejected, "the model server stopped on this question, perhaps for its schemas or tools")
	errCrashed = problem.New(problem.Rejected, "the model server crashed on this question, which must not be sent again")
)

// run runs a job, and decides whose fault a failure is. Servers say 500 to many a bad question, and a phone would take
// a failure to another node. So a question that fails twice, while a test between the two is answered, is rejected.
func (e *Engine) run(ctx context.Context, j *job) error {
	j.began = time.Now()
	for again := false; ; again = true {
		number := e.sent.Add(1)
		err := j.try(ctx)
		fault, ok := errors.AsType[serverFault](err)
		if !ok || ctx.Err() != nil {
			return err
		}
		newest := e.sent.Load() == number
		if j.firstToken > 0 || fault == faultStalled || fault == faultUnreachable {
			e.tester.request()
			if fault == faultStalled && j.constrained {
				return errHung
			}
			return problem.New(problem.EngineFailed, "%v", fault)
		}
		if fault == faultBrokeOff && e.crashed(ctx) {
			// Of the questions that the server had not begun to answer, these are the likely causes.
			if j.intricate || newest {
				return errCrashed
			}
			return errFailed
		}
		if e.tester.await(ctx) != nil {
			return errFailed
		}
		if again {
			return errCannot
		}
	}
}

// crashed reports whether a server that dropped a connection has ended by itself.
func (e *Engine) crashed(ctx context.Context) bool {
	time.Sleep(deathNotice)
	_, err := e.server.models(ctx)
	return errors.Is(err, faultUnreachable)
}

func (j *job) progressed() {
	if j.firstToken == 0 {
		j.firstToken = max(time.Since(j.began), 1)
	}
}

func (e *Engine) embeddingsJob(body []byte, a node.Answer) (*job, error) {
	r, err := chat.ParseEmbeddings(body)
	if err != nil {
		return nil, err
	}
	r.Model = e.name(r.Model)
	j := new(job)
	j.try = func(ctx context.Context) error {
		vectors, err := e.server.embed(ctx, r)
		if err != nil {
			return err
		}
		j.progressed()
		a.WriteHeader(http.StatusOK, http.Header{"Content-Type": {chat.JSONType}})
		return a.Finish(vectors)
	}
	return j, nil
}
