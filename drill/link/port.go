package link

import (
	"context"
	"time"
)

// This file lets a phone run on a Coarse loop's own goroutine, with none of its own.

// A Receiver is told what reaches the phone's end of a socket. Its methods run on the loop.
type Receiver interface {
	// Receive takes some bytes of TCP, or one datagram. It may change p, but not keep it.
	Receive(p []byte)
	// Drained says that nothing more has come for now.
	Drained()
	// End says that the socket has failed, or that its server has closed it.
	End(error)
}

// A Port is a socket that has a Receiver.
type Port interface {
	// Send never waits. The Receiver is told of any failure.
	Send(p []byte)
	// Close ends the calls to the Receiver.
	Close()
}

// Open is Dial for a Receiver. It returns at once, and calls opened on the loop before anything is received.
func (l *Link) Open(ctx context.Context, network, addr string, r Receiver, opened func(Port, error)) {
	go func() {
		conn, err := l.Dial(ctx, network, addr)
		l.loop.Post(func() {
			if err != nil {
				opened(nil, err)
				return
			}
			p := port{conn.(connection)}
			s := p.base()
			l.mu.Lock()
			s.receiver = r
			s.signal()
			l.mu.Unlock()
			opened(p, nil)
		})
	}()
}

type port struct{ connection }

func (p port) Send(b []byte) { _, _ = p.Write(b) }

func (p port) Close() {
	_ = p.connection.Close() // it never fails
	p.base().deaf = true
}

// signal wakes the phone's calls, or has the loop tell the socket's Receiver.
func (s *socket) signal() {
	switch {
	case s.receiver == nil:
		s.changed.Broadcast()
	case !s.signalled:
		s.signalled = true
		if !s.running {
			s.link.loop.schedule(s, 0)
		}
	}
}

// deliver gives the Receiver all that has come. The caller holds the link's lock, which deliver lets go of meanwhile.
func (s *socket) deliver() {
	buf := buffers.Get().(*[32 << 10]byte)
	defer buffers.Put(buf)
	for s.signalled = false; !s.deaf; {
		n, err := s.protocol.tryRead(buf[:])
		s.link.mu.Unlock()
		switch {
		case n > 0:
			s.receiver.Receive(buf[:n])
		case err != nil:
			s.deaf = true
			s.receiver.End(err)
		default:
			s.receiver.Drained()
		}
		s.link.mu.Lock()
		if n == 0 && !s.signalled {
			return
		}
		s.signalled = false
	}
}

type posted func()

func (p posted) run(events) { p() }

// Post runs f on the loop soon, after all that was posted before. It may be called from any goroutine.
func (l *Loop) Post(f func()) { l.schedule(posted(f), 0) }

// A Timer calls a function on the loop. Its methods must be called there too.
type Timer struct {
	loop *Loop
	// alarm is the entry in the wheel, if there is one. It may be early, so that putting a Timer off costs nothing.
	alarm *alarm
	due   tick
	do    func()
}

type alarm struct {
	timer *Timer // nil once it is of no use, so that the wheel keeps nothing alive
	due   tick
}

// NewTimer returns a Timer that is stopped.
func (l *Loop) NewTimer(do func()) *Timer { return &Timer{loop: l, do: do} }

// Reset makes the Timer fire once, no sooner than after d.
func (t *Timer) Reset(d time.Duration) {
	t.due = tick((now()+d)/t.loop.grain) + 1
	if t.alarm == nil || t.due < t.alarm.due {
		t.arm()
	}
}

func (t *Timer) arm() {
	t.Stop()
	t.alarm = &alarm{t, t.due}
	t.loop.schedule(t.alarm, t.due)
}

// Stop keeps the Timer from firing.
func (t *Timer) Stop() {
	if t.alarm != nil {
		t.alarm.timer, t.alarm = nil, nil
	}
}

func (a *alarm) run(events) {
	switch t := a.timer; {
	case t == nil:
	case t.due > a.due:
		t.arm()
	default:
		t.Stop()
		t.do()
	}
}
