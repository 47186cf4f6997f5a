package link

import (
	"context"
	"sync"
	"sync/atomic"
	"time"
)

// A moment is a time on the monotonic clock, counted from the start of the process.
type moment = time.Duration

var epoch = time.Now()

func now() moment { return time.Since(epoch) }

// A loop moves packets once in each grain, each at the tick nearest to its time. So a crossing is
// off by at most half a grain, and on average by nothing.
const (
	// Fine is the grain for phones whose waits are measured.
	Fine = 500 * time.Microsecond
	// Coarse is the grain for the others. It spares a process most of its wakings. Such a loop does all its work on one goroutine.
	Coarse = 2 * time.Millisecond
)

const (
	// pollEvery is how often sockets are read if their link is long enough to hide that. The kernel
	// stamps each packet, and its crossing counts from then.
	pollEvery = 2 * time.Millisecond
	// longestWait bounds the time between rounds, so that Lag is up to date.
	longestWait = 10 * time.Millisecond
	// batchSize is the number of tasks that are worth a goroutine of their own.
	batchSize = 24
	// wheelSize is the number of ticks that have a slot each. A later task waits in its slot for another turn.
	wheelSize = 1024
)

// A Loop moves the packets of any number of links, with no goroutine or runtime timer for any of them.
// Those timers can be a millisecond late, which would count as the product's wait at every crossing.
type Loop struct {
	grain  time.Duration
	poller *poller
	// open counts the sockets, and polled those that are read every pollEvery.
	open, polled atomic.Int64
	addresses    sync.Map // netip.AddrPort, by the name that was dialled

	// Only the loop's own goroutine touches these.
	clock clock
	flows *demux

	mu      sync.Mutex
	wheel   [wheelSize][]entry
	done    tick          // the last whose tasks have been taken
	wakes   tick          // when the loop next looks at the wheel
	lag     time.Duration // of the last round that had a time
	sockets []*socket     // by descriptor
}

// A tick counts grains since the epoch.
type tick int64

// A task is a socket, a sleeper, an alarm or a posted function. It does all that is due by the time that it is called.
type task interface{ run(events) }

// events say what the kernel has to tell of a socket.
type events uint8

const (
	readable events = 1 << iota
	writable
	hungUp
)

type entry struct {
	task   task
	due    tick
	events events
}

// Start returns a loop that runs until ctx ends.
func Start(ctx context.Context, grain time.Duration) (*Loop, error) {
	p, err := newPoller()
	if err != nil {
		return nil, err
	}
	present := tick(now() / grain)
	l := &Loop{grain: grain, poller: p, done: present, wakes: present}
	l.clock, l.flows = clock{now(), now()}, newDemux(l)
	context.AfterFunc(ctx, p.stop)
	go l.run()
	return l, nil
}

// Sockets returns how many descriptors the links hold.
func (l *Loop) Sockets() int { return int(l.open.Load()) }

// Lag returns how late the loop is. The runtime wakes it only when a processor has nothing else to do, so that is the whole process's backlog.
func (l *Loop) Lag() time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	return max(l.lag, now()-moment(l.wakes)*l.grain)
}

// horizon is the latest time whose work is nearer to the present than to the next tick.
func (l *Loop) horizon() moment { return now() + l.grain/2 }

func (l *Loop) tickOf(t moment) tick { return tick((t + l.grain/2) / l.grain) }

// schedule runs t at a tick, or at the next if that has passed.
func (l *Loop) schedule(t task, due tick) {
	l.mu.Lock()
	defer l.mu.Unlock()
	due = max(due, l.done+1)
	slot := &l.wheel[due%wheelSize]
	*slot = append(*slot, entry{task: t, due: due})
	l.wakeBy(due)
}

// wakeBy needs l.mu.
func (l *Loop) wakeBy(due tick) {
	if due < l.wakes {
		l.wakes = due
		l.poller.setAlarm(moment(due) * l.grain)
	}
}

type sleeper chan struct{}

func (s sleeper) run(events) { close(s) }

func (l *Loop) sleep(ctx context.Context, until moment) error {
	if until <= l.horizon() {
		return nil
	}
	over := make(sleeper)
	l.schedule(over, l.tickOf(until))
	select {
	case <-over:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// watch makes the loop run s whenever the kernel has news of it.
func (l *Loop) watch(s *socket) error {
	l.mu.Lock()
	if s.fd >= len(l.sockets) {
		l.sockets = append(l.sockets, make([]*socket, s.fd+1)...)
	}
	l.sockets[s.fd] = s
	l.mu.Unlock()
	l.count(s.link.polled)
	return l.poller.add(s.fd, s.link.polled)
}

// count takes note of a new socket.
func (l *Loop) count(polled bool) {
	l.open.Add(1)
	l.mu.Lock()
	defer l.mu.Unlock()
	if polled && l.polled.Add(1) == 1 {
		l.wakeBy(l.done + 1)
	}
}

// forget must be called before s's descriptor is closed, since another socket may then get its number.
func (l *Loop) forget(s *socket) {
	l.open.Add(-1)
	if s.link.polled {
		l.polled.Add(-1)
	}
	l.poller.remove(s.fd)
	l.mu.Lock()
	defer l.mu.Unlock()
	l.sockets[s.fd] = nil
}

func (l *Loop) run() {
	defer l.flows.close()
	var news []notice
	var batch []entry
	for nextPoll := moment(0); ; {
		t := now()
		l.clock.beginRound(t)
		if t >= nextPoll {
			l.flows.read(t)
			news = l.poller.poll(news)
			nextPoll = (t/pollEvery + 1) * pollEvery
		}
		batch = l.take(batch[:0], news, t, nextPoll)
		rest := batch
		for ; len(rest) > batchSize && l.grain < Coarse; rest = rest[batchSize:] {
			go runAll(append([]entry(nil), rest[:batchSize]...))
		}
		runAll(rest)
		l.flows.flush()
		var err error
		if news, err = l.poller.wait(news[:0]); err != nil {
			return
		}
	}
}

func runAll(batch []entry) {
	for _, e := range batch {
		e.task.run(e.events)
	}
	clear(batch)
}

// take appends the sockets that have news and the tasks that are due at t, and sets the alarm for the next round.
// The news goes first, so that a loop that is late does not take its own delay for a server's silence.
func (l *Loop) take(batch []entry, news []notice, t, nextPoll moment) []entry {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, n := range news {
		if s := l.sockets[n.fd]; s != nil {
			batch = append(batch, entry{task: s, events: n.events})
		}
	}
	for present := tick(t / l.grain); l.done < present; {
		l.done++
		slot := &l.wheel[l.done%wheelSize]
		later := (*slot)[:0]
		for _, e := range *slot {
			if e.due <= l.done {
				batch = append(batch, e)
			} else {
				later = append(later, e)
			}
		}
		clear((*slot)[len(later):])
		*slot = later
	}
	if l.wakes <= l.done {
		l.lag = t - moment(l.wakes)*l.grain
		last := l.tickOf(t + longestWait)
		if l.polled.Load() > 0 {
			last = l.tickOf(nextPoll)
		}
		l.wakes = l.done + 1
		for l.wakes < last && len(l.wheel[l.wakes%wheelSize]) == 0 {
			l.wakes++
		}
		l.poller.setAlarm(moment(l.wakes) * l.grain)
	}
	return batch
}

// A notice is the kernel's news of one descriptor. It may be stale, or about an earlier socket with that number.
type notice struct {
	fd     int
	events events
}
