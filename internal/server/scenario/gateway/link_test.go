package gateway

import (
	"bufio"
	"crypto/tls"
	"encoding/binary"
	"io"
	"sync"
	"sync/atomic"

	"larchmere.example/blindlot/internal/server/mtls"
)

// This file is the dialling end of docs/protocol/links.md. It uses none of package link, so that it shows every frame, and outlives that package.

const (
	maxFrame = 32 << 10
	window   = 1 << 20

	flagOpen, flagLast = 0x10, 0x20
)

type frameKind uint8

const (
	dataFrame frameKind = iota
	creditFrame
	resetFrame
	pingFrame
	pongFrame
	noticeFrame

	limitFrame frameKind = 12
)

// A frame is one that has come for a stream.
type frame struct {
	kind    frameKind
	payload []byte
	last    bool
}

func (f frame) ends() bool { return f.last || f.kind == resetFrame }

// A rawLink is one connection.
type rawLink struct {
	conn   *tls.Conn
	notice atomic.Pointer[[]byte] // the latest
	limit  atomic.Uint32          // likewise

	mu      sync.Mutex
	changed sync.Cond
	streams map[uint32]*rawStream
	lastID  uint32
}

// A rawStream is one exchange. Its counts are under the link's lock.
type rawStream struct {
	link        *rawLink
	id          uint32
	receive     func(frame)
	opened      bool
	slow        bool // it gives credit only at repay
	ahead, owed int
}

// dial connects as one role to another.
func (w *bed) dial(as, to mtls.Role, addr string) *rawLink {
	config := w.Identity(as, "test").ClientConfig(mtls.Peer{Role: to})
	config.NextProtos = []string{"blindlot-link/1"}
	l := &rawLink{conn: tls.Client(must(w.machine.Dial(w.t.Context(), addr)), config), streams: map[uint32]*rawStream{}}
	l.changed.L = &l.mu
	if err := l.conn.Handshake(); err != nil {
		w.t.Fatal(err)
	}
	go l.read()
	return l
}

func (l *rawLink) write(kind frameKind, flags byte, id uint32, payload []byte) {
	out := binary.BigEndian.AppendUint32(nil, uint32(byte(kind)|flags)<<24|uint32(len(payload)))
	l.conn.Write(append(binary.BigEndian.AppendUint32(out, id), payload...))
}

func (l *rawLink) read() {
	for in, head := bufio.NewReader(l.conn), make([]byte, 8); ; {
		if _, err := io.ReadFull(in, head); err != nil {
			return
		}
		f := frame{kind: frameKind(head[0] & 0x0f), last: head[0]&flagLast != 0, payload: make([]byte, binary.BigEndian.Uint32(head)&0xffffff)}
		if _, err := io.ReadFull(in, f.payload); err != nil {
			return
		}
		switch f.kind {
		case pingFrame:
			l.write(pongFrame, 0, 0, nil)
		case noticeFrame:
			l.notice.Store(&f.payload)
		case limitFrame:
			l.limit.Store(binary.BigEndian.Uint32(f.payload))
		case dataFrame, creditFrame, resetFrame:
			l.deliver(binary.BigEndian.Uint32(head[4:]), f)
		default:
		}
	}
}

func (l *rawLink) deliver(id uint32, f frame) {
	l.mu.Lock()
	s, due := l.streams[id], false
	switch {
	case s == nil:
	case f.ends():
		delete(l.streams, id)
	case f.kind == creditFrame:
		s.ahead -= int(binary.BigEndian.Uint32(f.payload))
	default:
		s.owed += len(f.payload)
		due = s.owed >= window/4 && !s.slow
	}
	l.changed.Broadcast()
	l.mu.Unlock()
	if due {
		s.repay()
	}
	if s != nil {
		s.receive(f)
	}
}

// hasCredit reports whether the gateway's limit allows another question.
func (l *rawLink) hasCredit() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	limit := int(l.limit.Load())
	return limit == 0 || len(l.streams) < limit
}

// open starts a stream, whose frames go to receive in the order in which the link brought them.
func (l *rawLink) open(receive func(frame)) *rawStream {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.lastID++
	s := &rawStream{link: l, id: l.lastID, receive: receive}
	l.streams[s.id] = s
	return s
}

// send waits for credit only when it is two windows ahead, as a relay may be that could not stop its phone at once.
func (s *rawStream) send(p []byte, last bool) {
	for l, more := s.link, true; more; more = len(p) > 0 {
		n, flags := min(len(p), maxFrame), byte(0)
		l.mu.Lock()
		for s.ahead >= 2*window && l.streams[s.id] != nil {
			l.changed.Wait()
		}
		s.ahead += n
		l.mu.Unlock()
		if !s.opened {
			flags, s.opened = flagOpen, true
		}
		if last && n == len(p) {
			flags |= flagLast
		}
		l.write(dataFrame, flags, s.id, p[:n])
		p = p[n:]
	}
}

// repay gives credit for all that has come.
func (s *rawStream) repay() {
	s.link.mu.Lock()
	owed := s.owed
	s.owed = 0
	s.link.mu.Unlock()
	s.link.write(creditFrame, 0, s.id, binary.BigEndian.AppendUint32(nil, uint32(owed)))
}

func (s *rawStream) reset() {
	s.link.mu.Lock()
	delete(s.link.streams, s.id)
	s.link.mu.Unlock()
	s.link.write(resetFrame, 0, s.id, []byte("unavailable the phone has gone"))
}
