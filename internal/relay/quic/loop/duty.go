package loop

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"larchmere.example/blindlot/internal/relay/quic"
)

const (
	// fewLetters take less time to deliver than another thread takes to wake.
	fewLetters = 12
	// A loop works for shortestRun to longestRun before it lets other goroutines have its processor. The runtime preempts a longer run.
	shortestRun, longestRun = time.Millisecond, 10 * time.Millisecond
	// burstRun is how long a loop sends a burst before it lets the links be read.
	burstRun = 500 * time.Microsecond
)

// A duty is the right to take a loop's turns. One goroutine has it at a time, and none waits for it.
//
// Whoever brings an event to an idle loop takes the turn. Handing the event to another goroutine would wake a thread,
// which costs more than sending a chunk.
type duty struct {
	mu    sync.Mutex
	taken bool
	// missed says that somebody has brought an event since the holder last tried to leave.
	missed bool
}

// take reports whether the caller now has the duty. If not, its holder will take another turn.
func (d *duty) take() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.missed, d.taken = d.taken, true
	return !d.missed
}

// leave gives the duty up, or reports false if another turn is needed.
func (d *duty) leave() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.taken, d.missed = d.missed, false
	return !d.taken
}

// Wake has what was posted delivered at once, on another goroutine.
func (l *Loop) Wake() {
	if l.duty.take() {
		l.handedOver <- struct{}{}
	}
}

// Attend is Wake for a caller that holds no lock, and can spare the time for one short turn. It takes that turn itself.
func (l *Loop) Attend() {
	if l.duty.take() && (l.mailbox.len() > fewLetters || l.turn() || !l.duty.leave()) {
		l.handedOver <- struct{}{}
	}
}

// notice follows a datagram or the alarm.
func (l *Loop) notice(readable *atomic.Bool) {
	readable.Store(true)
	if l.duty.take() {
		l.work()
	}
}

// work takes turns until nothing is left to do, and gives the duty up. A loop that has stopped keeps it for good.
func (l *Loop) work() {
	began := l.Busy()
	for until := began + shortestRun; !l.stopped; {
		if (!l.turn() || l.Busy()-began >= burstRun && l.pause()) && l.duty.leave() {
			return
		}
		if l.Busy() >= until {
			left := time.Now()
			runtime.Gosched() // the readers of links may share this processor
			until = l.Busy() + runAfter(time.Since(left))
		}
	}
	close(l.handedOver)
}

// pause leaves the rest of a burst to the alarm, which it sets for now, unless datagrams are waiting too. It reports whether it did.
//
// Go looks at the network only when a processor has nothing to run. So a mere yield would leave an answer's first bytes
// in their link's socket until the burst had ended.
func (l *Loop) pause() bool {
	if l.stopped || l.unread || l.readable.Load() || l.knocked.Load() {
		return false
	}
	l.alarm = 0
	l.socket.setAlarm(-quic.TimerSlack)
	return true
}

// runAfter returns how long a loop works after a yield that kept it away for so long.
//
// A goroutine that yields waits for all that can run, which may be hundreds of TCP handshakes. With short runs a loop would
// then fall seconds behind, and phones that heard nothing over QUIC would start yet more of those.
func runAfter(away time.Duration) time.Duration { return min(max(away, shortestRun), longestRun) }
