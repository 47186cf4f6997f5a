package loop

import (
	"sync"
	"time"
)

const (
	// fewLetters take less time to deliver than another thread takes to wake.
	fewLetters = 12
	// A loop works for shortestRun to longestRun before it pauses. The runtime preempts a longer run.
	shortestRun, longestRun = 500 * time.Microsecond, 10 * time.Millisecond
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
func (l *Loop) notice() {
	l.readable.Store(true)
	if l.duty.take() {
		l.work()
	}
}

// work takes turns until nothing is left to do or its run is over, and gives the duty up. A loop that has stopped keeps it for good.
func (l *Loop) work() {
	until := l.Busy() + shortestRun
	if l.paused {
		until = l.Busy() + runAfter(l.now().Sub(l.pausedAt))
	}
	for !l.stopped {
		if (!l.turn() || l.Busy() >= until && l.pause()) && l.duty.leave() {
			return
		}
	}
	close(l.handedOver)
}

// pause leaves the rest of the work to the next notice, which it brings about. It reports false if the loop has stopped.
//
// Go looks at the network only when a processor has nothing to run, or after 10 ms. So a mere yield would leave first bytes
// in their links' sockets, and the other loops' datagrams in theirs. Admission would take that wait for a busy machine's.
func (l *Loop) pause() bool {
	if l.stopped {
		return false
	}
	l.paused, l.pausedAt = true, l.now()
	l.socket.ring()
	return true
}

// runAfter returns how long a loop works after a pause that kept it away for so long.
//
// A pause lets all that can run go first, which may be hundreds of TCP handshakes. With short runs a loop would
// then fall seconds behind, and phones that heard nothing over QUIC would start yet more of those.
func runAfter(away time.Duration) time.Duration { return min(max(away, shortestRun), longestRun) }
