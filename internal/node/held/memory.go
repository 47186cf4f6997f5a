package held

import (
	"container/heap"
	"container/list"
	"time"

	"larchmere.example/blindlot/internal/wire/timing"
	"larchmere.example/blindlot/internal/wire/timing/servertiming"
)

const (
	// Promised is the memory that one token buys: an answer can always be resumed from anywhere in its last
	// Promised bytes. That covers what its engine may write ahead, and half a minute of a model's stream.
	Promised = 1 << 20
	// promisedWaiting takes Promised's place until a question has a slot. It holds half a minute of heartbeats.
	promisedWaiting = 32 << 10
	// maxKept bounds the chunks that one answer keeps after they have been read. It is
	// more than the windows of the hops to a phone hold together.
	maxKept = 8 << 20
	// maxWhole replaces it for an answer that is kept whole. It holds 7.5 MiB of content, which padding makes a quarter larger.
	maxWhole = 21 << 19
	// linkRate is the bytes a second at which a phone is taken to receive what the node has sent: 1 Mbit/s.
	linkRate = 128 << 10
	// maxFetching bounds how long after its end a phone can keep an answer by going on fetching it.
	maxFetching = 10 * time.Minute

	// An answer and a chunk are charged this much, apart from their bytes.
	overhead      = 512
	chunkOverhead = 64
)

// Limits are a table's two budgets, in bytes.
type Limits struct {
	// Base is for the Promised size of each answer, from when it gets a slot until its phone has had time to read it.
	Base int
	// Extra is for answers that linger or are kept whole, for chunks beyond the Promised size, and for answers that Base has no room for.
	Extra int
}

// A budget counts bytes that the table has promised to keep.
type budget struct{ limit, used int }

func (b *budget) fits(n int) bool { return b.used+n <= b.limit }

// memory accounts for a table's answers. Each is in one of three states:
//
//   - Open: it is charged to the budgets, for its reservation or its size, whichever is more.
//   - Ended and promised: it is charged for its size, until its phone has had time to read it.
//   - Ended and cached: it takes room that nothing is charged for, and goes when that room is needed.
//
// So only a cached answer is ever forgotten early.
type memory[W any] struct {
	base, extra budget
	cache       list.List // of each cached *Answer, the longest cached first
	cached      int       // their bytes
	ended       deadlines[W]
}

// An account is an answer's share of its table's memory.
type account struct {
	// Up to reserved bytes of the answer are charged to home, and the rest to the extra budget.
	home     *budget
	reserved int
	// inHome, inExtra and inCache are the present charges.
	inHome, inExtra, inCache int

	cachedAt  *list.Element // its place in the cache
	forgotten bool          // the table no longer counts it, though a reader may still have it

	// An ended answer is promised until promisedUntil, and then cached until keptUntil.
	promisedUntil, keptUntil time.Time
	heapIndex                int
}

// room returns the budget that could promise one more answer, or nil. That answer has been charged so much to the base already.
func (m *memory[W]) room(charged int) *budget {
	switch {
	case m.base.fits(Promised - charged):
		return &m.base
	case m.extra.fits(Promised):
		return &m.extra
	default:
		return nil
	}
}

func (m *memory[W]) used() int { return m.base.used + m.extra.used + m.cached }

// reserve makes b the home of the answer's Promised size.
func (a *Answer[W]) reserve(b *budget) {
	a.home.used -= a.inHome
	a.home, a.inHome, a.reserved = b, 0, Promised
	a.settle()
}

// settle brings the charges up to date with the answer's size and state.
func (a *Answer[W]) settle() {
	var inHome, inExtra, inCache int
	switch size := overhead + a.size; {
	case a.forgotten:
	case a.cachedAt != nil:
		inCache = size
	case a.sealer != nil:
		inHome, inExtra = a.reserved, max(size-a.reserved, 0)
	default:
		inHome, inExtra = min(size, a.reserved), max(size-a.reserved, 0)
	}
	a.home.used += inHome - a.inHome
	a.table.extra.used += inExtra - a.inExtra
	a.table.cached += inCache - a.inCache
	a.inHome, a.inExtra, a.inCache = inHome, inExtra, inCache
}

// trim drops the oldest chunks that were read, for as long as the answer is over what it may keep.
func (a *Answer[W]) trim() {
	for a.settle(); a.first < a.read && a.overKept(); a.settle() {
		a.size -= len(a.chunks[0]) + chunkOverhead
		a.chunks[0] = nil
		a.chunks = a.chunks[1:]
		a.first++
	}
}

// overKept reports whether the answer should give up its oldest chunk, which has been read. Chunks that
// have most likely arrived go when half of the extra budget is in use, and so leave room for those on their way.
func (a *Answer[W]) overKept() bool {
	extra := &a.table.extra
	switch {
	case !a.named || a.size-a.unread > maxKept && (!a.whole || a.first > 0 || a.size-a.unread > maxWhole):
		return true
	case a.inExtra == 0:
		return false
	case a.first < a.arrived && !a.whole:
		return extra.used > extra.limit/2
	default:
		return extra.used > extra.limit
	}
}

// noteArrivals counts chunks as arrived once a reader has kept up for servertiming.LateReaderWait since it was given them.
func (a *Answer[W]) noteArrivals(now time.Time) {
	if a.unread == 0 && now.Sub(a.markedAt) >= servertiming.LateReaderWait {
		a.arrived, a.marked, a.markedAt = a.marked, a.read, now
	}
}

// readingTime is how long a phone has to read an ended answer that has all been sent: time for its chunks to cross a slow
// link, for a pause, and for a resume. The node cannot tell whether a chunk that it sent has arrived.
func (a *Answer[W]) readingTime() time.Duration {
	return servertiming.LateReaderWait + time.Duration(a.size)*time.Second/linkRate
}

// retention is the longest that an ended answer is promised.
func (a *Answer[W]) retention() time.Duration {
	if a.whole && !a.stopped {
		return timing.NamedLife
	}
	if a.linger > timing.Retention && !a.stopped {
		return timing.MaxLinger
	}
	return timing.Retention
}

// unscheduled is the heapIndex of an answer that has just ended. Pushed before it has a deadline, it would
// climb the whole heap and sink again, past answers that have left the processor's caches.
const unscheduled = -1

// schedule sets the times of an ended answer, whose phone may have been sent some of it just now.
func (a *Answer[W]) schedule(now time.Time) {
	end := a.endedAt.Add(a.retention())
	a.promisedUntil, a.keptUntil = now.Add(a.readingTime()), later(a.keptUntil, end)
	if !a.stopped {
		a.promisedUntil = later(a.promisedUntil, a.endedAt.Add(a.readingTime()+a.linger))
	}
	if a.unread > 0 || a.whole && !a.stopped || a.promisedUntil.After(end) {
		a.promisedUntil = end
	}
	if a.heapIndex == unscheduled {
		heap.Push(&a.table.ended, a)
	} else {
		heap.Fix(&a.table.ended, a.heapIndex)
	}
}

// keepFetching keeps an ended answer for a phone that has got further since its last resume. The further time is
// in the cache and is no promise, or one token could hold its memory for long.
func (a *Answer[W]) keepFetching(now time.Time) {
	if now.Sub(a.endedAt) < maxFetching {
		a.keptUntil = later(a.keptUntil, now.Add(timing.Retention))
	}
	if a.cachedAt != nil {
		a.table.cache.MoveToBack(a.cachedAt)
	}
}

func later(a, b time.Time) time.Time {
	if b.After(a) {
		return b
	}
	return a
}

func (t *Table[W]) expire(now time.Time) {
	t.early.expire(now)
	for len(t.ended) > 0 && !now.Before(t.ended[0].deadline()) {
		a := t.ended[0]
		if a.cachedAt != nil {
			t.forget(a)
			continue
		}
		a.cachedAt = t.cache.PushBack(a)
		a.settle()
		heap.Fix(&t.ended, 0)
	}
	for t.cache.Len() > 0 && t.used() > t.base.limit+t.extra.limit {
		t.forget(t.cache.Front().Value.(*Answer[W]))
	}
}

// forget drops a cached answer.
func (t *Table[W]) forget(a *Answer[W]) {
	heap.Remove(&t.ended, a.heapIndex)
	t.cache.Remove(a.cachedAt)
	clear(a.secret[:])
	a.forgotten = true
	a.settle()
	if t.answers[a.handle] == a {
		delete(t.answers, a.handle)
	}
}

// deadline returns when an ended answer leaves its present state.
func (a *account) deadline() time.Time {
	if a.cachedAt != nil {
		return a.keptUntil
	}
	return a.promisedUntil
}

// deadlines is a heap of ended answers.
type deadlines[W any] []*Answer[W]

func (d deadlines[W]) Len() int           { return len(d) }
func (d deadlines[W]) Less(i, j int) bool { return d[i].deadline().Before(d[j].deadline()) }

func (d deadlines[W]) Swap(i, j int) {
	d[i], d[j] = d[j], d[i]
	d[i].heapIndex, d[j].heapIndex = i, j
}

func (d *deadlines[W]) Push(x any) {
	a := x.(*Answer[W])
	a.heapIndex, *d = len(*d), append(*d, a)
}

func (d *deadlines[W]) Pop() any {
	last := len(*d) - 1
	a := (*d)[last]
	(*d)[last], *d = nil, (*d)[:last]
	return a
}
