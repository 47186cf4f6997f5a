package model

import (
	"context"
	"errors"
	"fmt"
	"math/bits"
	"net/http"
	"sync/atomic"
	"time"

	"larchmere.example/blindlot/internal/base/sleep"
	"larchmere.example/blindlot/internal/node"
	"larchmere.example/blindlot/internal/node/model/balance"
	"larchmere.example/blindlot/internal/wire/launch"
	"larchmere.example/blindlot/internal/wire/problem"
)

const (
	// maxReplicas is how many bits launch.Servers has.
	maxReplicas = 64
	// stragglerWait is how long after its first server is ready a node waits for the rest. Those that come later join then.
	stragglerWait = time.Minute
	// relaunchNotice is how long the node reports a server as dead. The platform looks twice a second.
	relaunchNotice = 5 * time.Second
)

// Start returns the engine for the servers that the platform has launched, once it can answer.
func Start(ctx context.Context, boot launch.Boot, config node.Config) (node.Engine, error) {
	model := config.Model
	switch count := len(model.Replicas); {
	case count > maxReplicas || count > config.Slots:
		return nil, fmt.Errorf(`"model.replicas" may list at most %d servers, and no more than "slots"`, maxReplicas)
	case count > 0 && len(boot.ModelSockets) != count:
		return nil, errors.New(`this platform does not launch "model.replicas": upgrade it`)
	case count <= 1:
		return Connect(ctx, boot, model, config.Slots)
	}
	if _, err := model.Check(); err != nil && !boot.Development {
		return nil, err
	}
	return connectReplicas(ctx, boot.ModelSockets, boot.Late, config.Slots, func(i int) (*Engine, error) {
		return connect(ctx, asLaunched(model, boot), balance.SlotsEach(len(model.Replicas), config.Slots), dialer(boot.ModelSockets[i]))
	})
}

// replicas is the engine of a seat with several model servers. Each has an Engine of its own, with its own cache and tests,
// so a sick one takes out only its own slots.
type replicas struct {
	all      []*replica
	balancer *balance.Balancer
}

type replica struct {
	// engine is set once the server has first passed its tests, and connected is then closed. It also serves the server's later launches.
	engine    atomic.Pointer[Engine]
	connected chan struct{}
	// up is set while the engine is watched: from when the server lists its models until it has failed its tests for good.
	up atomic.Bool
	// dead asks the platform to launch the server again.
	dead atomic.Bool
	// asked is set while the platform wants the server's devices, and yielded once its last question has ended too.
	asked, yielded atomic.Bool
	// needed is set in place of asked while no other server takes questions.
	needed atomic.Bool
	// stopWatch ends the engine's present Watch.
	stopWatch atomic.Pointer[context.CancelFunc]
}

// connectReplicas waits for no late server, and fails only if all the others do.
func connectReplicas(ctx context.Context, sockets []string, late launch.Servers, slots int, connect func(server int) (*Engine, error)) (*replicas, error) {
	count := len(sockets)
	rs, shared := &replicas{balancer: balance.New(count, slots)}, newEasels()
	firstTries := make(chan error, count)
	for i := range count {
		r := &replica{connected: make(chan struct{})}
		rs.all = append(rs.all, r)
		go func() {
			for first := true; ; first = false {
				e, err := connect(i)
				if err == nil {
					e.socket, e.easels = sockets[i], shared
					e.join(rs.balancer, i)
					r.engine.Store(e)
					r.up.Store(true)
					close(r.connected)
				}
				if first && !late.Has(i) {
					firstTries <- err
				}
				if err == nil || r.relaunch(ctx) != nil {
					return
				}
			}
		}()
	}
	var stragglers <-chan time.Time
	var err error
	for range count - bits.OnesCount64(uint64(late)) {
		select {
		case err = <-firstTries:
			if err == nil && stragglers == nil {
				stragglers = time.After(stragglerWait)
			}
		case <-stragglers:
			return rs, nil
		}
	}
	if stragglers == nil {
		return nil, err
	}
	return rs, nil
}

func (r *replica) relaunch(ctx context.Context) error {
	r.dead.Store(true)
	defer r.dead.Store(false)
	return sleep.For(ctx, relaunchNotice)
}

func (r *replica) takesQuestions() bool {
	return r.up.Load() && !r.asked.Load() && !r.engine.Load().tester.holdsBack()
}

// watch tests the server until it is dead, or until it is yielded, when it returns nil.
func (r *replica) watch(ctx context.Context) error {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	r.stopWatch.Store(&stop)
	if err := r.engine.Load().Watch(ctx); ctx.Err() == nil {
		return err
	}
	r.engine.Load().tester.request(shape{}) // for the server that may come back in its place
	return nil
}

// awaitReturn waits until the platform has left the server to the node, and has it running.
func (r *replica) awaitReturn(ctx context.Context) error {
	for r.asked.Load() && sleep.For(ctx, 100*time.Millisecond) == nil {
	}
	_, err := r.engine.Load().server.awaitModels(ctx)
	return err
}

// Yield implements node.Replicated. It begins only while another server takes questions. The platform repeats it at each poll.
func (rs *replicas) Yield(servers launch.Servers) {
	othersServe := false
	for i, r := range rs.all {
		othersServe = othersServe || !servers.Has(i) && r.takesQuestions()
	}
	for i, r := range rs.all {
		r.asked.Store(servers.Has(i) && (othersServe || r.asked.Load()))
		r.needed.Store(servers.Has(i) && !r.asked.Load())
		r.yielded.Store(r.asked.Load() && rs.balancer.IsIdle(i))
		if stop := r.stopWatch.Load(); stop != nil && r.yielded.Load() {
			(*stop)()
		}
	}
}

// Watch implements node.Watcher. It has each dead server launched again, and returns once none is in use.
func (rs *replicas) Watch(ctx context.Context) error {
	ctx, end := context.WithCancelCause(ctx)
	defer end(nil)
	for _, r := range rs.all {
		go func() {
			select {
			case <-r.connected:
			case <-ctx.Done():
			}
			for ctx.Err() == nil {
				err := r.watch(ctx)
				r.up.Store(false)
				if err != nil && !rs.inUse() {
					end(err)
				}
				if err == nil || r.relaunch(ctx) == nil {
					r.up.Store(r.awaitReturn(ctx) == nil)
				}
			}
		}()
	}
	<-ctx.Done()
	return context.Cause(ctx)
}

// inUse reports whether any server that is up takes questions, or still has some open though the platform has asked for it.
func (rs *replicas) inUse() bool {
	for i, r := range rs.all {
		if r.up.Load() && (!r.asked.Load() || !rs.balancer.IsIdle(i)) {
			return true
		}
	}
	return false
}

// Answer implements node.Engine. A question that one server fails before any output, and that the phone would take to another seat,
// first goes to one more server here. That costs no redraw. One that has stalled does not, since it may hang each server that it meets.
func (rs *replicas) Answer(ctx context.Context, q *node.Question, a node.Answer) error {
	out, failed := &watchedAnswer{Answer: a}, -1
	var err error = errFailed
	for range 2 {
		turn := rs.balancer.Enter(chatFor(q.Chat), estimateTokens(q), func(i int) bool { return i != failed && rs.takesQuestions(i) })
		if turn == nil {
			break
		}
		e, began := rs.all[turn.Server()].engine.Load(), time.Now()
		err = e.answerIn(ctx, turn, q, out)
		if out.begun || !errors.Is(err, problem.EngineFailed) || time.Since(began) >= e.server.stall {
			break
		}
		failed = turn.Server()
	}
	return err
}

func (rs *replicas) takesQuestions(server int) bool { return rs.all[server].takesQuestions() }

// Crowded implements node.Bounded.
func (rs *replicas) Crowded() bool { return rs.balancer.Crowded(rs.takesQuestions) }

// TurnsAway implements node.Bounded.
func (rs *replicas) TurnsAway(secret [32]byte) bool {
	return rs.balancer.TurnsAway(chatFor(secret), rs.takesQuestions)
}

// A watchedAnswer notes whether an Engine has begun its output, which it always does with a header.
type watchedAnswer struct {
	node.Answer
	begun bool
}

func (a *watchedAnswer) WriteHeader(status int, header http.Header) {
	a.begun = true
	a.Answer.WriteHeader(status, header)
}

// Capacity implements node.Replicated.
func (rs *replicas) Capacity() (healthy, all int) {
	for _, r := range rs.all {
		if r.takesQuestions() {
			healthy++
		}
	}
	return healthy, len(rs.all)
}

// Health implements node.Watcher.
func (rs *replicas) Health() launch.EngineHealth {
	sum := launch.EngineHealth{Doubted: true}
	for i, r := range rs.all {
		if r.dead.Load() {
			sum.DeadServers |= 1 << i
		}
		if r.yielded.Load() {
			sum.Yielded |= 1 << i
		}
		if r.needed.Load() {
			sum.Needed |= 1 << i
		}
		e := r.engine.Load()
		if e == nil {
			continue
		}
		h := e.Health()
		sum.Doubted = sum.Doubted && (h.Doubted || !r.up.Load())
		sum.Add(h.Counts)
		sum.FailedTests += h.FailedTests
	}
	return sum
}

// ServerKilled implements node.Watcher. The platform does not say which of several servers was killed, so each end counts as a crash.
func (*replicas) ServerKilled(bool) {}
