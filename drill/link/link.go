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
	"math"
	"math/rand/v2"
	"net"
	"os"
	"sync"
	"syscall"
	"time"

	"larchmere.example/blindlot/drill/workload"
)

// A Link is one phone's network. Its sockets share its rates. It is safe for concurrent use.
type Link struct {
	loop *Loop
	rtt  time.Duration
	loss float64
	// ideal says that it costs no time, and polled that its sockets need not be read at once.
	ideal, polled bool

	mu       sync.Mutex // also guards the link's sockets and streams
	up, down direction
	sockets  []*socket
	flows    []*Flow
	// The link carries nothing before pausedUntil, and makes no socket before offlineUntil.
	pausedUntil, offlineUntil moment
	trap                      *trap
}

// never is later than anything that happens.
const never moment = math.MaxInt64 / 2

// A direction is one way of the link.
type direction struct {
	perByte float64 // nanoseconds
	free    moment  // when it will have sent all that it has
}

func newDirection(transfer func(bytes int) time.Duration) direction {
	const many = 1 << 20
	return direction{perByte: float64(transfer(many)) / many}
}

func (d *direction) transfer(bytes int) time.Duration {
	return time.Duration(float64(bytes) * d.perByte)
}

// A trap goes off part of the way through what the phone sends.
type trap struct {
	bytes  int
	sprung func()
}

// NewLink returns a link of the given shape.
func (l *Loop) NewLink(shape workload.Link) *Link {
	rtt := shape.RTTMs.Duration()
	return &Link{
		loop: l, rtt: rtt, loss: shape.Loss, ideal: shape.Ideal(), polled: rtt/2 >= 2*pollEvery || l.grain >= pollEvery,
		up: newDirection(shape.Up), down: newDirection(shape.Down),
	}
}

// A link's queue holds what it sends in queueTime, and at least queueBytes. It drops what comes on top.
const queueTime, queueBytes = 300 * time.Millisecond, 64 << 10

// carry puts a packet on the link at t, and returns when it arrives, unless it is lost. The caller holds l.mu.
func (l *Link) carry(d *direction, t moment, bytes int) (arrival moment, ok bool) {
	if t < l.pausedUntil || d.free-t > max(queueTime, d.transfer(queueBytes)) {
		return 0, false
	}
	d.free = max(d.free, t) + d.transfer(bytes)
	return d.free + l.rtt/2, !l.loses()
}

// Lossy reports whether the link loses packets at random.
func (l *Link) Lossy() bool { return l.loss > 0 }

func (l *Link) loses() bool { return l.loss > 0 && rand.Float64() < l.loss }

// Dial opens a socket on the network "tcp" or "udp". It has no deadlines.
func (l *Link) Dial(ctx context.Context, network, addr string) (net.Conn, error) {
	conn, err := l.dial(ctx, network == "tcp", addr)
	if err != nil {
		return nil, &net.OpError{Op: "dial", Net: network, Err: err}
	}
	return conn, nil
}

func (l *Link) dial(ctx context.Context, tcp bool, addr string) (net.Conn, error) {
	to, err := l.loop.resolve(addr)
	if err == nil && tcp {
		err = l.playHandshake(ctx)
	}
	if err != nil {
		return nil, err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if now() < l.offlineUntil {
		return nil, errUnreachable
	}
	conn := l.newConn(tcp)
	s := conn.base()
	if err := s.open(ctx, to); err != nil {
		s.release()
		return nil, err
	}
	s.protocol = conn
	if now() < l.pausedUntil {
		s.setDeaf(true)
	}
	s.step()
	return conn, nil
}

type connection interface {
	net.Conn
	protocol
	base() *socket
}

func (l *Link) newConn(tcp bool) connection {
	if !tcp {
		return &udpConn{socket: socket{link: l}}
	}
	c := &tcpConn{socket: socket{link: l, tcp: true}}
	c.up.init(l, &l.up)
	c.down.init(l, &l.down)
	return c
}

var errUnreachable = os.NewSyscallError("connect", syscall.ENETUNREACH)

// firstSYNTimeout is how long TCP waits for the reply to its first packet. Each later wait is twice the last.
const firstSYNTimeout = time.Second

// playHandshake waits as long as the kernel's own handshake would take over the link.
func (l *Link) playHandshake(ctx context.Context) error {
	for timeout := firstSYNTimeout; ; timeout *= 2 {
		l.mu.Lock()
		t := now()
		offline := t < l.offlineUntil
		arrival, sent := l.carry(&l.up, t, tcpHeaders)
		l.mu.Unlock()
		switch {
		case offline:
			return errUnreachable
		case sent && !l.loses():
			return l.loop.sleep(ctx, arrival+l.rtt/2)
		}
		if err := l.loop.sleep(ctx, t+timeout); err != nil {
			return err
		}
	}
}

// Pause makes the link lose every packet, either way, for d.
func (l *Link) Pause(d time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.pausedUntil = now() + d
	for _, s := range l.sockets {
		s.setDeaf(true)
	}
	time.AfterFunc(d, func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		for _, s := range l.sockets {
			s.setDeaf(now() < l.pausedUntil)
		}
	})
}

// Change ends every connection, with a reset or with no word at all, and allows new ones only after gap.
func (l *Link) Change(silently bool, gap time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.offlineUntil = now() + gap
	lost := l.sockets
	l.sockets = nil
	for _, s := range lost {
		s.lose(silently)
	}
	for _, f := range l.flows {
		f.lose(silently)
	}
	l.flows = nil
}

// End is a Change after which the phone never comes back.
func (l *Link) End(silently bool) { l.Change(silently, never) }

// AfterSending lets only so many more bytes reach the servers, and then calls sprung, which should end the link.
func (l *Link) AfterSending(bytes int, sprung func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.trap = &trap{bytes, sprung}
}

// Working reports whether the link carries packets now.
func (l *Link) Working() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return now() >= max(l.pausedUntil, l.offlineUntil)
}
