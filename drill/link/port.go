package link

import "context"

// This file lets a phone run on a Coarse loop's own goroutine, with none of its own.

// A Receiver is told what reaches the phone's end of a TCP socket. Its methods run on the loop.
type Receiver interface {
	// Receive takes some bytes. It may change p, but not keep it.
	Receive(p []byte)
	// End says that the socket has failed, or that its server has closed it.
	End(error)
}

// A Port is a Flow, or a socket that has a Receiver.
type Port interface {
	// Send never waits. The Receiver is told of any failure.
	Send(p []byte)
	// Close ends the calls to the Receiver.
	Close()
}

// Open dials TCP for a Receiver. It returns at once, and calls opened on the loop before anything is received.
func (l *Link) Open(ctx context.Context, addr string, r Receiver, opened func(Port, error)) {
	go func() {
		conn, err := l.Dial(ctx, "tcp", addr)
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
