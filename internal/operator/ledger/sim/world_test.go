package sim

import (
	"container/heap"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"time"

	"larchmere.example/blindlot/internal/operator/ledger/core"
)

const (
	ms     = time.Millisecond
	second = time.Second
)

// A world is one shard, its log and its spenders, on one simulated clock.
type world struct {
	rand   *rand.Rand
	bytes  *rand.ChaCha8
	story  func(string, ...any)
	shape  core.Shape
	now    time.Duration
	events events
	serial int
	err    error

	// lag, chunk and segmentSize are the replicas' settings.
	lag, chunk, segmentSize int
	// rough is the share of messages that are lost, and again of those that are repeated, and of those that come seconds late.
	rough float64
	// aloof is the share of their polls that voters leave out, so that they go on with old vectors and floors for long.
	aloof float64

	places    []*place
	processes []*process // that have not ended
	// displaced is what the supervisor does with a process that has exited because another has its place.
	displaced func(*process)
	log       log
	// breaksInAJoin counts the breaks that were founded while joinMeetsCrash.
	breaksInAJoin int
	spenders
	stats
}

type stats struct{ attempts, accepts, claims, starts, clones, sealed, breaks, rewrites, upgrades int }

func (s *stats) add(o stats) {
	*s = stats{
		s.attempts + o.attempts, s.accepts + o.accepts, s.claims + o.claims, s.starts + o.starts, s.clones + o.clones,
		s.sealed + o.sealed, s.breaks + o.breaks, s.rewrites + o.rewrites, s.upgrades + o.upgrades,
	}
}

func newWorld(shape core.Shape, seed uint64, story func(string, ...any)) *world {
	var key [32]byte
	binary.BigEndian.PutUint64(key[:], seed)
	w := &world{rand: rand.New(rand.NewPCG(seed, 1)), bytes: rand.NewChaCha8(key), story: story, shape: shape}
	w.lag, w.chunk, w.segmentSize = pick(w, 2, 52, 52, 1000), pick(w, 4, 64), pick(w, 2048, 8192)
	for i := range shape.Replicas() {
		w.places = append(w.places, &place{index: i, disk: newDisk(w.rand)})
	}
	return w
}

func pick[T any](w *world, from ...T) T { return from[w.rand.IntN(len(from))] }

func (w *world) chance(p float64) bool { return w.rand.Float64() < p }

func (w *world) upTo(d time.Duration) time.Duration {
	return time.Duration(w.rand.Int64N(int64(d) + 1))
}

func (w *world) tell(format string, args ...any) {
	if w.story != nil {
		w.story("%7.3f "+format, append([]any{w.now.Seconds()}, args...)...)
	}
}

func (w *world) fail(format string, args ...any) {
	if w.err == nil {
		w.err = fmt.Errorf("at %v: "+format, append([]any{w.now}, args...)...)
	}
}

type event struct {
	at     time.Duration
	serial int
	do     func()
}

type events []event

func (e events) Len() int      { return len(e) }
func (e events) Swap(i, j int) { e[i], e[j] = e[j], e[i] }
func (e events) Less(i, j int) bool {
	return e[i].at < e[j].at || e[i].at == e[j].at && e[i].serial < e[j].serial
}
func (e *events) Push(x any) { *e = append(*e, x.(event)) }
func (e *events) Pop() any {
	last := (*e)[len(*e)-1]
	*e = (*e)[:len(*e)-1]
	return last
}

func (w *world) after(d time.Duration, do func()) {
	w.serial++
	heap.Push(&w.events, event{w.now + d, w.serial, do})
}

// every calls do again and again, after pauses of up to twice mean.
func (w *world) every(mean time.Duration, do func()) {
	w.after(w.upTo(2*mean), func() {
		do()
		w.every(mean, do)
	})
}

// pass lets time pass, unless the world has failed.
func (w *world) pass(d time.Duration) {
	end := w.now + d
	for w.err == nil && len(w.events) > 0 && w.events[0].at <= end {
		e := heap.Pop(&w.events).(event)
		w.now = e.at
		e.do()
	}
	w.now = end
}

// within lets time pass until something holds, and reports whether that took at most limit.
func (w *world) within(limit time.Duration, holds func() bool) bool {
	for end := w.now + limit; !holds(); w.pass(50 * ms) {
		if w.now >= end || w.err != nil {
			return false
		}
	}
	return true
}

// send has a message arrive: once and soon, or in rough weather late, twice or never.
func (w *world) send(arrive func()) {
	if w.chance(w.rough) {
		return
	}
	for again := true; again; again = w.chance(w.rough) {
		delay := ms + w.upTo(6*ms)
		if w.chance(w.rough) {
			delay = w.upTo(pick(w, second, 5*second))
		}
		w.after(delay, arrive)
	}
}
