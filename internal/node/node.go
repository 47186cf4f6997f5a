// Package node opens questions, runs inference on them and seals the answers.
//
// A node sees what is asked and never who asks. Its keys are made at start, live
// only in memory and rotate with overlap. It refuses a sealed question that it
// has seen before, holds no inference slot while a question uploads, and writes
// no request data anywhere. It takes questions only from gateways, which spend
// the token first. Answers leave in padded chunks at a steady pace, each reader's in a phase
// of its own. An answer outlives its connections, by the rules of package held.
package node

import (
	"context"
	"sync/atomic"
	"time"

	"larchmere.example/blindlot/internal/node/held"
	"larchmere.example/blindlot/internal/server/link"
	"larchmere.example/blindlot/internal/server/pace"
	"larchmere.example/blindlot/internal/verify/nodeid"
	"larchmere.example/blindlot/internal/wire/envelope"
	"larchmere.example/blindlot/internal/wire/launch"
	"larchmere.example/blindlot/internal/wire/nodestate"
	"larchmere.example/blindlot/internal/wire/problem/outgoing"
)

// A Node serves one seat.
type Node struct {
	config Config
	seat   nodeid.Seat
	engine Engine

	keyring atomic.Pointer[keyring]
	slots   slots
	memory  budget
	// waiters may hold half of memory.
	waiters  waiters
	arrivals arrivals
	answers  *held.Table[*answer]
	parts    parts
	history  *histories
	wheel    pace.Wheel
	governor *governor
	gateways link.Group
	ports    ports
	draining atomic.Bool
	// full is set while answers has no room for another.
	full atomic.Bool
	// crowded is set while a Bounded engine is.
	crowded atomic.Bool
	// A stopping node has left once its address is free for the next, and vacated once it no longer needs its engine either.
	// handOver says that the next node is waiting.
	handOver, left, vacated event
	// quoted says that the node has had its first quote.
	quoted event
	// former has the handles that the seat's former node holds, if there are any.
	former atomic.Pointer[[]byte]

	// aside counts the questions that the engine has without a slot.
	aside               atomic.Int64
	streams, unfinished atomic.Int64
	// abandoned counts the unfinished answers that a stop would not wait for.
	abandoned        atomic.Int64
	answered, failed atomic.Uint64
}

// New returns a node with a Config from ParseConfig.
func New(config Config, seat nodeid.Seat, engine Engine) *Node {
	n := &Node{config: config, seat: seat, engine: engine}
	n.quoted, n.handOver, n.left, n.vacated = newEvent(), newEvent(), newEvent(), newEvent()
	n.keyring.Store(&keyring{})
	n.slots = slots{total: config.Slots, maxQueue: config.Queue, changed: n.gateways.Announce}
	n.answers = held.NewTable[*answer](config.answerLimits())
	n.parts = parts{limit: config.UploadMiB << 20 / 4, byID: map[envelope.PartID]*part{}}
	n.history = newHistories(config)
	n.gateways.State = n.State
	n.memory.limit = int64(config.UploadMiB) << 20
	n.waiters.memory.limit = n.memory.limit / 2
	return n
}

// Health returns what the node tells its platform. It also fits the slots and the load to the engine's servers, since the platform calls it twice a second.
func (n *Node) Health() launch.Health {
	slots := n.config.Slots
	if r, ok := n.engine.(Replicated); ok {
		healthy, all := r.Capacity()
		slots = max(slots*healthy/max(all, 1), 1)
		n.slots.resize(slots)
	}
	n.noteCrowding()
	health := launch.Health{
		Ready:    n.keyring.Load().bundle != nil && !n.draining.Load(),
		Vacated:  n.vacated.isSet(),
		Left:     n.left.isSet(),
		Open:     int(max(n.streams.Load(), n.unfinished.Load())),
		Answered: n.answered.Load(),
		Failed:   n.failed.Load(),
		Slots:    slots,
	}
	if health.Left {
		health.Handles, health.Port = n.recentHandles(), n.ports.ownPort()
	}
	health.Busy, health.Queued = n.slots.load()
	health.Queued += int(n.aside.Load())
	health.Abandoned = int(n.abandoned.Load())
	if t, ok := n.engine.(Timed); ok {
		health.Speed = t.Speed()
	}
	health.Speed.Late, health.Speed.Untimed = n.wheel.Late(), !n.wheel.Timed()
	if w, ok := n.engine.(Watcher); ok {
		// The operator knows when each question ran, so a model's counts come only in batches.
		e := w.Health()
		health.Engine, health.Answered, health.Failed, health.HearsOfKills = e, e.Whole+e.Truncated, e.Failed, true
		health.Ready = health.Ready && !e.Doubted
	}
	return health
}

// State returns what the node tells gateways, as nodestate.Parse reads it.
func (n *Node) State() []byte {
	ring := n.keyring.Load()
	state := nodestate.State{Serving: ring.bundle != nil && !n.draining.Load(), Load: nodestate.Load(n.slots.level.Load()), Bundle: ring.bundle}
	if n.crowded.Load() {
		state.Load = max(state.Load, nodestate.Busy)
	}
	if n.full.Load() {
		state.Load = nodestate.Packed
	}
	state.Vacated, state.Datagrams = n.left.isSet(), true
	if state.Vacated {
		state.Awaited = n.parts.awaited()
	}
	for _, k := range ring.keys {
		state.Keys = append(state.Keys, k.ID())
	}
	return state.Append(nil)
}

// infer runs the engine on a slot that the caller has acquired.
func (n *Node) infer(ctx context.Context, q *Question, a Answer) (err error) {
	q.lease = &lease{node: n, began: time.Now()}
	defer func() {
		// A panic's value and stack may hold the question, so neither is printed.
		if recover() != nil {
			err = errEngine
		}
		q.lease.end()
		switch {
		case err == nil:
			n.answered.Add(1)
		case ctx.Err() == nil && outgoing.Problem(err).Code.Status() >= 500:
			n.failed.Add(1)
		}
	}()
	return n.engine.Answer(ctx, q, a)
}
