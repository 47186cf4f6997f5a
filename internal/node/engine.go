package node

import (
	"context"
	"net/http"
	"time"

	"larchmere.example/blindlot/internal/wire/launch"
)

// An Engine runs inference. The node calls Answer once for each question whose
// token was accepted and whose body has arrived whole, holding one slot until
// Answer returns or the question steps aside. ctx ends when the phone has gone.
//
// An error before any output reaches the phone as a sealed problem body. An
// error after it cuts the answer short, so that the phone sees no last chunk.
type Engine interface {
	Answer(ctx context.Context, q *Question, a Answer) error
}

// A Watcher is an Engine that can die by itself, and so puts test questions to itself.
type Watcher interface {
	// Watch must run for as long as the node answers. It returns when ctx ends, or
	// once the engine answers nothing, and the node must then exit.
	Watch(ctx context.Context) error
	Health() launch.EngineHealth
	// ServerKilled says that the model server did not crash, but was killed, and whether the kernel did so for lack of memory.
	ServerKilled(forMemory bool)
}

// A Timed is an Engine that times its own test questions.
type Timed interface {
	// Speed leaves Late to the node.
	Speed() launch.Speed
}

// A Replicated is an Engine with several model servers, each of which has an equal share of the node's slots.
type Replicated interface {
	// Capacity returns how many of its servers take questions now, and how many it has.
	Capacity() (healthy, all int)
	// Yield is as in launch.Node.
	Yield(launch.Servers)
}

// A Question is an opened request. It is valid only until Answer returns.
type Question struct {
	Method string
	Path   string
	Header http.Header
	Body   []byte
	// Token is the digest of the token that paid for the question.
	Token [32]byte
	// Key is the ID of the node's key that opened it.
	Key [8]byte
	// Chat is the secret of the question's chat, or zero. Only questions with the same one may share a model's cache.
	Chat [32]byte

	// NextTick returns about when the answer first ticks after some time. It is nil outside a node.
	NextTick func(after time.Time) time.Time
	// Pad is [Padding.Add] for the event that the engine writes next. The sizes of flushes then follow those calls, and not the output. It is nil outside a node.
	Pad func(frame, tokens int)

	lease *lease // nil outside a node
}

// An Answer takes an engine's output. The node decides when output leaves: the
// first at once, and the rest in one padded chunk at each tick of its pace,
// whether or not there is anything to say. Its methods are for the goroutine
// that runs Engine.Answer.
type Answer interface {
	// WriteHeader sets the status and header, which leave with the first
	// output. The default is 200 and no header.
	WriteHeader(status int, header http.Header)

	// Write adds output. It blocks while the phone is far behind.
	Write(p []byte) (int, error)

	// Finish adds the last output. An answer that is whole at its first output
	// should use it, and then travels as a single chunk.
	Finish(p []byte) error

	// Pull is for engines that can say at any moment what they have so far. It
	// calls next at once if nothing has left yet, and then at each tick, until
	// next reports the last output or the phone goes. next appends to dst, may
	// run on another goroutine, and must not block. What it returns is sealed
	// and sent straight away.
	Pull(next func(dst []byte) (out []byte, last bool)) error
}
