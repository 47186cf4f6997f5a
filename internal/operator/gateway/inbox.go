package gateway

import (
	"sync"
	"sync/atomic"
	"time"

	"larchmere.example/blindlot/internal/wire/ohttp"
	"larchmere.example/blindlot/internal/wire/problem"
)

// An inbox holds what other goroutines have for a loop. Its lock is held only to add to it or to swap its contents.
// What nodes send is bounded by their streams' windows, since only the loop gives credit.
type inbox struct {
	urgent atomic.Bool // there is a task or an alarm

	mu    sync.Mutex
	tasks []func()
	alarm alarm
	news  news
}

// An alarm is a tick that has come. A loop that is behind makes one tick of several.
type alarm struct {
	at    tick
	paced bool // it is on the pace's grid, and the datagrams have been collected
}

// news is what nodes have sent, in order. None of it may reach a relay before a tick, so it wakes no loop.
type news struct {
	events  []event
	bytes   []byte
	fetched ohttp.Mode // keeps the compiler from dropping prefetch
}

// maxIdleNews is the most room for bytes that a loop keeps after a burst.
const maxIdleNews = 1 << 20

const maxEvents = 1 << 15

type eventKind uint8

const (
	gotData eventKind = iota
	gotPiece
	gotDatagram // a piece that did not come over the link
	gotCredit
	gotReset
)

// An event is one call of a node's link.Receiver, or one piece of an answer.
type event struct {
	from       *nodeStream
	kind       eventKind
	last       bool
	leave      departure
	start, end int            // of its bytes
	offset     uint32         // of a piece
	next       time.Duration  // likewise
	cause      *problem.Error // of a reset
}

func (in *inbox) addTask(task func()) {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.tasks = append(in.tasks, task)
	in.urgent.Store(true)
}

func (in *inbox) ring(at tick, paced bool) {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.alarm = alarm{at, in.alarm.paced || paced}
	in.urgent.Store(true)
}

func (in *inbox) addEvent(e event, p []byte) {
	in.mu.Lock()
	defer in.mu.Unlock()
	n := &in.news
	e.start, e.end = len(n.bytes), len(n.bytes)+len(p)
	n.events, n.bytes = append(n.events, e), append(n.bytes, p...)
}

func (in *inbox) takeUrgent(spare []func()) (tasks []func(), due alarm) {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.urgent.Store(false)
	tasks, due, in.tasks, in.alarm = in.tasks, in.alarm, spare, alarm{}
	return tasks, due
}

// takeNews swaps the news for some that has been handled.
func (in *inbox) takeNews(old news) (fresh news) {
	clear(old.events)
	if cap(old.bytes) > maxIdleNews {
		old.bytes = nil
	}
	in.mu.Lock()
	defer in.mu.Unlock()
	fresh, in.news = in.news, news{events: old.events[:0], bytes: old.bytes[:0]}
	return fresh
}

// crowded reports whether the loop is so far behind that datagrams, which no window bounds until they are handled, must be dropped.
func (in *inbox) crowded() bool {
	in.mu.Lock()
	defer in.mu.Unlock()
	return len(in.news.events) >= maxEvents
}

// prefetch reads the events' requests, which have left the cache since their last chunks. The processor overlaps
// the misses of a short loop, and not those of whole events.
func (n *news) prefetch() {
	for i := range n.events {
		n.fetched = n.events[i].from.request.sealer.Mode()
	}
}
