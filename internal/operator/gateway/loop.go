package gateway

import (
	"context"
	"sync"
	"sync/atomic"

	"larchmere.example/blindlot/internal/server/datagram"
	"larchmere.example/blindlot/internal/server/link"
)

// A loop owns a share of the requests, and handles their events one at a time, so a request needs no lock.
//
// A loop has no thread. Whichever goroutine has news for an idle loop runs it there and then, so a question
// reaches the ledger, and a paid one its node, with no hand-off. Only a relay's reader ever waits for a busy
// loop, which stops that relay's socket. The readers of nodes and of the ledger serve all loops, and so leave
// their news in the inbox. If they waited, a relay could slow one loop and see which answers share their links.
type loop struct {
	*router
	due  atomic.Int64 // the tick that the clock owes it
	bell chan struct{}
	in   inbox

	turn sync.Mutex // held by the goroutine that runs the loop, which may use the rest
	// b gathers the turn's writes. now is the tick that is being run, or otherwise the next.
	b   *link.Batch
	now tick
	// strideOffset is the clock's, as of the latest tick.
	strideOffset tick

	queue   queue
	pieces  datagram.Receiver[*nodeStream]
	news    news     // taken from the inbox
	tasks   []func() // likewise
	scratch []byte
}

func newLoop(r *router) *loop {
	l := &loop{router: r, bell: make(chan struct{}, 1)}
	l.due.Store(int64(never))
	return l
}

// enter starts a turn for an event from a relay.
func (l *loop) enter(b *link.Batch) {
	l.turn.Lock()
	l.b, l.now = b, l.clock.in(0)
}

// leave ends that turn.
func (l *loop) leave() {
	l.endTurn()
	l.attend()
}

func (l *loop) endTurn() {
	l.clock.wake(l, l.queue.next())
	l.turn.Unlock()
}

// attend handles what is urgent in the inbox. If the loop is busy it returns at once, and whoever runs the loop attends to it next.
func (l *loop) attend() {
	for l.in.urgent.Load() && l.turn.TryLock() {
		b := batches.Get().(*link.Batch)
		l.b, l.now = b, l.clock.in(0)
		var due alarm
		l.tasks, due = l.in.takeUrgent(l.tasks[:0])
		for i, task := range l.tasks {
			task()
			l.tasks[i] = nil
		}
		if due.at != 0 {
			l.tick(due)
		}
		l.endTurn()
		b.Flush()
		batches.Put(b)
	}
}

var batches = sync.Pool{New: func() any { return new(link.Batch) }}

// attendElsewhere has another goroutine attend, so that several loops can tick at once.
func (l *loop) attendElsewhere() {
	select {
	case l.bell <- struct{}{}:
	default:
	}
}

func (l *loop) answerBell(ctx context.Context) {
	for {
		select {
		case <-l.bell:
			l.attend()
		case <-ctx.Done():
			return
		}
	}
}

// do runs task on the loop as soon as it can, and never waits. It may be called from the loop itself.
func (l *loop) do(task func()) {
	l.in.addTask(task)
	l.attend()
}

// post leaves an event for the tick at which its bytes may leave. It never waits.
func (l *loop) post(e event, p []byte) {
	l.in.addEvent(e, p)
	l.clock.wake(l, e.leave.at)
}

func (l *loop) postPiece(from *nodeStream, kind eventKind, p datagram.Piece, leave departure) {
	if !leave.paced {
		l.clock.collectFirst.Store(true)
	}
	l.post(event{from: from, kind: kind, last: p.Last, leave: leave, offset: p.Offset, next: p.Next}, p.Data)
}

// tick takes in what nodes have sent, and then makes the writes that are due.
func (l *loop) tick(due alarm) {
	l.now, l.strideOffset = due.at, l.clock.strideOffset()
	l.news = l.in.takeNews(l.news)
	l.news.prefetch()
	for i := range l.news.events {
		e := &l.news.events[i]
		e.from.handle(e, l.news.bytes[e.start:e.end])
	}
	if due.paced {
		l.pieces.Overdue(l.now.duration(), (*nodeStream).askAgain)
	}
	if l.pieces.Len() > 0 {
		l.clock.wake(l, l.clock.nextGrid(l.now))
	}
	l.queue.run(l.now)
}

// spare returns room that is good until the next call.
func (l *loop) spare() []byte {
	if cap(l.scratch) > 4*link.MaxFrame {
		l.scratch = nil
	}
	return l.scratch[:0]
}
