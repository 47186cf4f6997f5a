// Package link is a simulated phone's way to the servers. It lies under the shipped transport, as
// its sockets, and delays, paces and loses what they carry. It can pause, change and end as a
// phone's network does.
//
// Each datagram crosses the link by itself, so QUIC's handshakes, slow start and recovery are its
// own. The kernel's TCP sees no delay, so a model plays its handshake, slow start and
// retransmission, with Linux's constants.
package link

import (
	"context"
	"maps"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"

	"larchmere.example/blindlot/drill/workload"
)

// A Link is one phone's network. Its sockets share its rates. It is safe for concurrent use.
type Link struct {
	shape workload.Link
	// direct says that sockets are used as they are, since the link costs no time and never pauses.
	direct bool
	timers *timers

	mu       sync.Mutex // also guards the link's sockets and streams
	up, down direction
	sockets  map[*socket]bool
	// The link carries nothing before pausedUntil, and makes no socket before offlineUntil.
	pausedUntil, offlineUntil time.Time
	trap                      *trap
}

// A direction is one way of the link.
type direction struct {
	transfer func(bytes int) time.Duration
	free     time.Time // when it will have sent all that it has
}

// A trap goes off part of the way through what the phone sends.
type trap struct {
	bytes  int
	sprung func()
}

// New returns a link of the given shape. Only one that is pausable may be paused.
func New(shape workload.Link, pausable bool) *Link {
	return &Link{
		shape: shape, direct: shape.Ideal() && !pausable, timers: sharedTimers(),
		up: direction{transfer: shape.Up}, down: direction{transfer: shape.Down}, sockets: map[*socket]bool{},
	}
}

// A link's queue holds what it sends in queueTime, and at least queueBytes. It drops what comes on top.
const queueTime, queueBytes = 300 * time.Millisecond, 64 << 10

// carry puts a packet on the link at now, and returns when it arrives, unless it is lost. The caller holds l.mu.
func (l *Link) carry(d *direction, now time.Time, bytes int) (arrival time.Time, ok bool) {
	if now.Before(l.pausedUntil) || d.free.Sub(now) > max(queueTime, d.transfer(queueBytes)) {
		return time.Time{}, false
	}
	d.free = latest(d.free, now).Add(d.transfer(bytes))
	return d.free.Add(l.rtt() / 2), !l.loses()
}

func (l *Link) loses() bool { return l.shape.Loss > 0 && rand.Float64() < l.shape.Loss }

func (l *Link) rtt() time.Duration { return l.shape.RTTMs.Duration() }

func latest(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}

// Dial opens a socket on the network "tcp" or "udp".
func (l *Link) Dial(ctx context.Context, network, addr string) (net.Conn, error) {
	if err := l.connect(ctx, network); err != nil {
		return nil, &net.OpError{Op: "dial", Net: network, Err: err}
	}
	conn, err := (&net.Dialer{KeepAlive: -1}).DialContext(ctx, network, addr)
	if err != nil {
		return nil, err
	}
	s := &socket{Conn: conn, link: l}
	if tcp, ok := conn.(*net.TCPConn); ok {
		// Real phones each have their own ports. Closing with a reset keeps this machine's from all lying in TIME_WAIT.
		_ = tcp.SetLinger(0)
		s.tcp = tcp
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if time.Now().Before(l.offlineUntil) {
		_ = conn.Close()
		return nil, &net.OpError{Op: "dial", Net: network, Err: errUnreachable}
	}
	l.sockets[s] = true
	switch {
	case l.direct:
		return s, nil
	case s.tcp != nil:
		return newTCPConn(s), nil
	default:
		return newUDPConn(s), nil
	}
}

var errUnreachable = os.NewSyscallError("connect", syscall.ENETUNREACH)

// firstSYNTimeout is how long TCP waits for the reply to its first packet. Each later wait is twice the last.
const firstSYNTimeout = time.Second

// connect waits as long as the kernel's own handshake would take over the link.
func (l *Link) connect(ctx context.Context, network string) error {
	for timeout := firstSYNTimeout; ; timeout *= 2 {
		l.mu.Lock()
		now := time.Now()
		offline := now.Before(l.offlineUntil)
		arrival, sent := now, true
		if network == "tcp" && !l.direct {
			arrival, sent = l.carry(&l.up, now, tcpHeaders)
		}
		l.mu.Unlock()
		switch {
		case offline:
			return errUnreachable
		case network != "tcp" || l.direct:
			return nil
		case sent && !l.loses():
			return l.timers.sleep(ctx, arrival.Add(l.rtt()/2))
		}
		if err := l.timers.sleep(ctx, now.Add(timeout)); err != nil {
			return err
		}
	}
}

// Pause makes the link lose every packet, either way, for d.
func (l *Link) Pause(d time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.pausedUntil = time.Now().Add(d)
	paused := slices.Collect(maps.Keys(l.sockets))
	for _, s := range paused {
		s.setDeaf(true)
	}
	l.timers.at(l.pausedUntil, func() {
		for _, s := range paused {
			s.setDeaf(s.lost.Load())
		}
	})
}

// Change ends every connection, with a reset or with no word at all, and allows new ones only after gap.
func (l *Link) Change(silently bool, gap time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.offlineUntil = time.Now().Add(gap)
	for s := range l.sockets {
		s.lose(silently)
	}
	clear(l.sockets)
}

// End is a Change after which the phone never comes back.
func (l *Link) End(silently bool) {
	const never = 1000 * time.Hour
	l.Change(silently, never)
}

// AfterSending lets only so many more bytes reach the servers, and then calls sprung, which should end the link.
func (l *Link) AfterSending(bytes int, sprung func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.trap = &trap{bytes, sprung}
}

// spend returns how many of n bytes may leave, and the function to call afterwards if they spring the trap.
func (l *Link) spend(n int) (allowed int, sprung func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	t := l.trap
	switch {
	case t == nil:
		return n, nil
	case t.bytes >= n:
		t.bytes -= n
		return n, nil
	}
	l.trap = nil
	return t.bytes, t.sprung
}

// Working reports whether the link carries packets now.
func (l *Link) Working() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return time.Now().After(latest(l.pausedUntil, l.offlineUntil))
}
